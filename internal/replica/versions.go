package replica

import (
	"context"
	"math"
	"sync"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// Unknown is what Versions gives for a shard whose replica did not answer. It is later than any version.
const Unknown readgate.Position = math.MaxUint64

// Versions returns many shards' versions, each as of atLeast or later.
// It makes one call to each of a few nodes, and tries only once.
func (s *Store) Versions(ctx context.Context, shards []readgate.ID, atLeast readgate.Position) []readgate.Position {
	wait.Before(ctx)
	if s.HoldsAll() {
		return s.versionsHere(ctx, &versionsQuery{atLeast, shards})
	}
	all := make(versions, len(shards))
	var calls sync.WaitGroup
	for _, sh := range s.shareOut(len(shards), func(i int) readgate.ID { return shards[i] }) {
		calls.Go(func() {
			for i, version := range s.versionsFrom(ctx, sh.source, &versionsQuery{atLeast, pick(sh, shards)}) {
				all[sh.indexes[i]] = version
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
	if s.RPC.Call(ctx, roundPatience, source, rpc.Versions, q, &answer) == nil && len(answer) == len(q.shards) {
		return answer
	}
	s.peers.failed(source)
	answer = make(versions, len(q.shards))
	for i := range answer {
		answer[i] = Unknown
	}
	return answer
}

func (s *Store) serveVersions(ctx context.Context, q *versionsQuery) (*versions, error) {
	if s.Directory.Map() == nil {
		return nil, ErrBehind
	}
	answer := s.versionsHere(ctx, q)
	return &answer, nil
}

func (s *Store) versionsHere(ctx context.Context, q *versionsQuery) versions {
	s.applied.Await(ctx, uint64(q.atLeast), roundPatience/2)
	answer := make(versions, len(q.shards))
	for i, shard := range q.shards {
		answer[i] = Unknown
		if r := s.local(shard, q.atLeast); r != nil && r.lock() == nil {
			version := r.head(shard).version
			if r.unlock() == nil {
				answer[i] = version
			}
		}
	}
	return answer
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
