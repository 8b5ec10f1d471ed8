package arena

import (
	"hash/maphash"
	"sync"
	"unsafe"

	"readgate"
	"readgate/internal/base/prefetch"
)

// A table finds a shard's chunk. A shard belongs to one line, and a full line drops one to make room.
type table struct {
	seed  maphash.Seed
	lines []line
}

// A line fills one line of the processor's cache, so its lock costs no second wait for memory.
type line struct {
	sync.Mutex
	slots [7]slot
}

// A slot is empty, or has a chunk's place under a tag from its shard's hash.
type slot uint64

func (s slot) place() place { return place(s) }
func (s slot) tag() uint32  { return uint32(s >> 32) }

// bytesPerLine of the budget give a slot to about each KiB, and the table takes under 1%.
const bytesPerLine = 8 << 10

func newTable(budgetBytes int64) table {
	return table{maphash.MakeSeed(), make([]line, 1+budgetBytes/bytesPerLine)}
}

func (t *table) bytes() int64 { return int64(len(t.lines)) * int64(unsafe.Sizeof(line{})) }

func (t *table) home(shard readgate.ID) (number, tag uint32) {
	hash := maphash.Comparable(t.seed, shard)
	return uint32(hash >> 32 * uint64(len(t.lines)) >> 32), uint32(hash) | 1
}

// Expect starts to load what a lookup of a shard will need first. A batch can name all its shards before it looks up any.
func (a *Arena) Expect(shard readgate.ID) {
	number, _ := a.table.home(shard)
	prefetch.Object(&a.table.lines[number])
}

// ExpectChunk starts to load what the lookup will need next. It waits for what Expect loads, so call it a while after that.
func (a *Arena) ExpectChunk(shard readgate.ID) {
	number, tag := a.table.home(shard)
	l := &a.table.lines[number]
	if !l.TryLock() {
		return
	}
	defer l.Unlock()
	for _, s := range &l.slots {
		if s.tag() == tag {
			prefetch.Room(a.memory[int(s.place())*granule:][:0:minHeadBytes])
		}
	}
}

// lock locks a shard's line, and returns its slot and chunk if it has any.
func (a *Arena) lock(shard readgate.ID) (*line, *slot, *chunk) {
	number, tag := a.table.home(shard)
	l := &a.table.lines[number]
	l.Lock()
	for i, s := range &l.slots {
		if s.tag() == tag && a.at(s.place()).shard == shard {
			return l, &l.slots[i], a.at(s.place())
		}
	}
	return l, nil, nil
}

// list puts a chunk in the table, unless that has a version as late.
func (a *Arena) list(c *chunk) {
	l, s, old := a.lock(c.shard)
	switch {
	case s == nil:
		s, old = a.vacancy(l)
	case old.version >= c.version:
		if old.version == c.version {
			old.asOf = max(old.asOf, c.asOf)
		}
		l.Unlock()
		return
	default:
		c.uses.Store(old.uses.Load())
	}
	unused := old != nil && old.unlist(s)
	number, tag := a.table.home(c.shard)
	*s = slot(tag)<<32 | slot(a.placeOf(c))
	c.holders.Add(listed)
	c.line.Store(number + 1)
	if l.Unlock(); unused {
		a.free(old)
	}
}

// vacancy returns an empty slot of a line, or else that of its least used chunk.
func (a *Arena) vacancy(l *line) (vacant *slot, least *chunk) {
	for i, s := range &l.slots {
		if s == 0 {
			return &l.slots[i], nil
		}
	}
	for i, s := range &l.slots {
		if c := a.at(s.place()); least == nil || c.uses.Load() < least.uses.Load() {
			vacant, least = &l.slots[i], c
		}
	}
	return vacant, least
}

// evict takes a chunk out of the table, if it is there, and reports whether the caller must free it.
// It requires the lock of the space, without which the chunk could be reused meanwhile.
func (a *Arena) evict(c *chunk) (unused bool) {
	number := c.line.Load()
	if number == 0 {
		return false
	}
	l := &a.table.lines[number-1]
	l.Lock()
	defer l.Unlock()
	for i, s := range &l.slots {
		if s != 0 && s.place() == a.placeOf(c) {
			//sim:probe body evicted
			return c.unlist(&l.slots[i])
		}
	}
	return false
}

// DropIf forgets the versions that a function picks. It calls that with no lock.
func (a *Arena) DropIf(picks func(shard readgate.ID, version, asOf readgate.Position) bool) {
	type listing struct {
		shard         readgate.ID
		version, asOf readgate.Position
	}
	for i := range a.table.lines {
		l, listed := &a.table.lines[i], make([]listing, 0, len(line{}.slots))
		l.Lock()
		for _, s := range &l.slots {
			if s != 0 {
				c := a.at(s.place())
				listed = append(listed, listing{c.shard, c.version, c.asOf})
			}
		}
		l.Unlock()
		for _, c := range listed {
			if picks(c.shard, c.version, c.asOf) {
				a.Drop(c.shard, c.version+1)
			}
		}
	}
}
