package replica

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"readgate"
	"readgate/internal/base/prefetch"
)

// An index maps IDs to values. Its zero value is empty.
//
// Nearly every lookup finds its memory cold. Go's map then waits for memory four or five times
// in a row, and this waits twice: for a slot, and for the item. Values can also be changed in place.
type index[V any] struct {
	items []item[V] // in no order, and without gaps
	// A slot has one past the number of an item, under the top bits of the item's hash. At most half are used.
	slots []uint64
}

type item[V any] struct {
	id    readgate.ID
	value V
}

// indexSeed keeps whoever chooses names from choosing their slots.
var indexSeed = [2]uint64{rand.Uint64(), rand.Uint64()}

func hashOf(id readgate.ID) uint64 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(id[:8])^indexSeed[0], binary.LittleEndian.Uint64(id[8:])^indexSeed[1])
	return (high ^ low) >> 32
}

// find returns the number of the slot that id has, or would be given.
func (x *index[V]) find(id readgate.ID) uint64 {
	hash, mask := hashOf(id), uint64(len(x.slots)-1)
	for i := hash & mask; ; i = (i + 1) & mask {
		if slot := x.slots[i]; slot == 0 || slot>>32 == hash && x.items[uint32(slot)-1].id == id {
			return i
		}
	}
}

// home returns the slot at which a search for id begins, or nil.
func (x *index[V]) home(id readgate.ID) *uint64 {
	if len(x.slots) == 0 {
		return nil
	}
	return &x.slots[hashOf(id)&uint64(len(x.slots)-1)]
}

// expectSlot prefetches what a search for id needs first.
func (x *index[V]) expectSlot(id readgate.ID) { prefetch.Object(x.home(id)) }

// expectItem prefetches what it most likely needs next.
func (x *index[V]) expectItem(id readgate.ID) {
	if slot := x.home(id); slot != nil && *slot != 0 {
		prefetch.Object(&x.items[uint32(*slot)-1])
	}
}

// get returns the value of an ID, or nil. The pointer is good until the next put or keep.
func (x *index[V]) get(id readgate.ID) *V {
	if len(x.items) == 0 {
		return nil
	}
	if slot := x.slots[x.find(id)]; slot != 0 {
		return &x.items[uint32(slot)-1].value
	}
	return nil
}

// put is get, but adds a zero value if there is none.
func (x *index[V]) put(id readgate.ID) *V {
	if value := x.get(id); value != nil {
		return value
	}
	x.items = append(x.items, item[V]{id: id})
	if 2*len(x.items) > len(x.slots) {
		x.rebuild()
	} else {
		x.place(len(x.items) - 1)
	}
	return &x.items[len(x.items)-1].value
}

func (x *index[V]) place(number int) {
	id := x.items[number].id
	x.slots[x.find(id)] = hashOf(id)<<32 | uint64(number+1)
}

func (x *index[V]) rebuild() {
	x.slots = make([]uint64, 2<<bits.Len(uint(len(x.items))))
	for number := range x.items {
		x.place(number)
	}
}

// keep drops the items for which wanted returns false. It may change their values.
func (x *index[V]) keep(wanted func(readgate.ID, *V) bool) {
	kept := 0
	for i := range x.items {
		if it := &x.items[i]; wanted(it.id, &it.value) {
			x.items[kept] = *it
			kept++
		}
	}
	if kept == len(x.items) {
		return
	}
	clear(x.items[kept:])
	if x.items = x.items[:kept]; 4*kept < cap(x.items) {
		x.items = append([]item[V](nil), x.items...)
	}
	x.rebuild()
}
