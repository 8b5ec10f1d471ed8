package staging

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/storage/blob"
)

// maxTaken bounds the blobs in one pass of the sweep.
const maxTaken = 4000

// Orphans lists the blobs that perhaps no revision names. Each blob is on it from when
// it is stored until one does, and again whenever revisions have gone wholesale.
type Orphans struct {
	mu       sync.Mutex
	suspects map[blob.ID]struct{}
	queue    []blob.ID // the suspects, and some that have been cleared

	// Once all is set, the sweep lists every blob as unchecked. It does that without
	// the lock, for which applying the log waits.
	all       atomic.Bool
	unchecked []blob.ID // oldest first
}

// Suspect puts a blob on the list.
func (o *Orphans) Suspect(id blob.ID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.queue, o.suspects[id] = append(o.queue, id), struct{}{}
}

// Clear spares the sweep a search of the database for a blob that a revision names.
func (o *Orphans) Clear(id blob.ID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.suspects, id)
}

// SuspectAll puts every stored blob on the list.
func (o *Orphans) SuspectAll() { o.all.Store(true) }

// Take returns some blobs that were born before a log time.
func (o *Orphans) Take(blobs *blob.Store, bornBefore time.Duration) (taken []blob.ID) {
	due := func(ids []blob.ID) bool { return startsBefore(ids, bornBefore) }
	if !due(o.unchecked) && o.all.Swap(false) {
		o.unchecked = blobs.IDs()
		slices.SortFunc(o.unchecked, func(a, b blob.ID) int { return cmp.Compare(a.Born, b.Born) })
	}
	for ; len(taken) < maxTaken && due(o.unchecked); o.unchecked = o.unchecked[1:] {
		taken = append(taken, o.unchecked[0])
	}
	if len(o.unchecked) == 0 {
		o.unchecked = nil // which frees the list
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	for n := len(taken); n < maxTaken && due(o.queue); n, o.queue = n+1, o.queue[1:] {
		if _, suspected := o.suspects[o.queue[0]]; suspected {
			taken = append(taken, o.queue[0])
			delete(o.suspects, o.queue[0])
		}
	}
	return taken
}

// Due reports whether Take would go on with more blobs. Only its goroutine may ask.
func (o *Orphans) Due(bornBefore time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return startsBefore(o.unchecked, bornBefore) || startsBefore(o.queue, bornBefore)
}

func startsBefore(ids []blob.ID, born time.Duration) bool { return len(ids) > 0 && ids[0].Born < born }
