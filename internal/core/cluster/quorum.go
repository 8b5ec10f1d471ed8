package cluster

import "slices"

// Quorum reports whether acknowledgements given in these incarnations make a majority
// of a partition's replicas, both before and after any move in progress. One
// from a node that has since restarted does not count: its disk may be gone.
func (m *Map) Quorum(partition int, incarnations []uint64) bool {
	return m.quorum(&m.Partitions[partition], incarnations)
}

func (m *Map) quorum(p *Partition, incarnations []uint64) bool {
	majority := func(replicas []NodeID) bool {
		acks := 0
		for _, id := range replicas {
			if slices.Contains(incarnations, m.Node(id).Incarnation) {
				acks++
			}
		}
		//sim:plant one-copy-of-a-blob insert if acks > 0 { return true }
		return acks > len(replicas)/2
	}
	//sim:plant move-ignores-newcomer true 2
	return majority(p.Replicas) && majority(p.Next())
}
