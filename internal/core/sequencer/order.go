package sequencer

import (
	"readgate/internal/base/timing"
	"readgate/internal/core/bundle"
	"readgate/internal/net/wire"
)

// Order decides operations whose payloads the entry is to carry, and returns their encoded results; see DecodeResults.
// If shed is set, it refuses reads and commits. It stops at an operation that is malformed, and the client then sees too few results.
func (s *Sequencer) Order(ops *Split, shed bool) (results []byte) {
	s.entry.Begin(nil, s.position)
	return s.order(ops, shed, true)
}

// Name starts the rulings on a bundle that is stored outside the log. Each Split that went into
// it must follow, in its order, through OrderStored or Skip.
//
// It reports false, and nothing may follow, unless a majority of the group's holders have acknowledged it in their present
// incarnations. It must also be young, since a holder deletes an old bundle that the log has not named.
func (s *Sequencer) Name(name *bundle.Name, incarnations []uint64) bool {
	if s.header.Time-name.Born > timing.BundleLifetime || !s.cluster.GroupQuorum(name.Group, incarnations) {
		return false
	}
	s.entry.Begin(name, s.position)
	return true
}

// OrderStored is Order for operations of the bundle that was last named. It needs only their claims.
func (s *Sequencer) OrderStored(ops *Split, shed bool) (results []byte) {
	return s.order(ops, shed, false)
}

// Skip rules that some operations of the bundle that was last named are not placed.
func (s *Sequencer) Skip(count int) {
	for range count {
		s.entry.Rule(new(bundle.Ruling))
	}
}

func (s *Sequencer) order(ops *Split, shed, carried bool) []byte {
	const usualResultBytes = 12
	in, payloads := claimCodec{Codec: wire.Reader(ops.Claims)}, wire.Reader(ops.Payload)
	out := resultCodec{wire.Writer(make([]byte, 0, usualResultBytes*(ops.Count+1))), ops.Count, s.position, s.cluster.Settings.Rules.Naming.Changes}
	out.begin()
	var p bundle.Payload
	left := ops.Count
	for left > 0 && in.Buffer() != nil {
		all := s.expect(&in, left)
		for i := range all {
			o := &all[i]
			if carried {
				if p.Fields(&payloads); payloads.Buffer() == nil || (len(p.Events) == 0) != (len(o.marks) == 0) {
					return out.Buffer()
				}
			}
			var r Result
			var ruling bundle.Ruling
			if shed && (o.reads || o.commits) {
				r.Status = Shed
			} else {
				ruling = s.decide(o, &r)
			}
			r.Position = s.position
			if out.result(&r); carried {
				s.entry.Carry(&ruling, p)
			} else {
				s.entry.Rule(&ruling)
			}
		}
		left -= len(all)
	}
	if !carried {
		s.Skip(left)
	}
	return out.Buffer()
}

// chunkOps is how many operations are decoded together. They and their slots fit in the processor's nearest cache.
const chunkOps = 16

// expect decodes some claims, up to any that are malformed, and starts to load what deciding them will look up.
// Deciding branches on what it finds, so its lookups would otherwise wait for memory one after the other.
func (s *Sequencer) expect(in *claimCodec, most int) []claims {
	all := s.chunk[:min(most, chunkOps)]
	for i := range all {
		o := &all[i]
		if in.claims(o); in.Buffer() == nil {
			return all[:i]
		}
		if o.reads {
			s.writes.expect(o.read.tag)
		}
		if c := &o.commit; o.commits {
			s.keys.expect(shared(c.key.tag))
			for j := range c.checks {
				s.writes.expect(c.checks[j].tag)
			}
		}
		if last := len(o.marks) - 1; last >= 0 {
			s.sessions.expect(shared(o.marks[last].owner))
		}
	}
	return all
}
