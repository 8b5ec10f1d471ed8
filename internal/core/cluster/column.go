package cluster

import (
	"cmp"
	"slices"
)

// A node that asks few others for what it lacks can put many questions in each packet. So the
// nodes are divided by their IDs into as many columns as a partition has replicas. Placement
// gives each partition a replica in each column as far as balance and zones allow, and then a
// column holds everything. A node asks its own column, which spreads the asking evenly too.
//
// Choosing sources well is not enough by itself: in a cluster that has grown without regard to
// columns, even the fewest nodes that hold everything are about half of all.

// SameColumn reports whether two nodes are in one column.
func (m *Map) SameColumn(a, b NodeID) bool { return m.Column(a) == m.Column(b) }

// Column returns a node's column.
func (m *Map) Column(id NodeID) int { return int(id) % m.columns() }

func (m *Map) columns() int { return max(1, m.Settings.Replicas) }

// NearestFirst returns some nodes in the order in which another should ask them: those in its
// zone first, and then those in its column. Nodes of one column settle a tie in different ways.
func (m *Map) NearestFirst(self *Node, nodes []NodeID) []NodeID {
	distance := func(id NodeID) (d int) {
		if m.Node(id).Zone != self.Zone {
			d += 2
		}
		if !m.SameColumn(id, self.ID) {
			d++
		}
		return d
	}
	sorted := rotated(slices.Sorted(slices.Values(nodes)), int(self.ID)/m.columns())
	slices.SortStableFunc(sorted, func(a, b NodeID) int { return cmp.Compare(distance(a), distance(b)) })
	return sorted
}
