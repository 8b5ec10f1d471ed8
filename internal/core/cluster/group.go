package cluster

import (
	"cmp"
	"slices"

	"readgate/internal/net/wire"
)

// A GroupID names a group. It is not used again once the group is gone.
type GroupID uint32

// A Group is the nodes that store some bundles of payloads, which the log then only names; see package bundle.
// They are its holders, and are listed and replaced like the replicas of a partition.
type Group struct {
	ID GroupID
	Partition
	// Closed is set once it may take no new bundle. It stays until the log has been cut past its last.
	Closed bool
}

// Fields implements wire.Message.
func (g *Group) Fields(c *wire.Codec) {
	wire.Int(c, &g.ID)
	g.Partition.Fields(c)
	c.Bool(&g.Closed)
}

// RelayOrder returns its whole holders in the order in which gateways try them, where zones do not decide.
func (g *Group) RelayOrder() []NodeID { return rotated(g.Replicas, int(g.ID)) }

// Group returns the group with the given ID, or nil.
func (m *Map) Group(id GroupID) *Group {
	for i := range m.Groups {
		if m.Groups[i].ID == id {
			return &m.Groups[i]
		}
	}
	return nil
}

// GroupQuorum is Quorum for the holders of a group that is open.
func (m *Map) GroupQuorum(id GroupID, incarnations []uint64) bool {
	g := m.Group(id)
	return g != nil && !g.Closed && m.quorum(&g.Partition, incarnations)
}

// GroupsOf returns the groups whose bundles a node keeps or is copying.
func (m *Map) GroupsOf(node NodeID) (groups []GroupID) {
	for i := range m.Groups {
		if m.Groups[i].Holds(node) {
			groups = append(groups, m.Groups[i].ID)
		}
	}
	return groups
}

// OpenGroups returns the groups that take new bundles, oldest first.
func (m *Map) OpenGroups() (open []*Group) {
	for i := range m.Groups {
		if !m.Groups[i].Closed {
			open = append(open, &m.Groups[i])
		}
	}
	return open
}

// A Relay is a holder through which a gateway can submit, and the group that would store its payloads.
type Relay struct {
	Group GroupID
	Node  NodeID
}

// Relays returns every relay, in the order in which a node's gateway should try them, given the nodes that are silent.
// If there is none, the gateway submits to the leader.
//
// The gateways are lined up by zone, and each group serves an equal stretch of that line, through its holder in
// the gateway's zone. So a group has one busy relay, or two where a zone ends, and the leader gets few, full packets.
//
// A group that is a holder short comes after all the others: if it lost one more, the log could
// name a bundle that no running node has. Its gateways spread over the other groups.
func (m *Map) Relays(self NodeID, silent []NodeID) (relays []Relay) {
	open := m.OpenGroups()
	if len(open) == 0 {
		return nil
	}
	gateway := cmp.Or(m.Node(self), &Node{ID: self})
	place := m.placeByZone(gateway)
	own := min(place*len(open)/len(m.Nodes), len(open)-1)
	others := slices.Concat(open[:own], open[own+1:])
	for _, g := range slices.Concat(open[own:own+1], rotated(others, place)) {
		holders := g.RelayOrder()
		near := max(0, slices.IndexFunc(holders, func(id NodeID) bool { return m.Node(id).Zone == gateway.Zone }))
		for _, id := range rotated(holders, near) {
			relays = append(relays, Relay{g.ID, id})
		}
	}
	trouble := func(r Relay) (n int) {
		for _, id := range m.Group(r.Group).Replicas {
			if slices.Contains(silent, id) {
				n++
			}
		}
		if slices.Contains(silent, r.Node) {
			n += m.Settings.Replicas
		}
		return n
	}
	slices.SortStableFunc(relays, func(a, b Relay) int { return cmp.Compare(trouble(a), trouble(b)) })
	return relays
}

// placeByZone counts the nodes that come before one, by zone and then by ID.
func (m *Map) placeByZone(self *Node) (place int) {
	for i := range m.Nodes {
		if n := &m.Nodes[i]; cmp.Or(cmp.Compare(n.Zone, self.Zone), cmp.Compare(n.ID, self.ID)) < 0 {
			place++
		}
	}
	return place
}

// rotated returns a copy of a list that starts some steps into it, and wraps around.
func rotated[T any](list []T, steps int) []T {
	first := steps % max(1, len(list))
	return slices.Concat(list[first:], list[:first])
}
