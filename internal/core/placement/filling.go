package placement

import (
	"slices"

	"readgate/internal/core/cluster"
)

// A copy has its current versions long before its old ones. A partition that has lost a replica does not wait for those:
// the newcomer takes the lost one's place, and the map lists it as filling until it is whole. So is a replica that has lost its copy,
// or that lacks bodies which no live node has. A node that is down is a last holder if the live replicas are all filling.

// endsEarly reports whether the move of partition i may end though its newcomer lacks old versions.
// That is in place of a node that is gone, or if the newcomer has all those that live nodes have.
func (p *plan) endsEarly(i int, to *member) bool {
	return to.current.Has(i) && (p.replacesGone(&p.Partitions[i]) || to.isStranded(i))
}

func (m *member) isStranded(i int) bool { return slices.Contains(m.stranded, i) }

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

// fills reports whether a replica of partition i has yet to fetch some of its bodies.
func (m *member) fills(i int) bool {
	return !m.whole.Has(i) && (m.Filling.Has(i) || m.live && !m.kept.Has(i) || m.isStranded(i))
}

// noteFilling brings each node's Filling up to date.
func (p *plan) noteFilling() {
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
