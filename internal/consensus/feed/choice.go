package feed

import (
	"slices"
	"time"

	"readgate/internal/core/cluster"
)

// feedPenalty is how long a source that has failed is passed over.
const feedPenalty = 2 * time.Second

func (s *stream) passOver(source string) { s.failed, s.failedAt = source, time.Now() }

// sources returns the addresses to ask, best first.
func (s *stream) sources() (addresses []string) {
	nodes := s.local.Holders(s.group)
	if s.group == 0 {
		nodes = s.local.members()
	}
	slow := func(n *cluster.Node) bool { return n.ID != s.local.Self.ID && s.local.Directory.Slow(n.ID) }
	for _, n := range putLast(nodes, slow) {
		addresses = append(addresses, n.Address)
	}
	return putLast(addresses, func(address string) bool { return address == s.failed && time.Since(s.failedAt) < feedPenalty })
}

// members returns the other members that are not known to be down.
// Nodes share out the followers and spare the leader, which has the most to do.
func (p *Source) members() []*cluster.Node {
	m := p.Directory.Map()
	var ids []cluster.NodeID
	for _, n := range m.AllNodes() {
		if n.MemberID != 0 && n.ID != p.Self.ID && !slices.Contains(p.Silent(), n.ID) {
			ids = append(ids, n.ID)
		}
	}
	leader, _ := p.Directory.Leader()
	return putLast(p.nearestFirst(m, ids), func(n *cluster.Node) bool { return n.ID == leader.Node })
}

// Holders returns a group's holders in the order in which to ask them. Even a silent one is listed, since it may have the only copy within reach.
// The relay is the last of its zone, since it already sends each bundle to all the others.
func (p *Source) Holders(group cluster.GroupID) []*cluster.Node {
	m := p.Directory.Map()
	if m == nil || m.Group(group) == nil {
		return nil
	}
	g := m.Group(group)
	relays := g.RelayOrder()
	nodes := putLast(p.nearestFirst(m, g.Holders()), func(n *cluster.Node) bool { return slices.Index(relays, n.ID) == 0 })
	nodes = putLast(nodes, func(n *cluster.Node) bool { return n.Zone != p.Self.Zone })
	nodes = putLast(nodes, func(n *cluster.Node) bool { return n.ID != p.Self.ID })
	nodes = putLast(nodes, func(n *cluster.Node) bool { return n.ID == g.Incoming })
	return putLast(nodes, func(n *cluster.Node) bool { return n.ID != p.Self.ID && slices.Contains(p.Silent(), n.ID) })
}

func (p *Source) nearestFirst(m *cluster.Map, ids []cluster.NodeID) (nodes []*cluster.Node) {
	if len(ids) == 0 {
		return nil
	}
	for _, id := range m.NearestFirst(&p.Self, ids) {
		nodes = append(nodes, m.Node(id))
	}
	return nodes
}

// putLast moves some of a list to its end, and otherwise keeps its order.
func putLast[T any](list []T, worse func(T) bool) []T {
	var first, last []T
	for _, v := range list {
		if worse(v) {
			last = append(last, v)
		} else {
			first = append(first, v)
		}
	}
	return append(first, last...)
}
