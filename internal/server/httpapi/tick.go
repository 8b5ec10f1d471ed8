package httpapi

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/net/socket"
)

// A request waits for one timer, the tick, and only where it enters: in the kernel, until the
// poller next looks. A wake-up, a message to the leader and a round of Raft cost the same for
// one request as for a hundred, so a longer tick saves CPU. It also delays every agent by a
// tick for each request that it makes.
//
// So the tick is the longest that costs the average agent no more than tickShare of its time.
// Agents that make 16 requests a second get maxTick. Agents that do nothing but wait for
// answers get none, since waiting would gather no more of them.
//
// A tick also lasts until the last one's requests have been answered, up to longestTick. An agent
// that reads one shard after another then catches every tick, where with a fixed one it would just
// miss every second. Batches grow by themselves when the node is busy. And since all nodes get
// their verdicts at once, they fall into step, and one round of Raft serves them all.
const (
	maxTick     = 3500 * time.Microsecond
	longestTick = 6 * time.Millisecond
	tickShare   = 0.12
	// A tick that is shorter, or gathers fewer requests, is not worth a timer.
	minTick, minGathered = 200 * time.Microsecond, 3
	// tickWindow spans an agent's cycle of reading and thinking.
	tickWindow = time.Second
)

// A ticker sets the tick from the load of the last window.
type ticker struct {
	window          atomic.Uint32 // counts them
	requests, conns atomic.Int64  // in this window
	unanswered      atomic.Int64  // batches

	mu        sync.Mutex
	listeners []socket.Listener // each has a poller of its own
	began     time.Time
	tick      time.Duration
}

func (t *ticker) add(ln net.Listener) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if paced, ok := ln.(socket.Listener); ok {
		t.listeners = append(t.listeners, paced)
	}
}

// answered notes that a batch has nothing left for the next tick to wait for.
func (t *ticker) answered() {
	if t.unanswered.Add(-1) > 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, ln := range t.listeners {
		ln.Served()
	}
}

// count notes a connection, which remembers the last window in which it had a request.
func (t *ticker) count(c *conn) {
	if window := t.window.Load() + 1; c.window != window {
		c.window = window
		t.conns.Add(1)
	}
}

// pause returns how long requests may wait to be read together.
func (s *Server) pause() (least, most time.Duration) {
	t := &s.ticker
	t.mu.Lock()
	defer t.mu.Unlock()
	if elapsed := time.Since(t.began); elapsed >= tickWindow {
		t.window.Add(1)
		wanted := tickFor(t.requests.Swap(0), t.conns.Swap(0), elapsed)
		t.began, t.tick = time.Now(), s.cfg.Gateway.SetTick(wanted) // the leader may have asked for a longer one
	}
	return t.tick, max(t.tick, longestTick)
}

func tickFor(requests, conns int64, elapsed time.Duration) time.Duration {
	between := float64(elapsed) / float64(max(1, requests)) // two requests to the node
	tick := min(maxTick, time.Duration(tickShare*between*float64(conns)))
	if tick < minTick || float64(tick) < minGathered*between {
		return 0
	}
	return tick
}
