package session

// A session's memory is what its agent knows from one reset to the next (rule 7). A reset gets its
// position some time after it arrived, and so do the earlier agent's last commits. So positions
// alone do not say whether a read or a commit is the earlier agent's or the next one's.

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
	ends := func(r *record) bool { return r.last <= arrived && !Names(kept, s.subject(r)) }
	s.releaseImplied(arrived, ends)
	s.retire(at, ends)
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
			s.disownReplaced(r, upTo)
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
			s.insert(s.about(readgate.Subject{Name: shard}, record{version: at, first: at, last: at, decided: at}))
		}
	}
}

// inherit raises s.inherited if r is a listing from before a position up to which an earlier agent with
// this name may have written. A copy, a replay or a read that crosses with a reset can bring such a
// listing. The present agent knows nothing of those writes, so rule 10 must not excuse them as its own.
func (s *State) inherit(r *record, earlierMemory readgate.Position) {
	if r.listing && r.version < earlierMemory {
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
