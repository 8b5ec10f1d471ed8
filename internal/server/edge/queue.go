package edge

import "iter"

// A queue is first in, first out. It keeps its memory.
type queue[T any] struct {
	items []T
	taken int
}

func (q *queue[T]) push(item T)  { q.items = append(q.items, item) }
func (q *queue[T]) empty() bool  { return len(q.items) == 0 }
func (q *queue[T]) waiting() []T { return q.items[q.taken:] }

func (q *queue[T]) pop() T {
	item := q.items[q.taken]
	if q.taken++; q.taken == len(q.items) {
		clear(q.items)
		q.items, q.taken = q.items[:0], 0
	}
	return item
}

// drain takes items until there are none. The queue may be swapped for another meanwhile.
func (q *queue[T]) drain() iter.Seq[T] {
	return func(yield func(T) bool) {
		for !q.empty() {
			if !yield(q.pop()) {
				return
			}
		}
	}
}
