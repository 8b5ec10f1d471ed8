// Package schedule decides when, and on which goroutine, a server's requests run. It knows nothing
// of what they ask. Each part lets many requests share what would otherwise cost each of them:
// the Ticker a wake-up, the Clock a timer, Workers a grown stack, and a Lobby a batch.
package schedule

import (
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/base/timing"
)

// A request waits for one timer, the tick, and only where it enters: in the kernel, until the
// poller next looks. A wake-up, a message to the leader and a round of Raft cost the same for
// one request as for a hundred, so a longer tick saves CPU. It also delays every agent by a
// tick for each request that it makes.
//
// So the tick is the longest that costs the average agent no more than tickShare of its time.
// Agents that make 16 requests a second get timing.MaxTick. Agents that do nothing but wait for
// answers get none, since waiting would gather no more of them. And CPU is worth no wait while
// the host has much of it to spare, so the tick is then shorter, unless rounds take so long
// that no agent would notice; see journal/ticks.md.
const (
	tickShare = 0.12
	// Ticks come in steps, so that nodes with about the same load keep the same beat.
	tickStep = 250 * time.Microsecond
	// A tick that gathers fewer requests is not worth a timer.
	minGathered = 3
	// A node that fills a batch within fullTick gains little by waiting longer, and its answers then come in larger bursts.
	fullTick, fullGathered = 2 * time.Millisecond, 64
	// A tick that is this many times shorter than a round is not shortened further.
	ticksPerRound = 3
	// tickWindow spans an agent's cycle of reading and thinking.
	tickWindow = time.Second
)

// A Ticker sets the tick from the load of the last window.
type Ticker struct {
	// Agree is told each new tick, and returns the one to keep.
	Agree func(time.Duration) time.Duration
	// Idle returns the share of the node's cores that nothing has used lately, and Spare how many of those cores are left to this node.
	Idle, Spare func() float64

	window          atomic.Uint32 // counts them
	requests, conns atomic.Int64  // in this window
	rounds, waited  atomic.Int64  // likewise, and how long those took in all
	long            atomic.Bool

	mu    sync.Mutex // each listener has a poller of its own, which reviews once for each poll
	began time.Time
	tick  time.Duration
}

// A Window is a connection's memory of when it was last counted.
type Window uint32

// CountRequests notes that some requests have come.
func (t *Ticker) CountRequests(n int) { t.requests.Add(int64(n)) }

// CountRound notes how long a batch has waited for the leader's answer.
func (t *Ticker) CountRound(took time.Duration) {
	t.rounds.Add(1)
	t.waited.Add(int64(took))
}

// CountConn notes a connection that has a request, once in each window.
func (t *Ticker) CountConn(last *Window) {
	if window := Window(t.window.Load() + 1); *last != window {
		*last = window
		t.conns.Add(1)
	}
}

// Tick returns how long requests may wait to be read together.
func (t *Ticker) Tick() time.Duration {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	elapsed := now.Sub(t.began)
	if elapsed < tickWindow {
		return t.tick
	}
	t.window.Add(1)
	round := time.Duration(t.waited.Swap(0) / max(1, t.rounds.Swap(0)))
	tick := min(tickFor(t.requests.Swap(0), t.conns.Swap(0), elapsed), longestTick(t.Idle(), t.Spare(), round))
	t.began, t.tick = now, t.Agree(tick)
	t.long.Store(t.tick > fullTick)
	return t.tick
}

// Last returns what Tick last did.
func (t *Ticker) Last() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.tick
}

// Long reports whether the tick is so long that no request should be made to wait for the next.
func (t *Ticker) Long() bool { return t.long.Load() }

// longestTick has few steps, so that nodes which are about as busy keep the same beat.
// One of 1 ms costs a node up to half a core, which three nodes on a busy host can afford, and twelve cannot.
func longestTick(idle, spare float64, round time.Duration) time.Duration {
	switch unnoticed := round / ticksPerRound; {
	case (idle > 0.6 || spare > 1.6) && unnoticed < 2*time.Millisecond:
		return time.Millisecond
	case (idle > 0.5 || spare > 1.3) && unnoticed < timing.MaxTick:
		return 2 * time.Millisecond
	}
	return timing.MaxTick
}

func tickFor(requests, conns int64, elapsed time.Duration) time.Duration {
	between := float64(elapsed) / float64(max(1, requests)) // two requests to the node
	tick := min(timing.MaxTick, time.Duration(tickShare*between*float64(conns))).Round(tickStep)
	if float64(tick) < minGathered*between {
		return 0
	}
	if float64(fullTick) >= fullGathered*between {
		return min(tick, fullTick)
	}
	return tick
}
