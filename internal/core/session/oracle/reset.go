package oracle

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
		kept = d.Handoff.Kept
	} else {
		s.mend(at, arrived)
	}
	s.reset, s.resetFrom, s.changed = at, max(s.resetFrom, arrived), at
	s.takenBack, s.offer = false, nil
	s.retire(at, func(r *record) bool { return r.last <= arrived && !Names(kept, r.Subject) })
	for p := range s.pages.all() {
		for i := range p.records {
			if r := &p.records[i]; r.last > arrived {
				s.inherit(r, s.accepted)
			}
		}
	}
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

// inherit notes that the session has a listing which it may have been given after an earlier memory of its name
// changed the folder: a copy, a replay, or a read within a reset's doubt. Rule 10 must not excuse that change.
func (s *State) inherit(r *record, earlierMemory readgate.Position) {
	if r.Listing && r.version < earlierMemory {
		s.inherited = max(s.inherited, earlierMemory)
	}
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
