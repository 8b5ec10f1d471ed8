package httpapi

import (
	"sync"
	"sync/atomic"
	"time"
)

// A request waits for one timer, the tick, and only where it enters: in the kernel, until the
// poller next looks. A wake-up, a message to the leader and a round of Raft cost the same for
// one request as for a hundred, so a longer tick saves CPU. It also delays every agent by a
// tick for each request that it makes.
//
// So the tick is the longest that costs the average agent no more than tickShare of its time.
// Agents that make 16 requests a second get maxTick. Agents that do nothing but wait for
// answers get none, since waiting would gather no more of them.
const (
	maxTick   = 3500 * time.Microsecond
	tickShare = 0.12
	// A tick that is shorter, or gathers fewer requests, is not worth a timer.
	minTick, minGathered = 200 * time.Microsecond, 3
	// tickWindow spans an agent's cycle of reading and thinking.
	tickWindow = time.Second
)

// A ticker sets the tick from the load of the last window.
type ticker struct {
	window          atomic.Uint32 // counts them
	requests, conns atomic.Int64  // in this window

	mu    sync.Mutex // each listener has a poller of its own, which reviews once for each poll
	began time.Time
	tick  time.Duration
}

// count notes a connection, which remembers the last window in which it had a request.
func (t *ticker) count(c *conn) {
	if window := t.window.Load() + 1; c.window != window {
		c.window = window
		t.conns.Add(1)
	}
}

// review returns the tick, and whether it is new.
func (t *ticker) review(now time.Time) (tick time.Duration, changed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	elapsed := now.Sub(t.began)
	if elapsed < tickWindow {
		return t.tick, false
	}
	t.window.Add(1)
	t.began, t.tick = now, tickFor(t.requests.Swap(0), t.conns.Swap(0), elapsed)
	return t.tick, true
}

func tickFor(requests, conns int64, elapsed time.Duration) time.Duration {
	between := float64(elapsed) / float64(max(1, requests)) // two requests to the node
	tick := min(maxTick, time.Duration(tickShare*between*float64(conns)))
	if tick < minTick || float64(tick) < minGathered*between {
		return 0
	}
	return tick
}
