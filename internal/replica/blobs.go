package replica

import (
	"context"
	"errors"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/storage/blob"
)

const errLowDisk rpc.Error = "the disk is nearly full"

// stagePatience is how long the holders have before a blob is sent to all of them afresh.
// Each further try has that much more.
const stagePatience = 8 * minHedge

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
	partition, request := s.Directory.Map().PartitionOf(id.Shard), &staging{id, data}
	for attempt := time.Duration(1); ; attempt++ {
		if lives, ok := s.stageOnce(ctx, partition, request, attempt*stagePatience); ok {
			return lives, nil
		}
		if !wait.For(ctx, retryAfter) {
			return nil, ctx.Err()
		}
	}
}

// stageOnce asks every holder. While any has yet to reply, those that were out of reach
// are asked again, since one that is silent may never make up the majority.
func (s *Store) stageOnce(ctx context.Context, partition int, request wire.Message, patience time.Duration) (lives []uint64, ok bool) {
	m := s.Directory.Map()
	holders := m.Partitions[partition].Holders()
	replies, calls := make(chan rpc.Reply, len(holders)), make([]uint64, len(holders))
	for i, id := range holders {
		calls[i] = s.RPC.Go(m.Node(id).Address, rpc.Stage, request, replies)
	}
	defer func() { s.RPC.Forget(calls...) }()
	began, review := time.Now(), time.NewTicker(minHedge)
	defer review.Stop()
	var again []string
	for awaited := len(holders); awaited > 0; {
		select {
		case reply := <-replies:
			awaited--
			a := new(ack)
			if err := reply.Into(a); err == nil {
				lives = append(lives, a.life)
			} else if errors.Is(err, rpc.ErrUnreachable) {
				again = append(again, reply.From)
			}
		case <-review.C:
			if time.Since(began) >= patience {
				return nil, false
			}
			for _, address := range again {
				calls = append(calls, s.RPC.Go(address, rpc.Stage, request, replies))
			}
			awaited, again = awaited+len(again), nil
		case <-ctx.Done():
			return nil, false
		}
		if s.Directory.Map().Quorum(partition, lives) {
			return lives, true
		}
	}
	return nil, false
}
