package cluster

import (
	"slices"
	"time"
)

// StrayFor bounds the doubt about a stray, which is a process that has lost its place in the map and may not have heard of that.
// It may still take requests, but may as well be dead.
const StrayFor = 10 * time.Minute

// LeavesStray reports whether m has removed a node of an earlier map, or given its number to another host.
// One that has heard that it is to leave serves until it hears that it has left.
func (m *Map) LeavesStray(earlier *Map) bool {
	return slices.ContainsFunc(earlier.Nodes, func(n Node) bool {
		now := m.Node(n.ID)
		return now == nil || n.isSupplantedBy(now)
	})
}

// isSupplantedBy reports whether a later entry of the node is another process's, beside which this one may go on running.
func (n *Node) isSupplantedBy(later *Node) bool {
	mayRun := n.Incarnation != 0 && !n.Stopping // a first map lists nodes that have yet to start
	return mayRun && later.Incarnation != n.Incarnation && (n.Host != 0 && later.Host != n.Host || later.Address != n.Address)
}
