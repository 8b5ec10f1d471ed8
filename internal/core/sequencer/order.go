package sequencer

import (
	"slices"

	"readgate/internal/base/prefetch"
	"readgate/internal/base/timing"
	"readgate/internal/core/bundle"
	"readgate/internal/core/register"
	"readgate/internal/net/wire"
)

// Decoded is a Split that is ready to be ordered. Any goroutine can make it, which spares the sequencer's a quarter of its work.
// It points into the Split's memory. It can be used again, and then makes no garbage.
type Decoded struct {
	count   int
	claims  []claims // up to any that are malformed
	payload []byte
	codec   claimCodec
	results []byte
}

// Decode takes the operations of a Split.
func (d *Decoded) Decode(ops *Split) *Decoded {
	*d = Decoded{ops.Count, d.claims[:0], ops.Payload, claimCodec{Codec: wire.Reader(ops.Claims), room: d.codec.room.emptied()}, d.results}
	for in := &d.codec; len(d.claims) < d.count; {
		if in.claims(&extend(&d.claims, 1)[0]); in.Buffer() == nil {
			d.claims = d.claims[:len(d.claims)-1]
			break
		}
	}
	return d
}

// CheckDoubts spares the sequencer the claims that a register bears out now. Its flags are seldom in the processor's cache.
func (d *Decoded) CheckDoubts(r *register.Register) {
	for i := range d.claims {
		if c := d.claims[i].commit; c != nil && !c.doubts.IsEmpty() {
			if _, holds := r.Check(&c.doubts, nil); holds {
				c.clearedBy = r
			}
		}
	}
}

// prefetch begins to load them into the processor's cache, since they were decoded on any core.
func (d *Decoded) prefetch() {
	prefetch.Slice(d.claims)
	prefetch.Slice(d.codec.room.marks)
	prefetch.Slice(d.payload)
	prefetch.Slice(d.codec.room.commits)
	prefetch.Slice(d.codec.room.checks)
}

// Order decides operations whose payloads the entry is to carry, and returns their encoded results; see DecodeResults.
// They are good until ops is used again.
// If shed is set, it refuses reads and commits, as it always does those that would add to arrears. It stops at an operation that is malformed, and the client then sees too few results.
func (s *Sequencer) Order(ops *Decoded, shed bool) (results []byte) {
	s.entry.Begin(nil, s.position)
	return s.order(ops, shed, true)
}

// Name starts the rulings on a bundle that is stored outside the log. Each Split that went into
// it must follow, in its order, through OrderStored or Skip.
//
// It reports false, and nothing may follow, unless a majority of the group's holders have acknowledged it in their present
// incarnations. It must also be young, since a holder deletes an old bundle that the log has not named.
func (s *Sequencer) Name(name *bundle.Name, incarnations []uint64) bool {
	//sim:plant claims-before-the-bundle insert if g := s.cluster.Group(name.Group); g != nil { for _, id := range g.Holders() { incarnations = append(incarnations, s.cluster.Node(id).Incarnation) } }
	if s.header.Time-name.Born > timing.BundleLifetime || !s.cluster.GroupQuorum(name.Group, incarnations) {
		return false
	}
	s.entry.Begin(name, s.position)
	return true
}

// OrderStored is Order for operations of the bundle that was last named. It needs only their claims.
func (s *Sequencer) OrderStored(ops *Decoded, shed bool) (results []byte) {
	return s.order(ops, shed, false)
}

// Skip rules that some operations of the bundle that was last named are not placed.
func (s *Sequencer) Skip(count int) {
	for range count {
		//sim:plant skipped-payload-placed insert s.position++; s.entry.Rule(&bundle.Ruling{Placed: true}); continue
		s.entry.Rule(new(bundle.Ruling))
	}
}

func (s *Sequencer) order(ops *Decoded, shed, carried bool) []byte {
	out := resultCodec{wire.Writer(ops.results[:0]), ops.count, s.position, s.cluster.Settings.Rules.Naming.Changes}
	out.begin()
	ops.prefetch()
	var p bundle.Payload
	payloads := wire.Reader(ops.payload)
	for i := range ops.claims {
		if i%expectedOps == 0 {
			s.expect(ops.claims[i:min(i+expectedOps, len(ops.claims))])
		}
		o := &ops.claims[i]
		if carried {
			if p.Fields(&payloads); payloads.Buffer() == nil || (len(p.Events) == 0) != (len(o.marks) == 0) {
				break
			}
		}
		var r Result
		var ruling bundle.Ruling
		if (shed || s.cluster.Arrears != nil && s.addsToArrears(o)) && (o.reads || o.commit != nil) {
			r.Status = Shed
		} else {
			s.decide(o, &r, &ruling)
		}
		//sim:plant decision-overtakes-relayed-fetch insert if !carried { r.Decided = 0 }
		r.Position = s.position
		if out.result(&r); carried {
			s.entry.Carry(&ruling, p)
		} else {
			s.entry.Rule(&ruling)
		}
	}
	if !carried {
		s.Skip(ops.count - len(ops.claims))
	}
	ops.results = out.Buffer()
	return ops.results
}

// addsToArrears reports whether an operation has an event for a partition that is in arrears.
func (s *Sequencer) addsToArrears(o *claims) bool {
	return slices.ContainsFunc(o.marks, func(m mark) bool { return s.cluster.Arrears.Has(m.owner.Partition(s.partitions)) })
}

// expectedOps operations and their slots fit in the processor's nearest cache.
const expectedOps = 64

// expect brings into the processor's cache what deciding some operations will look up. It changes nothing.
//
// Deciding branches on what it finds, so its lookups would wait for memory one after the other. Nothing depends
// on these loads, and dozens of them wait at once. Prefetch instructions took twice as long; see journal/claims.md.
func (s *Sequencer) expect(all []claims) {
	words := s.words[:0]
	for i := range all {
		o := &all[i]
		if o.reads {
			words = s.writes.withSecond(words, o.read.tag)
		}
		if c := o.commit; c != nil {
			words = s.keys.withSecond(words, shared(c.key.tag))
			for j := range c.checks {
				words = append(words, s.writes.first(c.checks[j].tag))
			}
		}
		if last := len(o.marks) - 1; last >= 0 {
			words = s.sessions.withSecond(words, shared(o.marks[last].owner))
		}
	}
	s.load(words)
}
