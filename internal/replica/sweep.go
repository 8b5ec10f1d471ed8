package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/event"
	"readgate/internal/storage/blob"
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

	// Once all is set, the sweep lists every blob as unchecked. It does that without
	// the lock, for which applying the log waits.
	all       atomic.Bool
	unchecked []blob.ID // oldest first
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

func (o *orphans) suspectAll() { o.all.Store(true) }

// take returns some blobs that were born before a log time.
func (o *orphans) take(blobs *blob.Store, bornBefore time.Duration) (taken []blob.ID) {
	due := func(ids []blob.ID) bool { return startsBefore(ids, bornBefore) }
	if !due(o.unchecked) && o.all.Swap(false) {
		o.unchecked = blobs.IDs()
		slices.SortFunc(o.unchecked, func(a, b blob.ID) int { return cmp.Compare(a.Born, b.Born) })
	}
	for ; len(taken) < sweepBlobs && due(o.unchecked); o.unchecked = o.unchecked[1:] {
		taken = append(taken, o.unchecked[0])
	}
	if len(o.unchecked) == 0 {
		o.unchecked = nil // which frees the list
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	for n := len(taken); n < sweepBlobs && due(o.queue); n, o.queue = n+1, o.queue[1:] {
		if _, suspected := o.suspects[o.queue[0]]; suspected {
			taken = append(taken, o.queue[0])
			delete(o.suspects, o.queue[0])
		}
	}
	return taken
}

// due reports whether take would go on with more blobs. Only its goroutine may ask.
func (o *orphans) due(bornBefore time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return startsBefore(o.unchecked, bornBefore) || startsBefore(o.queue, bornBefore)
}

func startsBefore(ids []blob.ID, born time.Duration) bool { return len(ids) > 0 && ids[0].Born < born }

// sweep deletes the blobs that no commit has named and none still can, and
// watches the disk's free space, until ctx ends.
func (s *Store) sweep(ctx context.Context) {
	// While blobs arrive the disk can fill quickly, and each of them rings the bell.
	for s.bells.sweep.awaitFor(ctx, idleReviewEvery) && wait.For(ctx, 2*reviewEvery) {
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
		//sim:plant early-sweep insert now += 2 * event.Lifetime
		taken := s.orphans.take(s.blobs, now-2*event.Lifetime)
		if s.orphans.due(now - 2*event.Lifetime) {
			s.bells.sweep.ring()
		}
		for _, id := range taken {
			partition := m.PartitionOf(id.Shard)
			named, err := s.isNamed(partition, id)
			switch {
			case err == nil && !named, errors.Is(err, ErrNotHere) && !m.Partitions[partition].Holds(s.Self.ID):
				//sim:probe blob swept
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
	//sim:plant early-sweep false
	if r.logTime() <= id.Born+event.Lifetime {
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
