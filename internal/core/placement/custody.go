package placement

import (
	"slices"

	"readgate/internal/core/cluster"
)

// A partition without a live majority keeps the log from being cut, and in the end stops all requests. So it gets a new
// replica even if no live one has all its bodies. The absent node that makes way may have the only copies of some. It stays
// their custodian: it keeps them, and is asked for them, until every replica has them all. Such a move therefore erases no body.
//
// A move may also end without old versions that only an absent node can have. It leaves a custodian in the same way.

// hasAll reports whether the node's copy of partition i is whole, and does without nothing that an absent node may have.
func (m *member) hasAll(i int) bool { return m.whole.Has(i) && !m.shelved.Has(i) }

// imperilled reports whether partition i has neither a live majority nor a live replica that is whole.
func (p *plan) imperilled(i int) bool {
	replicas := p.membersOf(p.Partitions[i].Replicas)
	return p.Version >= fillingVersion && 2*count(replicas, isLive) <= len(replicas) &&
		!slices.ContainsFunc(replicas, func(m *member) bool { return m.whole.Has(i) })
}

// rescues reports whether the move of partition i must end though its newcomer lacks bodies that no live node may have.
func (p *plan) rescues(i int, to *member) bool {
	return (to.current.Has(i) || to.saved.Has(i) && slices.Contains(to.stranded, i)) && p.replacesGone(&p.Partitions[i]) && p.imperilled(i)
}

// nextCustodian returns the node that has to keep its bodies if the move of partition i ends now, or nil.
func (p *plan) nextCustodian(i int) *member {
	outgoing, next := p.Partitions[i].Outgoing, p.membersOf(p.Partitions[i].Next())
	// A replica that is behind in the log has only all that it knows of, so its word does not outweigh another's shelved blobs.
	passedOn := slices.ContainsFunc(next, func(m *member) bool { return m.hasAll(i) }) &&
		!slices.ContainsFunc(next, func(m *member) bool { return m.shelved.Has(i) })
	if outgoing == cluster.NoNode || p.Version < fillingVersion || passedOn && !p.imperilled(i) && len(p.Custodians(i)) == 0 {
		return nil
	}
	return p.member(outgoing)
}

// endCustody releases the custodians of partitions whose replicas all have every body.
func (p *plan) endCustody() {
	for _, m := range p.members {
		var needed cluster.PartitionSet
		for i := 0; i < len(p.Partitions) && needed != m.Custody; i++ {
			if m.Custody.Has(i) && slices.ContainsFunc(p.Partitions[i].Replicas, func(id cluster.NodeID) bool { return !p.member(id).hasAll(i) }) {
				needed.Add(i)
			}
		}
		if needed != m.Custody {
			m.Custody, p.changed = needed, true
		}
	}
}
