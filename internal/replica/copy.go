package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
)

// Recovery and rebalancing are one mechanism. A node that should hold a partition
// and does not copies a checkpoint from any replica, applies the log from there,
// and fetches the blobs that it lacks. No replica has to stop for it.

const (
	copyWorkers   = 4
	copyPageBytes = 1 << 20
	copyIdle      = 10 * time.Second
	// copiesPerFlush is how many new replicas wait for one flush.
	copiesPerFlush = 64

	errCopyLost rpc.Error = "the copy is unknown, or a page of it was lost"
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
		since := uint64(s.Directory.Stamp().Position) + 1
		var lacking []int
		for number, r := range s.live.Load()[:len(m.Partitions)] {
			holds := m.Partitions[number].Holds(s.Self.ID)
			switch {
			case holds && r != nil:
				r.heldSince.CompareAndSwap(0, since)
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
	s.orphans.suspectAll()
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
	err := error(ErrNotHere)
	for _, source := range s.sources(number, false) {
		if err = s.copyFrom(ctx, source, number); err == nil {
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
	copied, feed := r.at.index, s.Peer.Feed()
	//sim:probe partition copied
	var alone replicaSet
	alone[number] = r
	at := new(cursor)
	at.point(&alone)
	for more := s.applied.Get() > uint64(r.position()); more; {
		stretch, err := feed.Next(ctx, at.index(), &at.partitions)
		if err != nil {
			r.close()
			return nil, 0, fmt.Errorf("partition %d: %w", number, err)
		}
		s.apply(at, stretch)
		more = stretch.More
	}
	s.publish(r)
	return r, copied, nil
}

// copyFrom replaces what the database has of a partition with a peer's checkpoint.
// Batches reach the disk in order, and the checkpoint's own record goes last, so a
// crash leaves the old replica, the new one or none.
func (s *Store) copyFrom(ctx context.Context, source string, number int) error {
	marker := (&replica{number: number}).key(checkpoints)
	var last []byte
	for request := (copyRequest{partition: number}); ; request.page++ {
		var page copyPage
		if err := s.RPC.Call(ctx, 2*time.Second, source, rpc.Copy, &request, &page); err != nil {
			return err
		}
		if request.id = page.id; request.page == 0 {
			s.erase(number)
		}
		batch := s.db.NewBatch()
		var err error
		for _, record := range page.records {
			if bytes.Equal(record.key, marker) {
				last = record.value
			} else {
				err = errors.Join(err, batch.Set(record.key, record.value, nil))
			}
		}
		if page.final {
			err = errors.Join(err, batch.Set(marker, last, nil))
		}
		if err = errors.Join(err, batch.Commit(pebble.NoSync), batch.Close()); err != nil || page.final {
			return err
		}
	}
}

type copyRequest struct {
	id        uint64 // from the first page, so that all come from one checkpoint
	partition int
	page      int
}

func (r *copyRequest) Fields(c *wire.Codec) {
	wire.Int(c, &r.id)
	wire.Int(c, &r.partition)
	wire.Int(c, &r.page)
}

type copyPage struct {
	id      uint64
	records []copyRecord
	final   bool
}

type copyRecord struct{ key, value []byte }

func (p *copyPage) Fields(c *wire.Codec) {
	wire.Int(c, &p.id)
	for i := range wire.Len(c, &p.records) {
		c.Bytes(&p.records[i].key)
		c.Bytes(&p.records[i].value)
	}
	c.Bool(&p.final)
}

// copies holds the copies that peers are taking, between their pages.
type copies struct {
	mu   sync.Mutex
	open map[copyRequest]*openCopy // by the request expected next
}

type openCopy struct {
	iterator *pebble.Iterator // it sees the database as it was when it was made
	used     time.Time
}

func (s *Store) serveCopy(ctx context.Context, request *copyRequest) (*copyPage, error) {
	c := s.copies.take(*request)
	if c == nil {
		if request.page != 0 {
			return nil, errCopyLost
		}
		var err error
		if c, err = s.beginCopy(ctx, request.partition); err != nil {
			return nil, err
		}
		request.id = rand.Uint64()
	}
	page, size := &copyPage{id: request.id}, 0
	for it := c.iterator; it.Valid() && size < copyPageBytes; it.Next() {
		page.records = append(page.records, copyRecord{bytes.Clone(it.Key()), bytes.Clone(it.Value())})
		size += len(it.Key()) + len(it.Value())
	}
	if page.final = !c.iterator.Valid(); page.final {
		return page, c.iterator.Close()
	}
	request.page++
	s.copies.keep(*request, c)
	return page, nil
}

func (s *Store) beginCopy(ctx context.Context, partition int) (*openCopy, error) {
	r, err := s.replica(ctx, partition, 0)
	if err != nil {
		return nil, err
	}
	if s.checkpoint(r) == 0 {
		return nil, ErrNotHere
	}
	// While the replica is open, nothing but whole checkpoints reach its keys.
	c := new(openCopy)
	lower, upper := bounds(partition)
	if lockErr := r.with(func() { c.iterator, err = s.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper}) }); lockErr != nil {
		return nil, lockErr
	}
	if err != nil {
		return nil, pebbledb.Classify(err)
	}
	c.iterator.First()
	return c, nil
}

func (c *copies) take(next copyRequest) *openCopy {
	c.mu.Lock()
	defer c.mu.Unlock()
	open := c.open[next]
	delete(c.open, next)
	return open
}

func (c *copies) keep(next copyRequest, open *openCopy) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == nil {
		c.open = map[copyRequest]*openCopy{}
	}
	open.used, c.open[next] = time.Now(), open
}

// closeOlder ends the copies that nobody has asked about for a while.
func (c *copies) closeOlder(idle time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for next, open := range c.open {
		if time.Since(open.used) >= idle {
			_ = open.iterator.Close() // it is not read from again
			delete(c.open, next)
		}
	}
}
