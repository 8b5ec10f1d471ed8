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
	decoded, decided := 0, 0
	for ; ; decided++ {
		for decoded < min(ops.Count, decided+opsAhead) && s.expect(&in, &s.ahead[decoded%opsAhead]) {
			decoded++
		}
		if decided == decoded {
			break
		}
		o := &s.ahead[decided%opsAhead]
		if carried {
			if p.Fields(&payloads); payloads.Buffer() == nil || (len(p.Events) == 0) != (len(o.marks) == 0) {
				break
			}
		}
		var r Result
		var ruling bundle.Ruling
		if shed && (o.reads || o.commits) {
			r.Status = Shed
		} else {
			s.decide(o, &r, &ruling)
		}
		r.Position = s.position
		if out.result(&r); carried {
			s.entry.Carry(&ruling, p)
		} else {
			s.entry.Rule(&ruling)
		}
	}
	if !carried {
		s.Skip(ops.Count - decided)
	}
	return out.Buffer()
}

// opsAhead is how many operations are decoded before their turn.
const opsAhead = 8

// expect decodes an operation's claims, unless they are malformed, and starts to load what deciding them will look up.
// Deciding branches on what it finds, so its lookups would otherwise wait for memory one after the other.
func (s *Sequencer) expect(in *claimCodec, o *claims) bool {
	if in.claims(o); in.Buffer() == nil {
		return false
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
	return true
}
