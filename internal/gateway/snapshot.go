package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
	"readgate/internal/gateway/content"
	"readgate/internal/replica"
)

// snapshotTimeout is how long one try at a step of a snapshot may take: enough for a failover, but not for the loss
// of the cluster. A pause of this node can use up a try, so each step gets two. Both end before a command gives up.
const snapshotTimeout = timing.MaxSilence/2 - 5*time.Second

// A Snapshot is the cluster as it stood at one position. Commits go on while it
// is read. It gives exactly that state or fails.
type Snapshot struct {
	Position   readgate.Position
	Partitions int
	gateway    *Gateway
}

// Snapshot returns one that has every commit answered before the call. The
// history that it needs is held until ctx ends.
func (g *Gateway) Snapshot(ctx context.Context) (*Snapshot, error) {
	at, err := patiently(ctx, g.barrier)
	if err != nil {
		return nil, err
	}
	go g.Partitions.Hold(ctx, at)
	return &Snapshot{at, len(g.Directory.Map().Partitions), g}, nil
}

// Measure returns the number and the size of the shards that match.
func (s *Snapshot) Measure(ctx context.Context, match func(shard string) bool) (shards int, bytes int64, err error) {
	var mu sync.Mutex
	err = s.eachEntry(ctx, match, func(_ context.Context, e replica.Entry) error {
		mu.Lock()
		defer mu.Unlock()
		if !e.Deleted {
			shards, bytes = shards+1, bytes+int64(e.Bytes)
		}
		return nil
	})
	return shards, bytes, err
}

// EachShard calls visit on the shards that match, system shards included but for those that stay in the cluster, from
// many goroutines. Those that had been deleted come too, and do not exist.
func (s *Snapshot) EachShard(ctx context.Context, match func(shard string) bool, visit func(string, readgate.Document) error) error {
	return s.eachEntry(ctx, match, func(ctx context.Context, e replica.Entry) error {
		if e.Deleted {
			return visit(e.Shard, readgate.Document{Version: e.Version})
		}
		doc, err := patiently(ctx, func(ctx context.Context) (readgate.Document, error) {
			return s.gateway.cache.Fetch(ctx, readgate.ShardID(e.Shard), e.Version)
		})
		if err != nil {
			return err
		}
		return visit(e.Shard, doc)
	})
}

// EachVersion is EachShard with only the versions.
func (s *Snapshot) EachVersion(ctx context.Context, match func(shard string) bool, visit func(shard string, version readgate.Position)) error {
	return s.eachEntry(ctx, match, func(_ context.Context, e replica.Entry) error {
		visit(e.Shard, e.Version)
		return nil
	})
}

// EachDescribed is EachShard without the content, and without the shards that had been deleted.
func (s *Snapshot) EachDescribed(ctx context.Context, match func(shard string) bool, visit func(shard, contentType string, bytes int) error) error {
	return s.eachEntry(ctx, match, func(ctx context.Context, e replica.Entry) error {
		if e.Deleted {
			return nil
		}
		described, err := patiently(ctx, func(ctx context.Context) (*replica.Content, error) {
			return s.gateway.Partitions.Content(ctx, replica.ContentRequest{Shard: readgate.ShardID(e.Shard), Want: e.Version, MaxBytes: content.NoContent})
		})
		if err != nil {
			return err
		}
		return visit(e.Shard, described.Revision.ContentType, e.Bytes)
	})
}

func (s *Snapshot) eachEntry(ctx context.Context, match func(string) bool, visit func(context.Context, replica.Entry) error) error {
	return s.eachPage(ctx, func(ctx context.Context, cursor *replica.Cursor) (bool, error) {
		page, err := patiently(ctx, func(ctx context.Context) (*replica.SnapshotPage, error) {
			return s.gateway.Partitions.Snapshot(ctx, *cursor, s.Position)
		})
		if err != nil {
			return false, err
		}
		for _, e := range page.Entries {
			if err == nil && !readgate.StaysInCluster(e.Shard) && match(e.Shard) {
				err = visit(ctx, e)
			}
		}
		cursor.From = page.Next
		return page.More, err
	})
}

// EachSpent calls visit on the idempotency keys that had been used, and perhaps
// on some that were used later, from many goroutines.
func (s *Snapshot) EachSpent(ctx context.Context, visit func(partition int, spent *event.Spent) error) error {
	return s.eachPage(ctx, func(ctx context.Context, cursor *replica.Cursor) (bool, error) {
		page, err := patiently(ctx, func(ctx context.Context) (*replica.SpentPage, error) {
			return s.gateway.Partitions.Spent(ctx, *cursor, s.Position)
		})
		if err != nil {
			return false, err
		}
		if cursor.From = page.Next; page.Count()+len(page.Retired) > 0 {
			err = visit(cursor.Partition, &page.Spent)
		}
		return page.More, err
	})
}

// eachPage calls step for every partition, until it reports that there is no more.
func (s *Snapshot) eachPage(ctx context.Context, step func(context.Context, *replica.Cursor) (more bool, err error)) error {
	const workers = 16 // few, to leave the node to its agents
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for number := range s.Partitions {
		group.Go(func() (err error) {
			cursor := replica.Cursor{Partition: number}
			for more := true; more && err == nil; {
				if err = ctx.Err(); err == nil {
					more, err = step(ctx, &cursor)
				}
			}
			return err
		})
	}
	return group.Wait()
}

var errSnapshotGone = &readgate.Refusal{
	Code:   readgate.VersionGone,
	Detail: "Commits have pushed the versions at this position out of the history, or one has been purged; try again, if need be on a faster link or with a larger --history-budget.",
}

// patiently runs one step of a snapshot. One replica may lack an old version
// that another, slow to answer just then, still has; so it asks a few times.
func patiently[T any](ctx context.Context, step func(context.Context) (T, error)) (T, error) {
	const attempts = 5
	for attempt, timedOut := 1, false; ; attempt++ {
		limited, cancel := context.WithTimeout(ctx, snapshotTimeout)
		value, err := step(limited)
		late := err != nil && limited.Err() != nil
		cancel()
		if late && !timedOut {
			timedOut = true
			continue
		}
		if !errors.Is(err, replica.ErrGone) {
			return value, refusal(err)
		}
		if attempt >= attempts {
			return value, errSnapshotGone
		}
		time.Sleep(200 * time.Millisecond)
	}
}
