package consensus

import (
	"maps"
	"time"

	"readgate/internal/base/timing"
)

// A round of Raft costs three syncs and a dozen wake-ups, however little it carries. Busy gateways
// each send one submission in a tick, so the leader waits for those whose turn is about to come,
// and orders them all in one round. That costs little time where their clocks agree, since they
// then tick together. A gateway that is not ticking is never held up by one that is, and nobody
// waits for it.

// A gathering is the leader's wait for the submissions of one round.
type gathering struct {
	ticked  map[uint64]time.Time // when each ticking client last submitted
	began   time.Time            // when the first of the waiting submissions came, or zero
	present int                  // the clients that have submitted since then
	hurried bool                 // one of them is not ticking
}

// add notes that a client's submission now waits.
func (g *gathering) add(client uint64, ticking bool, now time.Time) {
	if g.began.IsZero() {
		g.began = now
		maps.DeleteFunc(g.ticked, func(_ uint64, at time.Time) bool { return now.Sub(at) > timing.TickingFor })
	}
	if !ticking {
		g.hurried = true
		return
	}
	if g.ticked[client].Before(g.began) {
		g.present++
	}
	g.ticked[client] = now
}

// left returns how much longer the waiting submissions should wait for others.
func (g *gathering) left(now time.Time) time.Duration {
	if g.hurried || g.present >= len(g.ticked) {
		return 0
	}
	return timing.MaxGathering - now.Sub(g.began)
}

// end is called when the waiting submissions are ordered.
func (g *gathering) end() { *g = gathering{ticked: g.ticked} }
