package cluster

import "slices"

// As a cluster grows, its nodes stop doing everything. First the members are set apart (see Large),
// then the holders of groups, and at last the nodes that keep partitions.

// MaxKeepers returns how many nodes keep partitions, at most. A gateway asks one replica in
// Settings.Replicas, so it has 32 sources however large the cluster, and its calls go on sharing packets.
func (m *Map) MaxKeepers() int {
	const sources = 32
	return sources * max(3, m.Settings.Replicas)
}

// HoldsApart reports whether a node holds an open group, in a cluster that is so large that it need do nothing else.
// A relay's link is about as full as that of a gateway.
func (m *Map) HoldsApart(id NodeID) bool {
	const nodesPerHolder = 8
	open := m.OpenGroups()
	return slices.ContainsFunc(open, func(g *Group) bool { return g.Holds(id) }) && m.staying() >= nodesPerHolder*m.Settings.Replicas*len(open)
}

// standsIn reports whether a member of a large cluster has partitions, as one does that has taken a lost member's place.
// It keeps its agents too. The others would have to fetch all their sessions, just when the cluster is a node short.
func (m *Map) standsIn(n *Node) bool {
	return n.MemberID != 0 && m.Large() && slices.ContainsFunc(m.Partitions, func(p Partition) bool { return p.Holds(n.ID) })
}

// keepersApart returns the nodes that keep partitions, if each has two gateways or more to serve. That fills its link.
func (m *Map) keepersApart() map[NodeID]bool {
	if m.staying() < 3*m.MaxKeepers() {
		return nil
	}
	keepers := map[NodeID]bool{}
	for _, p := range m.Partitions {
		for _, id := range p.Replicas {
			keepers[id] = true
		}
	}
	return keepers
}

// Spares reports whether agents should be kept off a node, given the leader and the nodes that are silent or slow. That holds for one that
// is drained or set apart, and for the leader of a middling cluster, while most of the other nodes are up.
// A leader whose machine is full slows every request, and from six nodes on the others can take its agents; see journal/scale.md.
// It also holds for a slow node, while half of all nodes are left for agents.
func (m *Map) Spares(id, leader NodeID, silent []NodeID, slow func(NodeID) bool) bool {
	const middlingNodes = 6
	large, middling, keepers := m.Large(), m.staying() >= middlingNodes, m.keepersApart()
	spared := func(n *Node) bool {
		return n.Drained() || n.MemberID != 0 && (large && !m.standsIn(n) || middling && n.ID == leader) || keepers[n.ID] || m.HoldsApart(n.ID)
	}
	asked := m.Node(id)
	if asked == nil || !spared(asked) && !slow(id) {
		return false
	}
	others, up, prompt := 0, 0, 0
	for _, n := range m.Nodes {
		if spared(&n) {
			continue
		}
		others++
		if !slices.Contains(silent, n.ID) {
			if up++; !slow(n.ID) {
				prompt++
			}
		}
	}
	return spared(asked) && 2*up > others || slow(id) && 2*prompt >= len(m.Nodes)
}
