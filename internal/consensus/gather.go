package consensus

import (
	"maps"
	"time"
)

// A round of Raft costs three syncs and a dozen wake-ups, however little it carries. Busy gateways
// each send one submission in a tick, so the leader waits for those whose turn is about to come,
// and orders them all in one round. That soon costs no time: gateways that get their verdicts
// together begin their next tick together. A gateway that is not ticking is never held up by
// one that is, and nobody waits for it.
const (
	// maxGathering bounds the wait for a gateway that is late, or has nothing to send after all.
	maxGathering = 2500 * time.Microsecond
	// tickingFor is how long after its last tick a gateway is expected again.
	tickingFor = 20 * time.Millisecond
)

// A gathering is the leader's wait for the submissions of one round.
type gathering struct {
	ticked  map[uint64]time.Time // when each ticking client last submitted
	began   time.Time            // when the first of the waiting submissions came, or zero
	present int                  // the clients that have submitted since then
	hurried bool                 // one of them is not ticking
}

// add notes a submission that now waits.
func (g *gathering) add(s *submission, now time.Time) {
	if g.began.IsZero() {
		g.began = now
		maps.DeleteFunc(g.ticked, func(_ uint64, at time.Time) bool { return now.Sub(at) > tickingFor })
	}
	if !s.ticking {
		g.hurried = true
		return
	}
	if g.ticked[s.client].Before(g.began) {
		g.present++
	}
	g.ticked[s.client] = now
}

// left returns how much longer the waiting submissions should wait for others.
func (g *gathering) left(now time.Time) time.Duration {
	if g.hurried || g.present >= len(g.ticked) {
		return 0
	}
	return maxGathering - now.Sub(g.began)
}

// end is called when the waiting submissions are ordered.
func (g *gathering) end() { *g = gathering{ticked: g.ticked} }
