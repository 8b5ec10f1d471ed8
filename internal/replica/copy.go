package replica

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/replica/recovery"
	"readgate/internal/replica/route"
	"readgate/internal/storage/pebbledb"
)

// Recovery and rebalancing are one mechanism. A node that should hold a partition
// and does not copies a checkpoint from any replica, applies the log from there,
// and fetches the blobs that it lacks. No replica has to stop for it.

const (
	copyWorkers = 4
	copyIdle    = time.Minute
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

// A tenure is the time for which the map has given a node a partition. Blobs staged in it
// were staged on the node too, or on a majority without it. Earlier ones it has to fetch.
type tenure struct {
	move  uint64            // the partition's Since
	since readgate.Position // one that is not before the map which had that move
}

// answers reports whether t stands for the partition's present place. A node does not see every map,
// so a move may have been called off and begun again unseen, and blobs staged without it in between.
func (t *tenure) answers(p *cluster.Partition, self cluster.NodeID) bool {
	return t != nil && (p.Incoming != self || p.Since == t.move)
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
				if p := &m.Partitions[number]; !r.tenure.Load().answers(p, s.Self.ID) {
					r.tenure.Store(&tenure{p.Since, since})
				}
			case holds:
				lacking = append(lacking, number)
			case r != nil:
				s.withdraw(r)
				s.erase(number)
			case !erased[number]:
				s.erase(number)
			}
			erased[number] = !holds
		}
		if lacking != nil {
			s.bells.place.ring() // so that it looks again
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
	if found {
		err = s.db.DeleteRange(lower, upper, pebble.NoSync)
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
	err := error(route.ErrNotHere)
	into := recovery.Target{DB: s.db, Partition: number, Marker: (&replica{number: number}).key(checkpoints), Erase: s.erase, Copied: s.headway.copied}
	for _, source := range s.router.Sources(number, false) {
		if err = into.CopyFrom(ctx, s.RPC, source); err == nil {
			break
		}
	}
	var r *replica
	if err == nil {
		r, err = s.loadReplica(number)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("partition %d: %w", number, err)
	}
	// It catches up alone first: the live replicas wait for the last of them.
	copied, log := r.at.index, s.Peer.Feeds().Feed()
	//sim:probe partition copied
	var alone replicaSet
	alone[number] = r
	at := new(cursor)
	at.point(&alone)
	for more := s.applied.Get() > uint64(r.position()); more; {
		stretch, err := log.Next(ctx, at.index(), &at.partitions)
		if err != nil {
			r.close()
			return nil, 0, fmt.Errorf("partition %d: %w", number, err)
		}
		if !at.leadsTo(stretch) { // its source is about to stop for that
			r.close()
			s.erase(number)
			return nil, 0, fmt.Errorf("partition %d: the copy has entries that the log has lost", number)
		}
		s.apply(at, stretch)
		more = stretch.More
	}
	s.publish(r)
	s.stager.Orphans.SuspectAll()
	return r, copied, nil
}

// beginCopy checkpoints a replica, and returns an iterator that sees it as it is then.
func (s *Store) beginCopy(ctx context.Context, partition int) (*pebble.Iterator, error) {
	r, err := s.replica(ctx, partition, 0)
	if err != nil {
		return nil, err
	}
	if s.checkpoint(r) == 0 {
		return nil, route.ErrNotHere
	}
	// While the replica is open, nothing but whole checkpoints reach its keys.
	var iterator *pebble.Iterator
	lower, upper := bounds(partition)
	if lockErr := r.with(func() { iterator, err = s.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper}) }); lockErr != nil {
		return nil, lockErr
	}
	if err != nil {
		return nil, pebbledb.Classify(err)
	}
	return iterator, nil
}
