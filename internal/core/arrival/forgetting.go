package arrival

import (
	"math"
	"sync/atomic"
	"time"

	"readgate"
)

// forgetting is what a table knows of the copies and notices that it has had no room to keep. A missing entry
// would pass for a new commit. So up to then the node counts as no witness, like one that has restarted.
type forgetting struct {
	ever, stopping atomic.Bool
	// The rest need the table's lock. The latest loss is first unseen, then unplaced, and then placed at through.
	unseen, unplaced bool
	seen             time.Time
	through          readgate.Position
}

func (f *forgetting) note() {
	f.ever.Store(true)
	f.unseen = true
}

// Forget is for a copy that the node has no room to keep elsewhere.
func (t *Table) Forget() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.forgetting.note()
}

// BeginStop says that the node is about to turn connections away. It will never know what those would have brought.
func (t *Table) BeginStop() { t.forgetting.stopping.Store(true) }

// IsStopping reports whether BeginStop has been called.
func (t *Table) IsStopping() bool { return t.forgetting.stopping.Load() }

// HasForgotten reports whether the table has ever dropped a copy or a notice for want of room. It takes no lock.
func (t *Table) HasForgotten() bool { return t.forgetting.ever.Load() }

// KnowsSince returns a position from which the table has dropped none. after is to return a position
// that the order had not reached by some time, and false if it cannot tell yet.
func (t *Table) KnowsSince(now time.Time, after func(time.Time) (readgate.Position, bool)) readgate.Position {
	if !t.HasForgotten() {
		return 0
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	f := &t.forgetting
	if f.unseen {
		f.unseen, f.unplaced, f.seen = false, true, now
	}
	if f.unplaced {
		at, known := after(f.seen)
		if !known {
			return math.MaxInt64
		}
		f.unplaced, f.through = false, at
	}
	return f.through
}

func (t *Table) putNamed(key readgate.ID, entry firstCopy) {
	t.named.PutSparing(key, entry, func(old firstCopy) bool {
		t.forgetting.note()
		t.dropUndecided(old.session, old.key)
		return false
	})
	t.Flagger.list(Tag{ID: key})
}

func (t *Table) putClue(c Tag, span Span) {
	t.clues.PutSparing(c, span, func(old Span) bool {
		if !expired(old, span) {
			t.forgetting.note()
		}
		return false
	})
	t.Flagger.list(c)
}

func (t *Table) putHeard(h *hearsay, s slot, d heardDoubt, now time.Duration) {
	h.doubts.PutSparing(s, d, func(old heardDoubt) bool {
		t.forgetHeard(&old, now)
		return false
	})
}

// forgetHeard leaves the node a witness if the doubt is another's copy. That one still has it, or is no witness itself.
func (t *Table) forgetHeard(d *heardDoubt, now time.Duration) {
	switch {
	case now >= d.until, d.Logged:
	case d.Call == 0:
		t.forgetting.ever.Store(true)
	default:
		t.forgetting.note()
	}
}
