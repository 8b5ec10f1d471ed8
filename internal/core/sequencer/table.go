package sequencer

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"readgate"
)

// A table maps IDs to positions. The leader spends most of its time waiting for
// such lookups to come from memory, and in one flat array each misses the
// processor's cache once, where Go's map misses it about three times.
type table struct {
	slots []slot // at most three quarters are used
	used  int
	// The seed keeps whoever chooses names from choosing their slots.
	seed [2]uint64
}

type slot struct {
	id    readgate.ID
	after readgate.Position // one past its position, so that 0 means empty
}

func newTable() table {
	return table{slots: make([]slot, 8), seed: [2]uint64{rand.Uint64(), rand.Uint64()}}
}

func (t *table) hash(id readgate.ID) uint64 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(id[:8])^t.seed[0], binary.LittleEndian.Uint64(id[8:])^t.seed[1])
	return high ^ low
}

func (t *table) at(i uint64) *slot { return &t.slots[i&uint64(len(t.slots)-1)] }

// find returns the slot that id has, or would be given.
func (t *table) find(id readgate.ID) *slot {
	for i := t.hash(id); ; i++ {
		if s := t.at(i); s.after == 0 || s.id == id {
			return s
		}
	}
}

func (t *table) get(id readgate.ID) (at readgate.Position, ok bool) {
	if s := t.find(id); s.after != 0 {
		return s.after - 1, true
	}
	return 0, false
}

func (t *table) set(id readgate.ID, at readgate.Position) {
	s := t.find(id)
	if s.after == 0 {
		t.used++
	}
	if *s = (slot{id, at + 1}); 4*t.used > 3*len(t.slots) {
		t.grow()
	}
}

func (t *table) grow() {
	old := t.slots
	t.slots = make([]slot, 2*len(old))
	for _, s := range old {
		if s.after != 0 {
			*t.find(s.id) = s
		}
	}
}

func (t *table) clear() {
	clear(t.slots)
	t.used = 0
}
