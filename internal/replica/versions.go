package replica

import (
	"context"
	"math"
	"slices"
	"sync"

	"readgate"
	"readgate/internal/base/prefetch"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
)

// Unknown is what Versions gives for a shard whose replica did not answer. It is later than any version.
const Unknown readgate.Position = math.MaxUint64

// Versions returns many shards' versions, each as of atLeast or later.
// It makes one call to each of a few nodes, and tries only once.
func (s *Store) Versions(ctx context.Context, shards []readgate.ID, atLeast readgate.Position) []readgate.Position {
	if s.HoldsAll() {
		return s.versionsHere(ctx, &versionsQuery{atLeast, shards})
	}
	all := make(versions, len(shards))
	var calls sync.WaitGroup
	for _, sh := range s.router.ShareOut(len(shards), func(i int) readgate.ID { return shards[i] }) {
		calls.Go(func() {
			for i, version := range s.versionsFrom(ctx, sh.Source, &versionsQuery{atLeast, route.Pick(sh, shards)}) {
				all[sh.Indexes[i]] = version
			}
		})
	}
	calls.Wait()
	return all
}

func (s *Store) versionsFrom(ctx context.Context, source string, q *versionsQuery) (answer versions) {
	if source == s.Self.Address {
		return s.versionsHere(ctx, q)
	}
	if s.RPC.Call(ctx, timing.AskTimeout, source, rpc.Versions, q, &answer) == nil && len(answer) == len(q.shards) {
		if slices.Contains(answer, Unknown) { // it lags, so the next call should go to another
			s.router.Failed(source)
		}
		return answer
	}
	s.router.Failed(source)
	answer = make(versions, len(q.shards))
	for i := range answer {
		answer[i] = Unknown
	}
	return answer
}

func (s *Store) serveVersions(ctx context.Context, q *versionsQuery) (*versions, error) {
	if s.Directory.Map() == nil {
		return nil, route.ErrBehind
	}
	answer := s.versionsHere(ctx, q)
	return &answer, nil
}

func (s *Store) versionsHere(ctx context.Context, q *versionsQuery) versions {
	s.applied.Await(ctx, uint64(q.atLeast), timing.AskTimeout/2)
	// Each partition's shards are chained, last first, so that its lock is taken for all at once.
	m, l := s.Directory.Map(), lookup{shards: q.shards, answer: make(versions, len(q.shards)), before: make([]int32, len(q.shards))}
	for i, shard := range q.shards {
		partition := m.PartitionOf(shard)
		l.answer[i], l.before[i], l.last[partition] = Unknown, l.last[partition], int32(i+1)
	}
	// A session's reads are spread thinly, so several partitions go through each step together. Their misses then overlap.
	const together = 16
	group := make([]*replica, 0, together)
	for partition, r := range s.live.Load() {
		if l.last[partition] != 0 && r != nil {
			prefetch.Object(&r.mu)
			prefetch.Object(&r.heads)
			group = append(group, r)
		}
		if len(group) == together || partition == cluster.MaxPartitions-1 {
			l.run(group, q.atLeast)
			group = group[:0]
		}
	}
	return l.answer
}

// A lookup finds many shards' versions. last and before have one past an index, or 0.
type lookup struct {
	shards []readgate.ID
	answer versions
	last   [cluster.MaxPartitions]int32
	before []int32
}

// each calls f with the index of each of a replica's shards.
func (l *lookup) each(r *replica, f func(i int32)) {
	for i := l.last[r.number]; i != 0; i = l.before[i-1] {
		f(i - 1)
	}
}

func (l *lookup) run(group []*replica, atLeast readgate.Position) {
	for _, expect := range []func(*index[head], readgate.ID){(*index[head]).expectSlot, (*index[head]).expectItem} {
		for _, r := range group {
			if r.mu.TryLock() {
				l.each(r, func(i int32) { expect(&r.heads, l.shards[i]) })
				r.mu.Unlock()
			}
		}
	}
	for _, r := range group {
		if r.position() >= atLeast && r.with(func() { l.each(r, func(i int32) { l.answer[i] = r.head(l.shards[i]).version }) }) != nil {
			l.each(r, func(i int32) { l.answer[i] = Unknown })
		}
	}
}

type versionsQuery struct {
	atLeast readgate.Position
	shards  []readgate.ID
}

func (q *versionsQuery) Fields(c *wire.Codec) {
	wire.Int(c, &q.atLeast)
	for i := range wire.Len(c, &q.shards) {
		c.Array(q.shards[i][:])
	}
}

type versions []readgate.Position

func (v *versions) Fields(c *wire.Codec) { wire.Ints(c, (*[]readgate.Position)(v)) }
