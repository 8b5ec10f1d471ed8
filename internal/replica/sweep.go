package replica

import (
	"context"
	"errors"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/replica/route"
	"readgate/internal/replica/staging"
	"readgate/internal/storage/blob"
	"readgate/internal/storage/room"
)

// sweep deletes the blobs that no commit has named and none still can, and
// watches the disk's free space, until ctx ends.
func (s *Store) sweep(ctx context.Context) {
	var last *cluster.Map
	// While blobs arrive the disk can fill quickly, and each of them rings the bell.
	for s.bells.sweep.awaitFor(ctx, idleReviewEvery) && wait.For(ctx, 2*reviewEvery) {
		s.noteDisk()
		m := s.confirmedMap()
		if m == nil {
			continue
		}
		if last != nil && last != m && s.releasesBlobs(last, m) {
			s.stager.Orphans.SuspectAll()
		}
		last = m
		// A commit that names an older blob would have been applied by now.
		now := time.Duration(s.logTime.Load())
		if s.held.Load() == 0 {
			now = s.Directory.Stamp().Time
		}
		//sim:plant early-sweep insert now += 2 * timing.CommitLifetime
		// Each copied partition calls for a walk of all blobs. So during a rebuild the walk waits, unless
		// the rebuild stands still or the disk is full.
		rebuild := s.Rebuild()
		mayWalk := rebuild == nil || rebuild.BytesPerSecond == 0 || s.stager.Full()
		taken, more := s.stager.Orphans.Take(s.blobs, now-2*timing.CommitLifetime, mayWalk, func(id blob.ID) bool { return s.cleared(m, id) })
		if more {
			s.bells.sweep.ring()
		}
		for _, ids := range byShard(taken) {
			if ctx.Err() == nil {
				s.sweepShard(m, ids)
			}
		}
	}
}

// cleared reports whether the sweep can leave a blob alone without a search of the database: the blob
// has gone, its replica has claimed it, or its partition is still to be copied or in custody. A replica deletes the
// blobs that it has claimed, and all blobs are checked again when a replica comes or goes.
func (s *Store) cleared(m *cluster.Map, id blob.ID) bool {
	partition := m.PartitionOf(id.Shard)
	claim, stored := s.blobs.ClaimOf(id)
	if r := s.live.Load()[partition]; r != nil {
		return !stored || claim == r.claim
	}
	return !stored || s.keepsBlobs(m, partition)
}

// keepsBlobs reports whether a map gives this node a partition, or custody of its blobs.
func (s *Store) keepsBlobs(m *cluster.Map, partition int) bool {
	self := m.Node(s.Self.ID)
	return m.Partitions[partition].Holds(s.Self.ID) || self != nil && self.Custody.Has(partition)
}

// releasesBlobs reports whether one map had the node keep blobs that a later one does not.
// Only the sweep can ask, since only it knows by which maps it has cleared blobs.
func (s *Store) releasesBlobs(before, after *cluster.Map) bool {
	for partition := range before.Partitions {
		if s.keepsBlobs(before, partition) && !s.keepsBlobs(after, partition) {
			return true
		}
	}
	return false
}

// newClaim returns the claim for a partition's next replica. Should that repeat one that is still on a blob, the blob stays until a restart.
func (s *Store) newClaim(partition int) blob.Claim {
	s.claims[partition] = s.claims[partition]%blob.MaxClaim + 1
	return s.claims[partition]
}

func (s *Store) noteDisk() {
	if disk, err := s.Env.FS.GetDiskUsage(s.Env.Dir); err == nil {
		s.stager.NoteDisk(disk)
		s.freeBytes.Store(int64(disk.AvailBytes))
		s.blobs.NoteFreeBytes(int64(disk.AvailBytes))
		for files := s.Env.FS; files != nil && staging.Tight(disk); files = files.Unwrap() {
			if reserved, ok := files.(*room.FS); ok {
				s.blobs.NoteReserve(reserved.ReserveLeft(disk))
				break
			}
		}
		s.blobs.NoteTight(staging.Tight(disk))
	}
}

// sweepShard deletes those of one shard's blobs that no revision names, once none can newly do so.
func (s *Store) sweepShard(m *cluster.Map, ids []blob.ID) {
	partition := m.PartitionOf(ids[0].Shard)
	var named map[blob.ID]missingBlob
	var applied time.Duration
	err := error(route.ErrNotHere)
	if r := s.live.Load()[partition]; r != nil {
		applied = r.logTime() // before the search, which then sees all commits up to it
		named, err = r.naming(ids)
	}
	for _, id := range ids {
		_, isNamed := named[id]
		switch {
		case errors.Is(err, route.ErrNotHere) && !s.keepsBlobs(m, partition):
			s.blobs.Delete(id)
			s.lost(id) // a later map may have given the partition back meanwhile
		case err != nil:
			s.stager.Orphans.Suspect(id)
		case !isNamed:
			s.sweepUnnamed(id, applied)
		}
	}
}

// sweepUnnamed sees to a blob that no commit up to a log time has named.
func (s *Store) sweepUnnamed(id blob.ID, applied time.Duration) {
	//sim:plant early-sweep false
	if applied <= id.Born+timing.CommitLifetime {
		s.stager.Orphans.Suspect(id)
		return
	}
	//sim:probe blob swept
	s.blobs.Delete(id)
}
