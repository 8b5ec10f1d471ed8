package replica

import (
	"context"
	"math"
	"sync"

	"readgate"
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
	// Each partition's shards are chained, last first, so that its lock is taken once.
	m, answer := s.Directory.Map(), make(versions, len(q.shards))
	var last [cluster.MaxPartitions]int32 // one past an index, like before
	before := make([]int32, len(q.shards))
	for i, shard := range q.shards {
		partition := m.PartitionOf(shard)
		answer[i], before[i], last[partition] = Unknown, last[partition], int32(i+1)
	}
	var indexes []int32
	for partition, r := range s.live.Load() {
		indexes = indexes[:0]
		for i := last[partition]; i != 0; i = before[i-1] {
			indexes = append(indexes, i-1)
		}
		if len(indexes) > 0 && r != nil && r.position() >= q.atLeast {
			r.versions(q.shards, indexes, answer)
		}
	}
	return answer
}

// versions sets answer[i] to the version of shards[i], for some indexes.
func (r *replica) versions(shards []readgate.ID, indexes []int32, answer versions) {
	err := r.with(func() {
		for _, i := range indexes {
			r.heads.expectSlot(shards[i])
		}
		for _, i := range indexes {
			answer[i] = r.head(shards[i]).version
		}
	})
	if err != nil {
		for _, i := range indexes {
			answer[i] = Unknown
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
