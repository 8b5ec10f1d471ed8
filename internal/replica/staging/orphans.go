package staging

import (
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/storage/blob"
)

// One pass of the sweep looks at maxLooked blobs at most, and takes maxTaken of them.
const maxLooked, maxTaken = 32_000, 4000

// Orphans lists the blobs that perhaps no revision names. Each blob is on it from when
// it is stored until it is too old for a commit to name, and again whenever revisions have gone wholesale.
type Orphans struct {
	mu    sync.Mutex
	queue []blob.ID

	// Once all is set, the sweep walks through the store, a segment at a time. Only its goroutine uses the rest.
	all       atomic.Bool
	walked    blob.Cursor // zero unless a walk is under way
	unchecked []blob.ID   // what is left of that segment
}

// Suspect puts a blob on the list.
func (o *Orphans) Suspect(id blob.ID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.queue = append(o.queue, id)
}

// SuspectAll puts every stored blob on the list.
func (o *Orphans) SuspectAll() { o.all.Store(true) }

// Take returns some blobs that were born before a log time, leaving out for good those that are cleared.
// It reports whether there are more. A walk through the store goes on only if mayWalk.
func (o *Orphans) Take(blobs *blob.Store, bornBefore time.Duration, mayWalk bool, cleared func(blob.ID) bool) (taken []blob.ID, more bool) {
	// They take turns, so that neither a long walk nor a long queue holds up the other.
	for _, next := range []func() (blob.ID, bool){
		func() (blob.ID, bool) { return o.nextQueued(bornBefore) },
		func() (blob.ID, bool) { return o.nextStored(blobs, mayWalk) },
	} {
		for looked, before := 0, len(taken); ; looked++ {
			if looked == maxLooked || len(taken)-before == maxTaken {
				more = true
				break
			}
			id, ok := next()
			if !ok {
				break
			}
			switch {
			case cleared(id):
			case id.Born < bornBefore:
				taken = append(taken, id)
			default:
				o.Suspect(id)
			}
		}
	}
	return taken, more
}

func (o *Orphans) nextQueued(bornBefore time.Duration) (id blob.ID, ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if ok = len(o.queue) > 0 && o.queue[0].Born < bornBefore; ok {
		id, o.queue = o.queue[0], o.queue[1:]
	}
	return id, ok
}

func (o *Orphans) nextStored(blobs *blob.Store, mayWalk bool) (id blob.ID, ok bool) {
	for len(o.unchecked) == 0 {
		if !mayWalk || o.walked == 0 && !o.all.Swap(false) {
			return id, false
		}
		o.unchecked, o.walked = blobs.List(o.walked)
	}
	id, o.unchecked = o.unchecked[0], o.unchecked[1:]
	return id, true
}
