package placement

import (
	"slices"

	"readgate/internal/core/cluster"
)

// A copy has its current versions long before its old ones. A partition that has lost a replica does not wait for those:
// the newcomer takes the lost one's place, and the map lists it as filling until it is whole. So is a replica that has lost its copy.
//
// A node does without an old version once its sources deny having it, and the absent replicas may then be replaced.
// A denial from one that is filling does not count for that. So the last holder of an old version keeps its place.

// fillingVersion is the first whose maps have cluster.Node.Filling and Custody.
const fillingVersion = 8

// endsEarly reports whether the move of partition i may end though its newcomer lacks old versions. That is only in place of a node
// that is gone, beside a replica that has them all, and for one replica at a time. So most replicas still have them.
func (p *plan) endsEarly(i int, to *member) bool {
	part := &p.Partitions[i]
	if p.Version < fillingVersion || !to.current.Has(i) || !p.replacesGone(part) {
		return false
	}
	rest := filter(p.membersOf(part.Replicas), func(m *member) bool { return m.ID != part.Outgoing })
	return slices.ContainsFunc(rest, func(m *member) bool { return m.whole.Has(i) }) &&
		!slices.ContainsFunc(rest, func(m *member) bool { return m.fills(i) })
}

func (p *plan) replacesGone(part *cluster.Partition) bool {
	return part.Outgoing != cluster.NoNode && p.member(part.Outgoing).gone
}

// redirect has a move that waits only for old versions replace a node that has gone since it began. The newcomer must vouch anew.
func (p *plan) redirect(i int) {
	part := &p.Partitions[i]
	gone := slices.IndexFunc(part.Replicas, func(id cluster.NodeID) bool { return p.member(id).gone })
	if gone >= 0 && part.Outgoing != cluster.NoNode && !p.replacesGone(part) && p.member(part.Incoming).current.Has(i) {
		part.Outgoing, part.Since, p.changed = part.Replicas[gone], p.Epoch, true
	}
}

// fills reports whether a replica of partition i has yet to fetch its old versions.
func (m *member) fills(i int) bool {
	return !m.whole.Has(i) && (m.Filling.Has(i) || m.live && !m.kept.Has(i))
}

// noteFilling brings each node's Filling up to date.
func (p *plan) noteFilling() {
	if p.Version < fillingVersion || !p.Formed {
		return
	}
	for i := range p.Partitions {
		for _, id := range p.Partitions[i].Replicas {
			if m := p.member(id); m.fills(i) {
				m.filling.Add(i)
			}
		}
	}
	for _, m := range p.members {
		if m.Filling != m.filling {
			m.Filling, p.changed = m.filling, true
		}
	}
}
