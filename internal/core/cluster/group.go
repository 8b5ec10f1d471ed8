package cluster

import "readgate/internal/net/wire"

// A GroupID names a group. It is not used again once the group is gone.
type GroupID uint32

// A Group is the nodes that store some bundles of payloads, which the log then only names; see package bundle.
// They are listed, and replaced, like the replicas of a partition. Nothing makes a group yet.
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

// GroupQuorum is Quorum for the holders of a group that is open.
func (m *Map) GroupQuorum(id GroupID, incarnations []uint64) bool {
	for i := range m.Groups {
		if g := &m.Groups[i]; g.ID == id {
			return !g.Closed && m.quorum(&g.Partition, incarnations)
		}
	}
	return false
}
