// Package gather decides how long a leader or a relay waits for more submissions.
//
// A round of Raft, or a bundle, costs three syncs and a dozen wake-ups, however little it carries. Busy gateways
// each send one submission in a tick, so their receiver waits for those whose turn is about to come,
// and takes them all in one round. That costs little time where their clocks agree, since they
// then tick together. A gateway that is not ticking is never held up by one that is, and nobody
// waits for it.
//
// A gateway that has just missed a round does not wait for the others' next tick. If it did, it would miss
// that tick's round too, and so on for ever; see journal/round.md.
package gather

import (
	"maps"
	"time"

	"readgate/internal/base/timing"
)

// A Wait is for the submissions of one round. The zero value is ready.
type Wait struct {
	ticked    map[uint64]time.Time // when each ticking client last submitted
	began     time.Time            // when the first of the waiting submissions came, or zero
	dueBefore time.Time            // a client is awaited if it last submitted before then
	awaited   int
	hurried   bool // a waiting submission is from a client that is not ticking
}

// Add notes that a client's submission now waits.
func (g *Wait) Add(client uint64, ticking bool, now time.Time) {
	if g.ticked == nil {
		g.ticked = map[uint64]time.Time{}
	}
	if g.began.IsZero() {
		g.began = now
		maps.DeleteFunc(g.ticked, func(_ uint64, at time.Time) bool { return now.Sub(at) > timing.TickingFor })
		g.dueBefore = now
		if last, ok := g.ticked[client]; ok {
			g.dueBefore = now.Add(-now.Sub(last) / 2)
		}
		for _, at := range g.ticked {
			if at.Before(g.dueBefore) {
				g.awaited++
			}
		}
	}
	if !ticking {
		g.hurried = true
		return
	}
	if last, ok := g.ticked[client]; ok && last.Before(g.dueBefore) {
		g.awaited--
	}
	g.ticked[client] = now
}

// Left returns how much longer the waiting submissions should wait for others.
func (g *Wait) Left(now time.Time) time.Duration {
	if g.hurried || g.awaited == 0 {
		return 0
	}
	return timing.MaxGathering - now.Sub(g.began)
}

// End is called when the waiting submissions are taken.
func (g *Wait) End() { *g = Wait{ticked: g.ticked} }
