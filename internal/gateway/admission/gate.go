package admission

import (
	"slices"
	"sync/atomic"
)

const (
	// Attempts that have begun may hold overdraft times the room for usual work, but only maxOverdraft times its fixed limit.
	overdraft, maxOverdraft = 4, 2
	// Those are piling up once pileUp times the room is waiting.
	pileUp = 8
	// minPassedOver is the fewest requests that are finished before a newcomer is overdue.
	minPassedOver = 16
	// trickle is the room for newcomers while the replicas lag. It is not 0, since the lag may have nothing to do with them.
	trickle = 64 << 10
)

// A gate keeps newcomers out of the node's queue for usual work, so that the attempts under way are few and quick.
// It shuts when that work fills its room, and opens when no newcomer is left waiting.
//
// A newcomer waits for as long as its deadline allows, even if that is hopeless. Its agent would come back
// a second after a refusal, or sooner, and refusing tens of thousands a second takes a good part of a node.
//
// It also shuts while the replicas lag. Requests that do not need them would stay quick, and put them ever further behind.
//
// Its pool's lock guards it, except for what is atomic.
type gate struct {
	places    *places
	waiting   atomic.Int64 // the cost of the newcomers, returning or not
	bySession map[uint64][]*waiter
	finished  int64 // requests, at least while any waited
	window    window
	lags      func() bool // or nil
	lagging   atomic.Bool // as of the last look
}

func newGate(places *places, cfg *Config) *gate {
	g := &gate{places: places, lags: cfg.Lagging, bySession: map[uint64][]*waiter{}}
	g.window.init(cfg)
	return g
}

func (g *gate) shut() bool { return g.waiting.Load() > 0 }

// lookAtLag shrinks the window when a lag ends, so that the newcomers who have waited do not all begin at once. g may be nil.
func (g *gate) lookAtLag() {
	if g == nil || g.lags == nil || g.lags() == g.lagging.Load() {
		return
	}
	if wasLagging := g.lagging.Swap(!g.lagging.Load()); wasLagging {
		g.window.size.Store(min(g.window.size.Load(), firstWindow))
	}
}

// admits is queue.admits. Attempts that have begun pass the newcomers without taking the lock.
func (g *gate) admits(demand, room, begunRoom int64, pass *Pass) bool {
	waiting := g.waiting.Load()
	switch {
	case waiting == 0 && demand <= room && (demand <= trickle || !g.lagging.Load()), pass.role == resetting:
		return true
	case pass.starts():
		return false
	default:
		return demand-waiting <= begunRoom
	}
}

// overdue reports whether a line's next newcomer is to go before work that has begun, so that a flood
// of commits cannot keep it out. The lines together thus start fewer attempts than end.
func (g *gate) overdue(l *line, lines int) bool {
	return g.finished-l.lastStart >= int64(lines*(minPassedOver+g.places.usualReads()))
}

func (g *gate) join(w *waiter) {
	if w.line.newcomers() == 0 {
		w.line.lastStart = g.finished
	}
	w.line.partOf(w).add(w)
	//sim:probe newcomer waited at the gate
	g.waiting.Add(w.cost)
	g.bySession[w.key] = append(g.bySession[w.key], w)
}

func (g *gate) leave(w *waiter) {
	w.line.partOf(w).remove(w)
	g.waiting.Add(-w.cost)
	if rest := slices.DeleteFunc(g.bySession[w.key], func(v *waiter) bool { return v == w }); len(rest) > 0 {
		g.bySession[w.key] = rest
	} else {
		delete(g.bySession, w.key)
	}
}
