package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/consensus/feed"
	"readgate/internal/core/cluster"
	"readgate/internal/replica/recovery"
	"readgate/internal/replica/route"
	"readgate/internal/storage/pebbledb"
)

// Recovery and rebalancing are one mechanism. A node that should hold a partition
// and does not copies a checkpoint from any replica, applies the log from there,
// and fetches the blobs that it lacks. No replica has to stop for it, and the log does not wait; see spool.go.

const (
	copyWorkers = 4
	copyIdle    = time.Minute
	// CopiesDir holds the tables that are being copied.
	CopiesDir = "copies"
	// copiesPerFlush is how many new replicas wait for one flush.
	copiesPerFlush = 64
)

// confirmedMap returns the map, unless it may be from before this node started.
func (s *Store) confirmedMap() *cluster.Map {
	m := s.Directory.Map()
	if m == nil {
		return nil
	}
	if n := m.Node(s.Self.ID); n != nil && n.Incarnation == s.Self.Incarnation || slices.Contains(m.Removed, s.Self.ID) {
		return m
	}
	return nil
}

// An assignment is the period for which a partition's holders have been the same, with this node among them. A blob that
// was staged in that period was sent to this node too, or is on a majority without it. The node has to fetch earlier ones.
type assignment struct {
	epoch uint64            // the partition's Since
	since readgate.Position // one that is not before the map which had that
}

// assigned returns the replica's assignment in a map's partition, or nil if it has none yet. It takes no lock.
//
// Any change of the holders begins a new one. So a replica that is behind in the log cannot vouch for a node that has left, nor a
// newcomer for the time in which its move was called off and begun again.
func (r *replica) assigned(p *cluster.Partition) *assignment {
	t := r.assignment.Load()
	if t != nil && t.epoch != p.Since {
		t = &assignment{p.Since, r.store.Directory.Stamp().Position}
		r.assignment.Store(t)
	}
	return t
}

// place makes the node's replicas those that the map gives it, until ctx ends.
func (s *Store) place(ctx context.Context) {
	// A partition with no live replica may still have keys: an unfinished copy, or
	// a checkpoint that the log has left behind.
	var erased [cluster.MaxPartitions]bool
	var changed <-chan struct{}
	for ; wait.For(ctx, reviewEvery); s.awaitPlacing(ctx, changed) {
		changed = s.Directory.Changed()
		m := s.confirmedMap()
		if m == nil {
			continue
		}
		since := s.Directory.Stamp().Position
		var lacking []int
		for number, r := range s.live.Load()[:len(m.Partitions)] {
			holds := m.Partitions[number].Holds(s.Self.ID)
			switch {
			case holds && r != nil:
				r.assignment.CompareAndSwap(nil, &assignment{m.Partitions[number].Since, since})
			case holds:
				lacking = append(lacking, number)
			case r != nil:
				s.withdraw(r)
				fallthrough
			case !erased[number]:
				s.erase(number)
				s.tombstones.Drop(number)
				s.searches[number].copy.note(false)
			}
			erased[number] = !holds
		}
		if lacking != nil {
			s.bells.place.ring() // so that it looks again
			s.firstStageAdvanced.CompareAndSwap(nil, new(time.Now()))
		} else {
			s.hasFilled.Store(true)
		}
		if s.held.Load() > 0 && s.lagging() {
			continue // its present replicas must catch up first, or the log may be cut past them too
		}
		rand.Shuffle(len(lacking), func(i, j int) { lacking[i], lacking[j] = lacking[j], lacking[i] })
		s.acquireAll(ctx, lacking[:min(len(lacking), copiesPerFlush)])
	}
}

// awaitPlacing waits until the map has changed, or a replica may be lacking.
func (s *Store) awaitPlacing(ctx context.Context, changed <-chan struct{}) {
	select {
	case <-changed:
	case <-s.bells.place:
	case <-ctx.Done():
	}
}

func (s *Store) erase(partition int) {
	lower, upper := bounds(partition)
	found := false
	err := pebbledb.Scan(s.db, lower, upper, func(_, _ []byte) bool {
		found = true
		return false
	})
	if found { // it has no revisions without a checkpoint
		batch := s.db.NewBatch()
		for _, boundsOf := range allBounds {
			lower, upper = boundsOf(partition)
			err = errors.Join(err, batch.DeleteRange(lower, upper, nil))
		}
		err = pebbledb.Commit(batch, err)
	}
	if err != nil {
		s.Env.Fatal(err)
	}
	s.stager.Orphans.SuspectAll()
}

