package rollcall

// Only the node that served a fetch can take it back, so a commit asks that node. But a fetch can be taken back only for a second or so, and
// most agents think for longer. So a mark also says up to where its node's fetches are final. See journal/final-fetches.md.

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/timing"
)

// An Undoable counts the answers that a node has begun between two marks, for as long as they can be taken back.
type Undoable struct {
	count atomic.Int32
	// The lock of undoables guards these.
	least readgate.Position // of their records
	// The second of those marks was made at closed, and went up to reached.
	closed  time.Time
	reached readgate.Position
}

// End says that one of its answers is final, or follows its NoteTakeBack.
func (u *Undoable) End() { u.count.Add(-1) }

type undoables struct {
	mu     sync.Mutex
	open   *Undoable // or nil
	closed []*Undoable
	aged   readgate.Position // what a mark had reached timing.DroppedWithin ago
}

// BeginUndoable is given the record of a fetch. Call it before the look at whether its answer is overdue. An answer that a mark
// has missed is then recorded again, which changes its session.
func (r *Roll) BeginUndoable(at readgate.Position) *Undoable {
	all := &r.undoables
	all.mu.Lock()
	defer all.mu.Unlock()
	u := all.current()
	u.count.Add(1)
	u.least = min(u.least, at)
	return u
}

func (all *undoables) current() *Undoable {
	if all.open == nil {
		all.open = &Undoable{least: math.MaxInt64}
	}
	return all.open
}

// final takes a mark's position, and returns one up to which no session's fetches can be taken back. Call it before the look at the take-backs.
func (all *undoables) final(now time.Time, reached readgate.Position) readgate.Position {
	all.mu.Lock()
	defer all.mu.Unlock()
	last := all.current()
	last.closed, last.reached, all.open = now, reached, nil
	final := reached
	all.closed = slices.DeleteFunc(append(all.closed, last), func(u *Undoable) bool {
		isAged, isOver := now.Sub(u.closed) >= timing.DroppedWithin, u.count.Load() == 0
		if isAged {
			all.aged = max(all.aged, u.reached)
		}
		//sim:plant undoable-fetch-is-final false
		if !isOver {
			final = min(final, u.least-1)
		}
		return isAged && isOver
	})
	return max(0, min(final, all.aged))
}
