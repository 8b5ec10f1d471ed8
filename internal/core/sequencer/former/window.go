package former

import (
	"readgate"
	"readgate/internal/base/assert"
)

// A window remembers when each recently written ID was last written, and a note about it.
//
// It holds two generations, and forgets the older when the newer is full. Its invariants are:
//
//  1. Every write after the horizon is in one of the two.
//  2. If it has an ID at all, it has that ID's last write.
//  3. The horizon never goes back.
//
// So a claim "unchanged since p" has three answers. If the window has the ID, the position there
// decides. If it does not, and p is no earlier than the horizon, the claim is true. Otherwise the
// window cannot tell, and the claim is sent back for a later p.
//
// A table of every shard's version would need no horizon. But it would have to fit in one
// node's memory, and a new leader could order nothing until it had loaded it. A cache that drops
// the least used ID would not do either: an ID's absence would then prove nothing.
type window[N any] struct {
	young, old *table[N]
	limit      int
	horizon    readgate.Position
	// No write in each generation is later than these.
	youngEnd, oldEnd readgate.Position
}

// A Window remembers when each recently written ID was last written.
type Window = window[struct{}]

// NewWindow returns a window that knows of no write up to horizon, and holds
// between size and twice size IDs once it is full.
func NewWindow(size int, horizon readgate.Position) *Window {
	return newWindow[struct{}](size, horizon)
}

func newWindow[N any](size int, horizon readgate.Position) *window[N] {
	return &window[N]{young: newTable[N](), old: newTable[N](), limit: size, horizon: horizon, youngEnd: horizon, oldEnd: horizon}
}

// Write records a write. Positions never go down from one call to the next.
func (w *window[N]) Write(id readgate.ID, at readgate.Position) { w.write(id, at) }

func (w *window[N]) write(id readgate.ID, at readgate.Position) (s *slot[N], added bool) {
	assert.That(at >= w.youngEnd, "a window is given its writes in the order of their positions")
	if w.young.used >= w.limit {
		w.old.clear()
		w.young, w.old = w.old, w.young
		w.horizon, w.oldEnd = w.oldEnd, w.youngEnd
	}
	w.youngEnd = at
	return w.young.set(id, at)
}

// annotate is Write, and returns id's note, which is valid until the next write.
// If the window did not have id, the note is blank and known is false.
func (w *window[N]) annotate(id readgate.ID, at readgate.Position) (note *N, known bool) {
	s, added := w.write(id, at)
	if !added {
		return &s.note, true
	}
	earlier := w.old.get(id)
	if earlier != nil {
		s.note = earlier.note
	}
	return &s.note, earlier != nil
}

// get returns id's latest slot, or nil.
func (w *window[N]) get(id readgate.ID) *slot[N] {
	if s := w.young.get(id); s != nil {
		return s
	}
	return w.old.get(id)
}

// last returns the position of the last write to id, if the window has it.
func (w *window[N]) last(id readgate.ID) (readgate.Position, bool) {
	if s := w.get(id); s != nil {
		return s.after - 1, true
	}
	return 0, false
}

// proves reports whether the window shows the check to be true. False means
// that it is false or that the window cannot tell.
func (w *window[N]) proves(c Check) bool {
	if at, ok := w.last(c.Subject); ok {
		return at <= c.AsOf
	}
	return w.horizon <= c.AsOf
}
