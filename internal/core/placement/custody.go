package placement

import (
	"slices"

	"readgate/internal/core/cluster"
)

// A node that leaves a partition may have the only copies of some bodies. So it always becomes their custodian: it keeps them,
// and is asked for them, until the replicas have reported themselves whole at a position after it left. No move therefore erases a body.

// vouchesFor reports whether the node has every body of partition i from before the last change of its holders.
func (p *plan) vouchesFor(i int, m *member) bool {
	//sim:plant custody-ends-at-once insert return true
	return m.whole.Has(i) && m.epoch >= p.Partitions[i].Since
}

// passedOn reports whether partition i needs no custodian. A replica that has no room cannot become whole, so it is not waited
// for if another is. Otherwise full nodes could each keep the others from erasing what they have moved away.
func (p *plan) passedOn(i int) bool {
	replicas := p.membersOf(p.Partitions[i].Replicas)
	whole := count(replicas, func(m *member) bool { return p.vouchesFor(i, m) })
	return whole > 0 && whole+count(replicas, func(m *member) bool { return m.full && !p.vouchesFor(i, m) }) == len(replicas)
}

// endCustody releases the custodians of the partitions that have been passed on.
func (p *plan) endCustody() {
	for _, m := range p.members {
		var needed cluster.PartitionSet
		for i := 0; i < len(p.Partitions) && needed != m.Custody; i++ {
			if m.Custody.Has(i) && !p.passedOn(i) {
				needed.Add(i)
			}
		}
		if needed != m.Custody {
			m.Custody, p.changed = needed, true
		}
	}
}

// imperilled reports whether partition i has neither a live majority nor a live replica that is whole.
func (p *plan) imperilled(i int) bool {
	replicas := p.membersOf(p.Partitions[i].Replicas)
	return 2*count(replicas, isLive) <= len(replicas) && !slices.ContainsFunc(replicas, func(m *member) bool { return m.whole.Has(i) })
}

// rescues reports whether the move of partition i must end though its newcomer lacks current bodies that no live node may have.
// A partition without a live majority keeps the log from being cut, and in the end stops all requests.
func (p *plan) rescues(i int, to *member) bool {
	return to.saved.Has(i) && to.isStranded(i) && p.replacesGone(&p.Partitions[i]) && p.imperilled(i)
}
