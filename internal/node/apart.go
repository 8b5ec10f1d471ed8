package node

// Apart reports whether the cluster is large, and the node is no member of its sequencer.
func (n *Node) Apart() bool {
	m := n.directory.Map()
	if m == nil || !m.Large() {
		return false
	}
	self := m.Node(n.self.ID)
	return self != nil && self.MemberID == 0
}
