package feed

import (
	"sync"
	"sync/atomic"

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

// These bound what a source keeps sorted for its subscribers. In a busy cluster that is about two seconds.
// A node that is further behind has every entry sorted again for itself.
const cachedEntries, cachedBytes = 1024, 48 << 20

// A Cache has what a source has made of the latest committed entries. All
// subscribers want an entry at the same moment, and only the first sorts it.
type Cache[T any] struct {
	slots [cachedEntries]cached[T]
	bytes atomic.Int64
	// The entries before oldest have been dropped for room.
	oldest atomic.Uint64
}

type cached[T any] struct {
	mu    sync.Mutex
	index uint64
	made  *T // nil once it has been dropped
	bytes int
}

// Get returns what sort makes of the entry at an index, which takes about so many bytes.
func (c *Cache[T]) Get(index uint64, bytes int, sort func() (T, error)) (T, error) {
	slot := &c.slots[index%cachedEntries]
	slot.mu.Lock()
	if index < slot.index || index == slot.index && slot.made == nil || index < c.oldest.Load() {
		slot.mu.Unlock() // a node that is catching up must not hold up the rest
		return sort()
	}
	defer c.makeRoom(index)
	defer slot.mu.Unlock()
	if index > slot.index {
		made, err := sort()
		if err != nil {
			return made, err
		}
		slot.index = index
		c.fill(slot, &made, bytes)
	}
	return *slot.made, nil
}

// fill requires the slot's lock.
func (c *Cache[T]) fill(slot *cached[T], made *T, bytes int) {
	c.bytes.Add(int64(bytes - slot.bytes))
	slot.made, slot.bytes = made, bytes
}

// makeRoom drops the oldest entries, as far as they come before an index.
func (c *Cache[T]) makeRoom(latest uint64) {
	for index := max(c.oldest.Load(), latest-min(latest, cachedEntries-1)); index < latest && c.bytes.Load() > cachedBytes; index++ {
		slot := &c.slots[index%cachedEntries]
		slot.mu.Lock()
		if slot.index <= index {
			c.fill(slot, nil, 0)
		}
		slot.mu.Unlock()
		c.oldest.Store(index + 1)
	}
}
