package rollcall

// Among many nodes, calls to all are most of the packets. They make marks and canvasses late, and if that led to more such calls
// the cluster would never recover. So there a commit asks all only for a doubt, and has a canvass for anything that is merely late.
// See journal/many-nodes-ask.md.

import (
	"time"

	"readgate/internal/core/event"
)

const (
	minLarge = 24
	// These are the factors by which the gaps between calls are longer there. A node then asks 500 questions a second in calls to all.
	// One that is slow, and so is asked by every other, gets 2,000.
	largeAllFactor, largeSingleFactor = 8, 2
)

// IsLarge reports whether the cluster has so many nodes.
func (r *Roll) IsLarge() bool { return r.isLarge(r.nodes()) }

func (r *Roll) isLarge(nodes int) bool { return nodes >= minLarge }

// gapOf returns the time between two calls of a queue.
func gapOf(to event.Server, peers int, isLarge bool) time.Duration {
	switch gap := time.Duration(peers) * callGap; {
	case to == byCanvass, to == everyNode && !isLarge:
		return gap
	case to == everyNode:
		return largeAllFactor * gap
	case isLarge:
		return largeSingleFactor * gap
	}
	return 0
}

// probePeers starts a call to all for which nobody waits, if one is due; see callAllEvery.
func (r *Roll) probePeers() {
	r.mu.Lock()
	isDue := r.calls.next == nil && time.Since(r.calls.last) >= callAllEvery
	if r.mu.Unlock(); isDue {
		r.join(Inquiry{FirstByte: time.Now()}, everyNode, false, nil)
	}
}
