package former

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"readgate"
)

// A table maps IDs to positions, each with a note of type N. The leader spends most of its time waiting for
// such lookups to come from memory, and in one flat array each misses the
// processor's cache once, where Go's map misses it about three times.
//
// It is in parts that grow one at a time. Growing a million slots at once would stop the
// leader for longer than its followers wait, on a machine whose fresh memory is slow.
type table[N any] struct {
	parts [1 << partBits]part[N]
	used  int
	// The seed keeps whoever chooses names from choosing their slots.
	seed [2]uint64
}

const partBits = 6

type part[N any] struct {
	slots []slot[N] // at most half are used: most searches fail, and a fuller table makes those long
	used  int
}

type slot[N any] struct {
	id    readgate.ID
	note  N
	after readgate.Position // one past its position, so that 0 means empty
}

func newTable[N any]() *table[N] {
	t := &table[N]{seed: [2]uint64{rand.Uint64(), rand.Uint64()}}
	for i := range t.parts {
		t.parts[i].slots = make([]slot[N], 4)
	}
	return t
}

func (t *table[N]) hash(id readgate.ID) uint64 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(id[:8])^t.seed[0], binary.LittleEndian.Uint64(id[8:])^t.seed[1])
	return high ^ low
}

// home returns the part that id is in, and where in it a search for id begins.
func (t *table[N]) home(id readgate.ID) (*part[N], uint64) {
	hash := t.hash(id)
	return &t.parts[hash%(1<<partBits)], hash >> partBits
}

func (p *part[N]) at(i uint64) *slot[N] { return &p.slots[i&uint64(len(p.slots)-1)] }

// find returns the slot that id has, or would be given.
func (t *table[N]) find(id readgate.ID) (*part[N], *slot[N]) {
	for p, i := t.home(id); ; i++ {
		if s := p.at(i); s.after == 0 || s.id == id {
			return p, s
		}
	}
}

// get returns the slot that id has, or nil.
func (t *table[N]) get(id readgate.ID) *slot[N] {
	if _, s := t.find(id); s.after != 0 {
		return s
	}
	return nil
}

// set gives id a position, and returns its slot and whether that is new.
func (t *table[N]) set(id readgate.ID, at readgate.Position) (s *slot[N], added bool) {
	p, s := t.find(id)
	if added = s.after == 0; added {
		t.used++
		p.used++
		if 2*p.used > len(p.slots) {
			t.grow(p)
			_, s = t.find(id)
		}
	}
	s.id, s.after = id, at+1
	return s, added
}

func (t *table[N]) grow(p *part[N]) {
	old := p.slots
	p.slots = make([]slot[N], 2*len(old))
	for _, s := range old {
		if s.after != 0 {
			_, moved := t.find(s.id)
			*moved = s
		}
	}
}

func (t *table[N]) clear() {
	for i := range t.parts {
		clear(t.parts[i].slots)
		t.parts[i].used = 0
	}
	t.used = 0
}
