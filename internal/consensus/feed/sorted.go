package feed

import (
	"sync"

	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A Joined is a bundle's events, sorted by partition.
type Joined struct {
	*bundle.Ruled
	events *event.Sorted
}

// unsorted keeps the memory in which bundles are joined.
var unsorted = sync.Pool{New: func() any { return new(wire.Codec) }}

// Join makes the events of a bundle, in a cluster with so many partitions.
func Join(r *bundle.Ruled, data []byte, partitions int) (Joined, error) {
	events := unsorted.Get().(*wire.Codec)
	defer unsorted.Put(events)
	*events = wire.Writer(events.Buffer()[:0])
	if err := r.Join(data, partitions, func(e *event.Event) { e.Fields(events) }); err != nil {
		return Joined{}, err
	}
	sorted, err := event.SortEvents(events.Buffer())
	return Joined{r, sorted}, err
}

// Part returns the events of some partitions.
func (j Joined) Part(keep *cluster.PartitionSet) Part { return PartOf(j.Ruled, j.events.Select(keep)) }

// cachedEntries is how many entries a source keeps sorted for its subscribers. It must cover
// several of their ticks, or each would have every entry sorted again for itself.
const cachedEntries = 128

// A Cache has what a source has made of the latest committed entries. All
// subscribers want an entry at the same moment, and only the first sorts it.
type Cache[T any] [cachedEntries]struct {
	mu    sync.Mutex
	index uint64
	made  T
}

// Get returns what sort makes of the entry at an index.
func (c *Cache[T]) Get(index uint64, sort func() (T, error)) (T, error) {
	slot := &c[index%cachedEntries]
	slot.mu.Lock()
	if index < slot.index { // for a node that is catching up, which must not hold up the rest
		slot.mu.Unlock()
		return sort()
	}
	defer slot.mu.Unlock()
	if index > slot.index {
		made, err := sort()
		if err != nil {
			return made, err
		}
		slot.index, slot.made = index, made
	}
	return slot.made, nil
}