func (s *Store) acquireAll(ctx context.Context, partitions []int) {
	acquired, indexes := make([]*replica, len(partitions)), make([]uint64, len(partitions))
	var group errgroup.Group
	group.SetLimit(copyWorkers)
	for i, number := range partitions {
		group.Go(func() (err error) {
			acquired[i], indexes[i], err = s.acquire(ctx, number)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		s.Env.Logger.Debug("a partition is still to be copied", "error", err)
	}
	if slices.Max(append(indexes, 0)) == 0 || !s.flush() {
		return
	}
	for i, r := range acquired {
		if r != nil {
			r.saved.CompareAndSwap(0, indexes[i])
		}
	}
}

// acquire copies a partition, catches it up and puts it in service. It returns
// the replica and the index of the checkpoint that it copied.
func (s *Store) acquire(ctx context.Context, number int) (*replica, uint64, error) {
	var events *spool
	var reached int64
	into := recovery.Target{
		Partition: number, Files: s.tombstones, DB: s.db, Scratch: s.Env.In(CopiesDir), Tables: s.tableOptions(), Stride: &s.stride,
		Began: func(index uint64) {
			//sim:plant copy-keeps-old-records skip
			s.erase(number)
			events = s.startSpool(ctx, number, index)
		},
		Copied: func(bytes int64, had bool) {
			reached += bytes
			if s.headway.copied(number, reached); !had {
				s.countFetched(bytes)
				s.advanceFirstStage()
			}
		},
	}
	err, denials := error(route.ErrNotHere), 0
	for _, source := range s.router.Sources(number, false) {
		events.finish()
		reached = 0
		if err = into.CopyFrom(ctx, s.RPC, source); err == nil {
			break
		}
		if errors.Is(err, route.ErrNotHere) {
			denials++
		}
	}
	s.searches[number].copy.note(err != nil && denials >= s.otherReplicas(&s.Directory.Map().Partitions[number]))
	var r *replica
	if err == nil {
		r, err = s.loadReplica(number)
	}
	spooled := events.finish()
	if err != nil {
		return nil, 0, fmt.Errorf("partition %d: %w", number, err)
	}
	//sim:probe partition copied
	copied := r.at.index
	if err := s.catchUpCopy(ctx, r, spooled); err != nil {
		if r.close(); errors.Is(err, errCopyDiverged) {
			s.erase(number)
		}
		return nil, 0, fmt.Errorf("partition %d: %w", number, err)
	}
	s.rebuild.partitionBytes.Add(reached + r.lackingBytes())
	s.rebuild.partitions.Add(1)
	s.searches[number].tombstones.note(false)
	s.publish(r)
	s.stager.Orphans.SuspectAll()
	return r, copied, nil
}

var errCopyDiverged = errors.New("the copy has entries that the log has lost")

// catchUpCopy applies the log to a new replica alone, since the live replicas wait for the last of them.
func (s *Store) catchUpCopy(ctx context.Context, r *replica, stretch *feed.Stretch) (err error) {
	var alone replicaSet
	alone[r.number] = r
	at, log := new(cursor), s.Peer.Feeds().Feed()
	at.point(&alone)
	for spooled := true; ; spooled = false {
		if !at.leadsTo(stretch) { // its source is about to stop for that
			return errCopyDiverged
		}
		if s.apply(at, stretch); s.applied.Get() <= uint64(r.position()) || !spooled && !stretch.More {
			return nil
		}
		if stretch, err = log.Next(ctx, at.index(), &at.partitions); errors.Is(err, feed.ErrCut) {
			s.Env.Logger.Warn("copying a partition again, as its events came faster than this node could keep them; a larger --memory or --log-budget gives it more time", "partition", r.number)
		}
		if err != nil {
			return err
		}
	}
}

// prepareCopies deletes what an earlier process left of its copies.
func (s *Store) prepareCopies() error {
	dir := s.Env.In(CopiesDir).Dir
	return errors.Join(s.Env.FS.RemoveAll(dir), s.Env.FS.MkdirAll(dir, 0o700))
}

func (s *Store) tableOptions() sstable.WriterOptions {
	options := databaseOptions(s.DatabaseBytes)
	options.EnsureDefaults()
	return options.MakeWriterOptions(0, s.db.TableFormat())
}

// pinForCopy pins a replica's files. For its records it first checkpoints it, and adds iterators that see it as it is then.
func (s *Store) pinForCopy(ctx context.Context, partition int, records bool) (pin recovery.Pin, err error) {
	r, err := s.replica(ctx, partition, 0)
	if err != nil {
		return pin, err
	}
	if records && s.checkpoint(r) == 0 {
		return pin, route.ErrNotHere
	}
	// While the replica is open, nothing but whole checkpoints reach its keys.
	lockErr := r.with(func() {
		pin.Index = r.at.index
		pin.Files, pin.Release = r.tombstones.Pin()
		for i := 0; records && i < len(allBounds) && err == nil; i++ {
			var keys *pebble.Iterator
			lower, upper := allBounds[i](partition)
			if keys, err = s.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper}); err == nil {
				pin.Records = append(pin.Records, keys)
			} else {
				pin.Close()
			}
		}
	})
	return pin, cmp.Or(lockErr, pebbledb.Classify(err))
}
