package monitor

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// A session's distinct reads are counted only by its replicas, and only when they are
// asked. To find the sessions that near the limit, the monitor picks reads at random
// and asks about their sessions. On average it picks picksPerLimit of as many reads as
// the limit allows, so eight in the last quarter: a node that drops no pick misses one
// such session in 3,000.
const picksPerLimit = 32

// readers holds the sessions of the reads that were picked, until they are asked about.
type readers struct {
	chance atomic.Uint32 // of picking a read, in units of 2^-32
	slots  [128]readerSlot
}

// Whoever moves a slot from empty to claimed may set its session, and then marks it filled.
type readerSlot struct {
	state   atomic.Uint32
	session string
}

const (
	slotEmpty = iota
	slotClaimed
	slotFilled
)

func (r *readers) setLimit(maxReads int) {
	r.chance.Store(uint32(min(picksPerLimit/float64(maxReads), 1) * math.MaxUint32))
}

// picks reports whether to pick a read that took some time. The nanoseconds of that
// are as good as random, and scrambling them is cheaper than drawing a number.
func (r *readers) picks(took time.Duration) bool {
	const scrambler = 0x9e3779b97f4a7c15
	return uint32(uint64(took)*scrambler>>32) <= r.chance.Load()
}

// add takes no lock and allocates nothing. A pick is dropped if its slot is taken,
// which bounds what the picks can cost.
func (r *readers) add(session string) {
	slot := &r.slots[rand.N(len(r.slots))]
	if slot.state.CompareAndSwap(slotEmpty, slotClaimed) {
		slot.session = session
		slot.state.Store(slotFilled)
	}
}

// take empties the slots. Only one goroutine may call it.
func (r *readers) take() (sessions []string) {
	for i := range r.slots {
		if slot := &r.slots[i]; slot.state.Load() == slotFilled {
			sessions, slot.session = append(sessions, slot.session), ""
			slot.state.Store(slotEmpty)
		}
	}
	slices.Sort(sessions)
	return slices.Compact(sessions)
}
