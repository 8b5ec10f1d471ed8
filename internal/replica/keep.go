package replica

import (
	"context"
	"math/rand/v2"
	"time"

	"readgate/internal/base/wait"
)

const (
	reviewEvery = 25 * time.Millisecond
	// A round of checkpoints takes at most one position for each of these in the
	// log's budget. That bounds the log however small this node's share of it is.
	logBytesPerPosition = 512
	// memoryPerEventByte is roughly what applying a byte of events allocates.
	memoryPerEventByte = 4
)

// keep checkpoints the replicas one at a time, evenly over a round, so that
// none holds up the log for long. It runs until ctx ends.
func (s *Store) keep(ctx context.Context) {
	for ctx.Err() == nil {
		replicas := s.replicas()
		start, startPosition, startBytes := time.Now(), s.applied.Get(), s.appliedBytes.Load()
		// Nodes that started together would otherwise flush together, perhaps to one disk.
		length := s.CheckpointEvery - rand.N(s.CheckpointEvery/3)
		// await waits until a fraction of the round is over, by any measure.
		await := func(fraction float64) bool {
			for fraction > max(
				float64(time.Since(start))/float64(length),
				float64(s.applied.Get()-startPosition)*logBytesPerPosition/float64(s.Peer.LogBytes),
				float64(s.appliedBytes.Load()-startBytes)*memoryPerEventByte/float64(s.MemoryBytes/batchShare),
			) {
				if !wait.For(ctx, reviewEvery) {
					return false
				}
			}
			return ctx.Err() == nil
		}
		indexes := make([]uint64, len(replicas))
		for i, r := range replicas {
			if !await(float64(i+1) / float64(len(replicas))) {
				return
			}
			indexes[i] = s.checkpoint(r)
		}
		if !await(1) || !s.flush() {
			return
		}
		for i, r := range replicas {
			r.saved.Store(max(r.saved.Load(), indexes[i]))
		}
		s.copies.closeOlder(copyIdle)
	}
}

// checkpoint returns the index that the replica's checkpoint reaches, or 0 if it has gone.
func (s *Store) checkpoint(r *replica) uint64 {
	r.catchUpGently()
	s.applying.Lock()
	defer s.applying.Unlock()
	index, _ := r.checkpoint() // a failure of the disk has been reported
	return index
}

// flush makes all checkpoints so far durable.
func (s *Store) flush() bool {
	err := s.db.Flush()
	if err != nil {
		s.Env.Fatal(err)
	}
	return err == nil
}
