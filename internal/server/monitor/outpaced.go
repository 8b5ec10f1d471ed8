package monitor

import (
	"slices"
	"sync"
	"time"
)

// A host that is short of cores may run without a stop, and so never be found slow. If its share of the agents is more
// than it can serve, they queue for seconds and are refused, while the other nodes have room. Overload alone is no cause to
// send them away: the first node to fill up serves as much as any, and the cluster needs it. So it must also serve clearly less.

const (
	// A node is swamped if its reads have taken swampedWait on average, and some requests have been refused, in the last swampedSeconds.
	swampedSeconds, swampedWait = 3, 250 * time.Millisecond
	// The agents of an outpaced node are spread over at least minCalm others.
	minCalm = 5
	// outpacedFor is how long it is left without agents. Nothing but their return shows whether it has recovered.
	outpacedFor = time.Minute
)

// A pace is what a node has served in the last swampedSeconds.
type pace struct {
	Served  int64 `json:"served"`
	Swamped bool  `json:"swamped"`
}

// pace returns nil before version 10.
func (m *Monitor) pace() *pace {
	if m.node.Gateway().Directory.Version() < 10 {
		return nil
	}
	seconds, _ := m.timeline.latest(swampedSeconds)
	var all sample
	for i := range seconds {
		all.add(1, &seconds[i])
	}
	waitsLong := all.ReadMicros > all.ReadWaits.Count()*swampedWait.Microseconds()
	return &pace{Served: all.Answered - all.Failed, Swamped: waitsLong && all.Failed > 0}
}

// isOutpacedBy reports whether three quarters of some nodes are calm, and half of those serve a third more.
func (p *pace) isOutpacedBy(others []pace) bool {
	var calm []int64
	for _, other := range others {
		if !other.Swamped {
			calm = append(calm, other.Served)
		}
	}
	slices.Sort(calm)
	return len(calm) >= minCalm && 4*len(calm) >= 3*len(others) && 3*calm[len(calm)/2] > 4*p.Served
}

// outpacing is what Outpaced has last found.
type outpacing struct {
	mu           sync.Mutex
	asked, found time.Time
}

// Outpaced reports whether the node has lately been swamped while most others served more with ease. Only one that is swamped asks them.
func (m *Monitor) Outpaced() bool {
	o := &m.outpacing
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(o.found) < outpacedFor {
		return true
	}
	own := m.pace()
	if own == nil || !own.Swamped || time.Since(o.asked) < alikeLasts {
		return false
	}
	var others []pace
	for _, r := range m.askForRoutes() {
		if r != nil && r.Route != nil && r.Route.Pace != nil && !r.Route.Spared {
			others = append(others, *r.Route.Pace)
		}
	}
	if o.asked = time.Now(); !own.isOutpacedBy(others) {
		return false
	}
	o.found = o.asked
	return true
}
