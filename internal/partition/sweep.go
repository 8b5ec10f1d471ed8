package partition

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"readgate"
	"readgate/internal/blob"
	"readgate/internal/event"
	"readgate/internal/wait"
)

const (
	// reserveBytes of disk are kept from blobs, so that the log and checkpoints can go on.
	reserveBytes = 512 << 20
	sweepBlobs   = 4000 // in each pass
)

// orphans lists the blobs that perhaps no revision names. Each blob is on it from when
// it is stored until one does, and again whenever revisions have gone wholesale.
type orphans struct {
	mu       sync.Mutex
	suspects map[blob.ID]struct{}
	queue    []blob.ID // the suspects, and some that have been cleared
	// Once all is set every blob is queued, and those, the first unchecked, count as suspects.
	all       bool
	unchecked int
}

func (o *orphans) suspect(id blob.ID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.queue, o.suspects[id] = append(o.queue, id), struct{}{}
}

// clear spares the sweep a search of the database for a blob that a revision names.
func (o *orphans) clear(id blob.ID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.suspects, id)
}

func (o *orphans) suspectAll() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.all = true
}

// take returns some blobs that were born before a log time.
func (o *orphans) take(blobs *blob.Store, bornBefore time.Duration) (taken []blob.ID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.all && (len(o.queue) == 0 || o.queue[0].Born >= bornBefore) {
		o.all, o.queue = false, blobs.IDs()
		clear(o.suspects)
		slices.SortFunc(o.queue, func(a, b blob.ID) int { return int(a.Born - b.Born) })
		o.unchecked = len(o.queue)
	}
	for n := 0; n < sweepBlobs && len(o.queue) > 0 && o.queue[0].Born < bornBefore; n++ {
		if _, suspected := o.suspects[o.queue[0]]; suspected || o.unchecked > 0 {
			taken = append(taken, o.queue[0])
		}
		delete(o.suspects, o.queue[0])
		o.queue, o.unchecked = o.queue[1:], max(0, o.unchecked-1)
	}
	return taken
}

// sweep deletes the blobs that no commit has named and none still can, and
// watches the disk's free space, until ctx ends.
func (s *Store) sweep(ctx context.Context) {
	for wait.For(ctx, 2*reviewEvery) {
		if disk, err := s.Env.FS.GetDiskUsage(s.Env.Dir); err == nil {
			s.lowDisk.Store(disk.AvailBytes < min(reserveBytes, disk.TotalBytes/10))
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
		for _, id := range s.orphans.take(s.blobs, now-2*event.Lifetime) {
			partition := m.PartitionOf(id.Shard)
			named, err := s.isNamed(partition, id)
			switch {
			case err == nil && !named, errors.Is(err, ErrNotHere) && !m.Partitions[partition].Holds(s.Self.ID):
				s.blobs.Delete(id)
			case err != nil:
				s.orphans.suspect(id)
			}
		}
	}
}

// isNamed reports whether a revision names a blob, once none can newly do so.
func (s *Store) isNamed(partition int, id blob.ID) (named bool, err error) {
	r := s.live.Load()[partition]
	if r == nil {
		return false, ErrNotHere
	}
	if time.Duration(r.logTime.Load()) <= id.Born+event.Lifetime {
		return false, ErrBehind
	}
	err = r.with(func() {
		if h := r.head(id.Shard); h.staged && h.blob == id {
			named = true
			return
		}
		r.eachRevision(id.Shard, func(_ readgate.Position, rev *Revision) { named = named || rev.Form == event.Staged && rev.Blob == id })
	})
	return named, err
}
