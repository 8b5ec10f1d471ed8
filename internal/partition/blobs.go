package partition

import (
	"context"
	"time"

	"readgate/internal/blob"
	"readgate/internal/cluster"
	"readgate/internal/rpc"
	"readgate/internal/wait"
	"readgate/internal/wire"
)

const errLowDisk rpc.Error = "the disk is nearly full"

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
