package replica

import (
	"context"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/net/rpc"
	"readgate/internal/replica/route"
)

// Latest returns the version, date and size of many shards, each as of atLeast or later. It makes one call to each
// of a few nodes, and tries only once. A change is zero if its shard does not exist, or its replica did not answer.
func Latest(ctx context.Context, s *Store, shards []readgate.ID, atLeast readgate.Position) []readgate.Change {
	all := make([]readgate.Change, len(shards))
	var calls sync.WaitGroup
	for _, sh := range s.router.ShareOut(len(shards), func(i int) readgate.ID { return shards[i] }) {
		calls.Go(func() {
			answer := *askNode(ctx, s, sh.Source, rpc.Latest, &versionsQuery{atLeast, route.Pick(sh, shards)}, latestServer(s))
			for i := range min(len(answer), len(sh.Indexes)) {
				all[sh.Indexes[i]] = answer[i]
			}
		})
	}
	calls.Wait()
	return all
}

func latestServer(s *Store) func(context.Context, *versionsQuery) (*history, error) {
	return func(ctx context.Context, q *versionsQuery) (*history, error) { return latestHere(ctx, s, q), nil }
}

func latestHere(ctx context.Context, s *Store, q *versionsQuery) *history {
	answer := make(history, len(q.shards))
	if s.Directory.Map() == nil || s.lagging() {
		return &answer
	}
	s.applied.Await(ctx, uint64(q.atLeast), timing.MinHedge)
	for i, shard := range q.shards {
		if r := s.local(shard, q.atLeast); r != nil && r.with(func() { answer[i] = latestOf(r, shard) }) != nil {
			answer[i] = readgate.Change{}
		}
	}
	return &answer
}

// latestOf needs the database only if the head has been loaded from there since the shard was last written or asked about.
func latestOf(r *replica, shard readgate.ID) readgate.Change {
	h := r.head(shard)
	if !h.exists {
		return readgate.Change{}
	}
	bytes := int(h.sizePlusOne - 1)
	if h.wallMillis == 0 || bytes < 0 {
		var rev Revision
		if !r.revision(shard, h, h.version, &rev) {
			return readgate.Change{}
		}
		h.wallMillis, bytes = rev.WallMillis, rev.Bytes
	}
	return readgate.Change{Version: h.version, Time: time.UnixMilli(h.wallMillis), Bytes: bytes}
}
