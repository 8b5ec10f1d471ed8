package monitor

import (
	"sync"
	"time"

	"readgate/internal/node"
)

// A node that is copying its partitions serves slowly, so its agents are better off on the others while those have cores to spare.
// Once they have none, it takes agents after all. It then keeps them, since every move costs a handshake and a cold session.

// refill is the last result of KeepsAgentsOff.
type refill struct {
	mu               sync.Mutex
	asked            time.Time
	keepsOff, isOver bool
}

// KeepsAgentsOff reports whether the node is refilling, and most of those that take agents can take its share too.
func (m *Monitor) KeepsAgentsOff() bool {
	if !node.Refilling(m.node) {
		return false
	}
	f := &m.refill
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.isOver || time.Since(f.asked) < alikeLasts {
		return f.keepsOff
	}
	able, unable := 0, 0
	for _, r := range m.askForRoutes() {
		switch {
		case r == nil || r.Route == nil || r.Route.Spared:
		case r.Route.Busy || r.Route.Troubled:
			unable++
		default:
			able++
		}
	}
	f.asked, f.keepsOff, f.isOver = time.Now(), able > unable, unable > 0 && able <= unable
	return f.keepsOff
}
