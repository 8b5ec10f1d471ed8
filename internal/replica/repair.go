package replica

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/storage/blob"
)

const (
	// repairAfter leaves a blob that is on its way from a gateway time to arrive.
	repairAfter   = 100 * time.Millisecond
	repairWorkers = 64
	// repairBytes bounds the blobs on their way here, but for a single larger one.
	// Commits' blobs, and the acknowledgements of them, wait behind those.
	repairBytes = 1 << 20
)

// A missingBlob starts a shard's current chain, and is not on this node yet.
type missingBlob struct {
	id      blob.ID
	version readgate.Position
	noticed time.Time
	bytes   int64
}

func (r *replica) miss(b missingBlob) {
	r.missing[b.id.Shard] = b
	r.store.bells.repair.ring()
	if earliest := r.earliestMissing.Load(); earliest == 0 || uint64(b.version) < earliest {
		r.earliestMissing.Store(uint64(b.version))
	}
}

// stillMissing forgets the missing blobs that have arrived, and returns those to fetch.
func (r *replica) stillMissing() (due []missingBlob) {
	_ = r.with(func() { // a replica that has gone misses nothing
		var earliest uint64
		for shard, b := range r.missing {
			if r.store.blobs.Has(b.id) {
				delete(r.missing, shard)
				continue
			}
			if earliest == 0 || uint64(b.version) < earliest {
				earliest = uint64(b.version)
			}
			if time.Since(b.noticed) > repairAfter {
				due = append(due, b)
			}
		}
		r.earliestMissing.Store(earliest)
	})
	return due
}

// repair fetches from peers the blobs that this node lacks, until ctx ends.
func (s *Store) repair(ctx context.Context) {
	room := semaphore.NewWeighted(repairBytes)
	for s.bells.repair.await(ctx) && wait.For(ctx, reviewEvery) {
		if s.Directory.Map() == nil || s.lagging() {
			s.bells.repair.ring()
			continue // most of what it lacks may be superseded by the time it has caught up
		}
		var fetches errgroup.Group
		fetches.SetLimit(repairWorkers)
		for _, r := range s.replicas() {
			if r.earliestMissing.Load() == 0 {
				continue
			}
			s.bells.repair.ring() // so that it looks again, until none is missing
			for _, b := range r.stillMissing() {
				fetches.Go(func() error { return s.repairBlob(ctx, r.number, b, room) })
			}
		}
		if err := fetches.Wait(); err != nil {
			s.Env.Logger.Debug("a body is still missing", "error", err)
		}
	}
}

// repairBlob fetches a blob once there is room for it on the network, and stores it.
func (s *Store) repairBlob(ctx context.Context, partition int, b missingBlob, room *semaphore.Weighted) error {
	bytes := min(b.bytes, repairBytes)
	if err := room.Acquire(ctx, bytes); err != nil {
		return err
	}
	fetched, err := s.stager.Fetch(ctx, s.router.Sources(partition, false), b.id, b.bytes)
	if room.Release(bytes); err != nil {
		return err
	}
	stored := make(chan error, 1)
	//sim:probe blob repaired
	s.stager.Put(fetched, func(err error) { stored <- err })
	select {
	case err = <-stored:
	case <-ctx.Done():
	}
	return err
}
