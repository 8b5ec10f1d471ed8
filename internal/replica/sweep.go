package replica

import (
	"context"
	"errors"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/replica/route"
	"readgate/internal/storage/blob"
)

// sweep deletes the blobs that no commit has named and none still can, and
// watches the disk's free space, until ctx ends.
func (s *Store) sweep(ctx context.Context) {
	// While blobs arrive the disk can fill quickly, and each of them rings the bell.
	for s.bells.sweep.awaitFor(ctx, idleReviewEvery) && wait.For(ctx, 2*reviewEvery) {
		if disk, err := s.Env.FS.GetDiskUsage(s.Env.Dir); err == nil {
			s.stager.NoteDisk(disk)
		}
		m := s.confirmedMap()
		if m == nil {
			continue
		}
		// A commit that names an older blob would have been applied by now.
		now := time.Duration(s.logTime.Load())
		if s.held.Load() == 0 {
			now = s.Directory.Stamp().Time
		}
		//sim:plant early-sweep insert now += 2 * timing.CommitLifetime
		taken := s.stager.Orphans.Take(s.blobs, now-2*timing.CommitLifetime)
		if s.stager.Orphans.Due(now - 2*timing.CommitLifetime) {
			s.bells.sweep.ring()
		}
		for _, id := range taken {
			partition := m.PartitionOf(id.Shard)
			named, err := s.isNamed(partition, id)
			switch {
			case err == nil && !named:
				//sim:probe blob swept
				s.blobs.Delete(id)
			case errors.Is(err, route.ErrNotHere) && !m.Partitions[partition].Holds(s.Self.ID):
				s.blobs.Delete(id)
				s.lost(id) // a later map may have given the partition back meanwhile
			case err != nil:
				s.stager.Orphans.Suspect(id)
			}
		}
	}
}

// isNamed reports whether a revision names a blob, once none can newly do so.
func (s *Store) isNamed(partition int, id blob.ID) (named bool, err error) {
	r := s.live.Load()[partition]
	if r == nil {
		return false, route.ErrNotHere
	}
	//sim:plant early-sweep false
	if r.logTime() <= id.Born+timing.CommitLifetime {
		return false, route.ErrBehind
	}
	err = r.with(func() { _, named = r.naming(id) })
	return named, err
}
