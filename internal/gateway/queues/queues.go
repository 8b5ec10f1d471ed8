// Package queues lets requests go one at a time for each shard or session, in the order in which they came.
package queues

import (
	"context"
	"sync"

	"readgate"
)

// ByShard has a queue for each ID that is in use.
//
// Of many writes that race for a shard, one is placed and the rest start again. If those are not rejected, each round
// would be work for all of them, and some would lose until their deadline. The zero value is ready.
type ByShard struct {
	mu     sync.Mutex
	shards map[readgate.ID]*queue
}

type queue struct {
	front   chan struct{} // is full while a commit is at the front; those behind it wait in order
	commits int
}

// Enter waits until the caller is at the front of a shard's queue, or ctx ends. Either way it must call leave.
func (qs *ByShard) Enter(ctx context.Context, shard readgate.ID) (leave func()) {
	q := qs.join(shard)
	select {
	case q.front <- struct{}{}:
		return func() { <-q.front; qs.part(shard, q) }
	case <-ctx.Done():
		return func() { qs.part(shard, q) }
	}
}

func (qs *ByShard) join(shard readgate.ID) *queue {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if qs.shards == nil {
		qs.shards = map[readgate.ID]*queue{}
	}
	q := qs.shards[shard]
	if q == nil {
		q = &queue{front: make(chan struct{}, 1)}
		qs.shards[shard] = q
	}
	q.commits++
	return q
}

func (qs *ByShard) part(shard readgate.ID, q *queue) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q.commits--
	if q.commits == 0 {
		delete(qs.shards, shard)
	}
}
