package sequencer

import "readgate"

// A Window remembers when each recently written ID was last written.
//
// It holds two generations, and forgets the older when the newer is full. Its
// invariant: every write after the horizon is in one of them.
type Window struct {
	young, old *table
	limit      int
	horizon    readgate.Position
	oldEnd     readgate.Position // no write in old is later
}

// NewWindow returns a window that knows of no write up to horizon, and holds
// between size and twice size IDs once it is full.
func NewWindow(size int, horizon readgate.Position) *Window {
	return &Window{young: newTable(), old: newTable(), limit: size, horizon: horizon, oldEnd: horizon}
}

// Write records a write. Positions never go down from one call to the next.
func (w *Window) Write(id readgate.ID, at readgate.Position) {
	w.young.set(id, at)
	if w.young.used >= w.limit {
		w.old.clear()
		w.young, w.old = w.old, w.young
		w.horizon, w.oldEnd = w.oldEnd, at
	}
}

// last returns the position of the last write to id, if the window has it.
func (w *Window) last(id readgate.ID) (readgate.Position, bool) {
	at, ok := w.young.get(id)
	if !ok {
		at, ok = w.old.get(id)
	}
	return at, ok
}

// proves reports whether the window shows the check to be true. False means
// that it is false or that the window cannot tell.
func (w *Window) proves(c Check) bool {
	if at, ok := w.last(c.Subject); ok {
		return at <= c.AsOf
	}
	//sim:plant trusting-window true
	return w.horizon <= c.AsOf
}
