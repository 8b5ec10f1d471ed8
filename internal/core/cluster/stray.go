package cluster

import (
	"slices"
	"time"
)

// StrayFor bounds the doubt about a stray, which is a node that has been removed without hearing of it.
// It may still take requests, but may as well be dead.
const StrayFor = 10 * time.Minute

// LeavesStray reports whether m lacks a node of an earlier map that had not heard of its removal.
func (m *Map) LeavesStray(earlier *Map) bool {
	return slices.ContainsFunc(earlier.Nodes, func(n Node) bool { return m.Node(n.ID) == nil && (!n.Leaving || n.WrittenOff != 0) })
}
