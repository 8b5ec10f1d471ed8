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
//
// It is in parts that grow one at a time. Growing a million slots at once would stop the
// leader for longer than its followers wait, on a machine whose fresh memory is slow.
type table struct {
	parts [1 << partBits]part
	used  int
	// The seed keeps whoever chooses names from choosing their slots.
	seed [2]uint64
}

const partBits = 6

type part struct {
	slots []slot // at most three quarters are used
	used  int
}

type slot struct {
	id    readgate.ID
	after readgate.Position // one past its position, so that 0 means empty
}

func newTable() *table {
	t := &table{seed: [2]uint64{rand.Uint64(), rand.Uint64()}}
	for i := range t.parts {
		t.parts[i].slots = make([]slot, 4)
	}
	return t
}

func (t *table) hash(id readgate.ID) uint64 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(id[:8])^t.seed[0], binary.LittleEndian.Uint64(id[8:])^t.seed[1])
	return high ^ low
}

// home returns the part that id is in, and where in it a search for id begins.
func (t *table) home(id readgate.ID) (*part, uint64) {
	hash := t.hash(id)
	return &t.parts[hash%(1<<partBits)], hash >> partBits
}

func (p *part) at(i uint64) *slot { return &p.slots[i&uint64(len(p.slots)-1)] }

// find returns the slot that id has, or would be given.
func (t *table) find(id readgate.ID) (*part, *slot) {
	for p, i := t.home(id); ; i++ {
		if s := p.at(i); s.after == 0 || s.id == id {
			return p, s
		}
	}
}

func (t *table) get(id readgate.ID) (at readgate.Position, ok bool) {
	if _, s := t.find(id); s.after != 0 {
		return s.after - 1, true
	}
	return 0, false
}

func (t *table) set(id readgate.ID, at readgate.Position) {
	p, s := t.find(id)
	if s.after == 0 {
		t.used++
		p.used++
	}
	if *s = (slot{id, at + 1}); 4*p.used > 3*len(p.slots) {
		t.grow(p)
	}
}

func (t *table) grow(p *part) {
	old := p.slots
	p.slots = make([]slot, 2*len(old))
	for _, s := range old {
		if s.after != 0 {
			_, moved := t.find(s.id)
			*moved = s
		}
	}
}

func (t *table) clear() {
	for i := range t.parts {
		clear(t.parts[i].slots)
		t.parts[i].used = 0
	}
	t.used = 0
}
