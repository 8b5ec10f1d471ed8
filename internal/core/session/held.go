package session

// A lost first copy may have been planned on any read that its session then had. A fetch of the same version, or the session's
// own write, replaces that read with a later one, and tells the agent nothing against its plan. So each record also says
// since when the session has held some read of its subject. Only a rejection that names the subject begins that time afresh.

import (
	"cmp"

	"readgate"
	"readgate/internal/net/wire"
)

// heldVersion is the first in which a session keeps record.heldFrom.
const heldVersion = 9

// held returns the position from which the session has had a read of the record's subject, with no rejection for it.
func (r *record) held() readgate.Position { return cmp.Or(r.heldFrom, r.first) }

// earliestHeld returns heldFrom for a record that joins or replaces some of its subject, and those of the subject's parts.
func (s *State) earliestHeld(subject readgate.Subject, records []record) (from readgate.Position) {
	if s.version < heldVersion {
		return 0
	}
	for i := range records {
		from = min(cmp.Or(from, records[i].held()), records[i].held())
	}
	if s.parts {
		for r := range s.partsOf(subject) {
			from = min(cmp.Or(from, r.held()), r.held())
		}
	}
	return from
}

// holdAfresh is for the subjects that a rejection names. Version 9 takes it to have named all if they were too many for the log.
func (s *State) holdAfresh(at readgate.Position, named []readgate.Subject, all bool) {
	if s.version < heldVersion {
		return
	}
	for _, subject := range named {
		records := s.recordsOf(subject)
		for i := range records {
			records[i].heldFrom = at
		}
		for r := range s.partsOf(subject) {
			if s.rejected.hasNamedStale(s.subject(r), s.version) {
				r.heldFrom = at
			}
		}
	}
	if all {
		s.eachStored(func(r *record) { r.heldFrom = at })
	}
}

// heldFields codes what version 9 keeps for forgiven reads.
func (s *State) heldFields(c *wire.Codec) {
	if c.Reading() {
		s.version, s.overwritten = 0, false
	}
	if c.Added(40, s.version != 0) {
		wire.Int(c, &s.version)
		overwritten := s.overwritten && s.forgiven() != nil
		if c.Bool(&overwritten); c.Reading() {
			s.overwritten = overwritten
		}
		s.eachStored(func(r *record) { wire.Int(c, &r.heldFrom) })
	}
}
