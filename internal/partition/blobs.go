package partition

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate/internal/blob"
	"readgate/internal/cluster"
	"readgate/internal/rpc"
	"readgate/internal/wait"
	"readgate/internal/wire"
)

const (
	errLowDisk rpc.Error = "the disk is nearly full"

	// repairAfter leaves a blob that is on its way from a gateway time to arrive.
	repairAfter   = 100 * time.Millisecond
	repairWorkers = 64
)

type staging struct {
	id   blob.ID
	data []byte
}

func (s *staging) Fields(c *wire.Codec) {
	s.id.Fields(c)
	c.Bytes(&s.data)
}

// An ack acknowledges a blob, in one life of a node.
type ack struct{ life uint64 }

func (a *ack) Fields(c *wire.Codec) { wire.Int(c, &a.life) }

func (s *Store) serveBlobs() {
	rpc.OnCallAsync(s.RPC, rpc.Stage, func(b *staging, answer func(wire.Message, error)) {
		s.put(b, func(err error) { answer(&ack{s.Self.Life}, err) })
	})
	rpc.OnCall(s.RPC, rpc.Blob, func(_ context.Context, id *blob.ID) (*staging, error) {
		data, err := s.blobs.Get(*id)
		return &staging{*id, data}, err
	})
}

func (s *Store) put(b *staging, done func(error)) {
	if s.lowDisk.Load() {
		done(errLowDisk)
		return
	}
	id := b.id
	s.blobs.Put(id, b.data, func(err error) {
		if err == nil {
			s.orphans.suspect(id)
		}
		done(err)
	})
}

// Stage puts a blob on the disks of a majority of its shard's replicas, and
// returns the lives in which they acknowledged it. The rest get it too, unless
// they are down; they fetch it when they find it missing.
func (s *Store) Stage(ctx context.Context, id blob.ID, data []byte) ([]uint64, error) {
	request := &staging{id, data}
	for attempt := time.Duration(1); ; attempt++ {
		m := s.Directory.Map()
		if lives, ok := s.stageOnce(ctx, m, m.PartitionOf(id.Shard), request, attempt*250*time.Millisecond); ok {
			return lives, nil
		}
		if !wait.For(ctx, retryAfter) {
			return nil, ctx.Err()
		}
	}
}

func (s *Store) stageOnce(ctx context.Context, m *cluster.Map, partition int, request wire.Message, patience time.Duration) (lives []uint64, ok bool) {
	holders := m.Partitions[partition].Holders()
	replies, calls := make(chan rpc.Reply, len(holders)), make([]uint64, len(holders))
	for i, id := range holders {
		calls[i] = s.RPC.Go(m.Node(id).Address, rpc.Stage, request, replies)
	}
	defer s.RPC.Forget(calls...)
	timer := time.NewTimer(patience)
	defer timer.Stop()
	for range holders {
		select {
		case reply := <-replies:
			if a := new(ack); reply.Into(a) == nil {
				if lives = append(lives, a.life); m.Quorum(partition, lives) {
					return lives, true
				}
			}
		case <-timer.C:
			return nil, false
		case <-ctx.Done():
			return nil, false
		}
	}
	return nil, false
}

func (r *replica) miss(b missingBlob) {
	r.missing[b.id.Shard] = b
	if earliest := r.earliestMissing.Load(); earliest == 0 || uint64(b.version) < earliest {
		r.earliestMissing.Store(uint64(b.version))
	}
}

// stillMissing forgets the missing blobs that have arrived, and returns those to fetch.
func (r *replica) stillMissing() (due []blob.ID) {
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
				due = append(due, b.id)
			}
		}
		r.earliestMissing.Store(earliest)
	})
	return due
}

// repair fetches from peers the blobs that this node lacks, until ctx ends.
func (s *Store) repair(ctx context.Context) {
	for wait.For(ctx, reviewEvery) {
		if s.Directory.Map() == nil || s.lagging() {
			continue // most of what it lacks may be superseded by the time it has caught up
		}
		var fetches errgroup.Group
		fetches.SetLimit(repairWorkers)
		for _, r := range s.replicas() {
			if r.earliestMissing.Load() == 0 {
				continue
			}
			for _, id := range r.stillMissing() {
				fetches.Go(func() error { return s.fetch(ctx, r.number, id) })
			}
		}
		if err := fetches.Wait(); err != nil {
			s.Env.Logger.Debug("a body is still missing", "error", err)
		}
	}
}

func (s *Store) fetch(ctx context.Context, partition int, id blob.ID) error {
	var err error = ErrNotHere
	for _, address := range s.sources(partition, false) {
		b := new(staging)
		if err = s.RPC.Call(ctx, time.Second, address, rpc.Blob, &id, b); err == nil {
			stored := make(chan error, 1)
			s.put(b, func(err error) { stored <- err })
			select {
			case err = <-stored:
			case <-ctx.Done():
			}
			break
		}
	}
	return err
}
