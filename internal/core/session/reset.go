package session

// A reset divides two memories (rule 7). It is ordered some time after it arrived, and so are the
// earlier agent's last commits, so positions alone do not say to which memory something belongs.

import (
	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// LastReset returns the position of the last reset, or 0.
func (s *State) LastReset() readgate.Position { return s.reset }

// divide applies a reset. It ends the reads that were made before it can have arrived, unless it keeps them. The
// others go on counting, but may be the earlier agent's, so they let the next one write nothing.
func (s *State) divide(at readgate.Position, d *event.Decision) {
	arrived := at
	if d.Dated {
		arrived = d.View
	}
	var kept []readgate.Subject
	if d.Effect == event.Compacted {
		//sim:plant kept-reads-end skip
		kept = d.Handoff.Kept
	} else {
		s.mend(at, arrived)
	}
	s.reset, s.resetFrom, s.changed = at, max(s.resetFrom, arrived), at
	s.takenBack, s.offer = false, nil
	//sim:plant reset-ends-later-reads insert arrived = at
	s.retire(at, func(r *record) bool { return r.last <= arrived && !Names(kept, r.Subject) })
	s.disown(at)
	s.forgetRefetched()
}

// disown takes the right to write from the reads up to a position, which may be those of a memory that has ended.
func (s *State) disown(upTo readgate.Position) {
	for p := range s.pages.all() {
		for i := range p.records {
			r := &p.records[i]
			r.disown(upTo)
			r.undo = r.undo.disowned(upTo)
		}
	}
}

func (r *record) disown(upTo readgate.Position) { r.doubt(r.last <= upTo) }

// decideLate applies a decision that may have been meant for a memory which a reset has since ended.
func (s *State) decideLate(at readgate.Position, d *event.Decision) {
	if d.Effect != event.Accepted && d.Effect != event.AcceptedOnly {
		return
	}
	s.inherited = at
	if d.Doubted != 0 { // in scope commit it may have ended the next agent's memory
		s.disown(d.Doubted)
		s.retireEnded(at)
	}
	if d.Straddles { // its writes may be the next agent's, who would then rely on them
		for _, shard := range d.Written {
			s.insert(record{Subject: readgate.Subject{Name: shard}, version: at, first: at, last: at, decided: at})
		}
	}
}

// inheritedBy returns a position up to which the session's name may have written for an earlier memory, unknown to
// a read. Keys outlive a reset, so a replay can tell the next agent that a folder was empty before then.
func (s *State) inheritedBy(r *record) readgate.Position {
	if r.Listing && r.first < s.reset && s.reset < r.last && r.isFact() {
		return max(s.inherited, s.reset)
	}
	return s.inherited
}

// resetFields codes what only late requests need. It is left out if it says nothing.
func (s *State) resetFields(c *wire.Codec) {
	if c.Reading() {
		s.changed, s.inherited = s.active.Position, 0
	}
	if since := s.active.Position - s.changed; c.Added(3, since != 0 || s.inherited != 0) {
		wire.Int(c, &since)
		wire.Int(c, &s.inherited)
		s.changed = s.active.Position - since
	}
}

// resetFromField codes how much earlier than its position the last reset may have arrived.
func (s *State) resetFromField(c *wire.Codec) {
	if c.Reading() {
		s.resetFrom = s.reset
	}
	if earlier := s.reset - s.resetFrom; c.Added(5, earlier != 0) {
		wire.Int(c, &earlier)
		s.resetFrom = s.reset - earlier
	}
}
