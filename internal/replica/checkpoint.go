package replica

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	// reviewEvery is how often a worker looks again at work that it could not finish,
	// and idleReviewEvery how often it looks for work that no bell announces.
	reviewEvery, idleReviewEvery = 25 * time.Millisecond, time.Second
	wakeUpsPerCycle              = 32
	// A cycle of checkpoints covers at most one position for each logBytesPerPosition of the log's budget.
	// So a node that gets few of the log's events still checkpoints often enough for the log to be cut.
	logBytesPerPosition = 512
	// The log holds up to this many cycles before it is cut. A position with a large read set takes far more than
	// logBytesPerPosition, so the bytes that this node applies in them must fit in the budget too.
	cyclesInLog = 2
	// memoryPerEventByte is roughly what applying a byte of events allocates.
	memoryPerEventByte = 4
	// A checkpoint is overdue once the log has taken overdueCycles of memory since it was due.
	overdueCycles = 1.0 / 8
)

// A cycle is where the log stood when a cycle of checkpoints began.
type cycle struct {
	position uint64
	bytes    int64
}

// wholeCycle is the unit of cycleUsed.
const wholeCycle = 1 << 20

// cycleUsed returns how much the log has used up of what one cycle may take.
func (s *Store) cycleUsed() int64 {
	byPositions := float64(s.applied.Get()-s.cycle.Load().position) * logBytesPerPosition / float64(s.Peer.LogBytes)
	byBytes := float64(s.appliedBytes.Load()-s.cycle.Load().bytes) * cyclesInLog / float64(s.Peer.LogBytes)
	return int64(wholeCycle * max(byPositions, byBytes, s.cyclesInMemory()))
}

// cyclesInMemory returns the memory that the log has taken since the cycle began, in units of what one cycle may take.
func (s *Store) cyclesInMemory() float64 {
	return float64(s.appliedBytes.Load()-s.cycle.Load().bytes) * memoryPerEventByte / float64(s.MemoryBytes/batchShare)
}

// awaitCheckpoints holds the log back while a checkpoint is overdue. A node that is catching up would otherwise leave room
// for only one checkpoint after each stretch of the log. During a flush it waits only if unsaved writes could take all of the
// store's memory, as on a disk that has stalled. The node then lags, and asks its peers. It reports false if ctx has ended.
func (s *Store) awaitCheckpoints(ctx context.Context) bool {
	for ctx.Err() == nil {
		used, next := s.cyclesInMemory(), float64(s.wakeKeepAt.Load())/wholeCycle
		if used <= batchShare && (next >= 1 || used <= next+overdueCycles) {
			return true
		}
		s.bells.follow.awaitFor(ctx, reviewEvery)
	}
	return false
}

// keep checkpoints the replicas one at a time, evenly over a cycle, so that
// none holds up the log for long. It runs until ctx ends.
func (s *Store) keep(ctx context.Context) {
	for ctx.Err() == nil {
		replicas, start := s.replicas(), time.Now()
		s.cycle.Store(&cycle{s.applied.Get(), s.appliedBytes.Load()})
		// Nodes that started together would otherwise flush together, perhaps to one disk.
		length := s.CheckpointEvery - rand.N(s.CheckpointEvery/3)
		// await waits until a fraction of the cycle is over, by the clock or by the log.
		await := func(fraction float64) bool {
			s.wakeKeepAt.Store(int64(fraction * wholeCycle))
			s.bells.follow.ring()
			due := start.Add(time.Duration(fraction * float64(length)))
			for time.Now().Before(due) && s.cycleUsed() < s.wakeKeepAt.Load() && !s.saveNow.Load() {
				// On a quiet node each wake-up takes several replicas, which then have little to save.
				if !s.bells.keep.awaitFor(ctx, max(time.Until(due), length/wakeUpsPerCycle)) {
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
		s.saveNow.Store(false)
		s.copies.CloseOlder(copyIdle)
	}
}

// checkpoint returns the index that the replica's checkpoint reaches, or 0 if it has gone.
func (s *Store) checkpoint(r *replica) uint64 {
	r.catchUpGently()
	saveSessionsGently(r) // so that the log waits only for those that change meanwhile
	s.applying.Lock()
	defer s.applying.Unlock()
	index, _ := r.checkpoint() // a failure of the disk has been reported
	return index
}

// flush makes all checkpoints so far durable.
func (s *Store) flush() bool {
	err := s.tombstones.Flush(func() error { return s.flusher.Flush(s.Env.In(DatabaseDir), s.db) })
	if err != nil {
		s.Env.Fatal(err)
	}
	return err == nil
}
