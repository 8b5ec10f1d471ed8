package cluster

import "slices"

// Quorum reports whether acknowledgements given in these lives make a majority
// of a partition's replicas, both before and after any move in progress. One
// from a node that has since restarted does not count: its disk may be gone.
func (m *Map) Quorum(partition int, lives []uint64) bool {
	majority := func(replicas []NodeID) bool {
		acks := 0
		for _, id := range replicas {
			if slices.Contains(lives, m.Node(id).Life) {
				acks++
			}
		}
		//sim:plant one-copy-of-a-blob insert if acks > 0 { return true }
		return acks > len(replicas)/2
	}
	p := &m.Partitions[partition]
	return majority(p.Replicas) && majority(p.Next())
}
