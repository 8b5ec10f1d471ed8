package monitor

// A ring holds the latest items that were pushed.
type ring[T any] struct {
	items  []T
	pushed int
}

func (r *ring[T]) push(item T, capacity int) {
	if len(r.items) < capacity {
		r.items = append(r.items, item)
	} else {
		r.items[r.pushed%capacity] = item
	}
	r.pushed++
}

// latest returns up to n items, newest first.
func (r *ring[T]) latest(n int) []T {
	latest := make([]T, max(0, min(n, len(r.items))))
	for age := range latest {
		latest[age] = r.items[(r.pushed-1-age)%len(r.items)]
	}
	return latest
}
