package rollcall

// Among many nodes, calls to all are most of the packets. They make marks and canvasses late, and if that led to more such calls
// the cluster would never recover. So there a commit asks all only for a doubt, and has a canvass for anything that is merely late.
// See journal/many-nodes-ask.md.

import (
	"slices"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
)

const (
	minLarge = 24
	// These are the factors by which the gaps between calls are longer there. A node then asks 500 questions a second in calls to all.
	// One that is slow, and so is asked by every other, gets 2,000.
	largeAllFactor, largeSingleFactor = 8, 2
	// From minDeputized nodes on, marks and canvasses would be most of the leader's packets. Another member takes them, and canvasses are half as frequent.
	minDeputized = 48
)

// IsLarge reports whether the cluster has so many nodes.
func (r *Roll) IsLarge() bool { return r.isLarge(r.nodes()) }

func (r *Roll) isLarge(nodes int) bool { return nodes >= minLarge }

// gapOf returns the time between two calls of a queue.
func gapOf(to event.Server, peers int, isLarge bool) time.Duration {
	switch gap := time.Duration(peers) * callGap; {
	case to == byCanvass:
		return canvassGap(peers)
	case to == everyNode && !isLarge:
		return gap
	case to == everyNode:
		return largeAllFactor * gap
	case isLarge:
		return largeSingleFactor * gap
	}
	return 0
}

func canvassGap(nodes int) time.Duration {
	if nodes >= minDeputized {
		return 2 * time.Duration(nodes) * callGap
	}
	return time.Duration(nodes) * callGap
}

// hubOf returns the address of the node that is to get a roll's marks and motions. Any node's tally is true, so nodes that choose differently lose only time.
func hubOf(r *Roll, leader cluster.Leader) string {
	m := r.directory.Map()
	if m == nil || len(m.Nodes) < minDeputized || r.isBefore(&r.canvassing.shunnedUntil) {
		return leader.Address
	}
	away := r.peersAt(absent)
	for i := len(m.Nodes) - 1; i >= 0; i-- {
		if n := &m.Nodes[i]; n.MemberID != 0 && n.ID != leader.Node && !n.Stopping && !r.directory.Slow(n.ID) && !slices.Contains(away, event.ServerOf(n.ID)) {
			return n.Address
		}
	}
	return leader.Address
}

// probePeers starts a call to all for which nobody waits, if one is due; see callAllEvery.
func (r *Roll) probePeers() {
	r.mu.Lock()
	isDue := r.calls.next == nil && time.Since(r.calls.last) >= callAllEvery
	if r.mu.Unlock(); isDue {
		r.join(Inquiry{FirstByte: time.Now()}, everyNode, false, nil)
	}
}
