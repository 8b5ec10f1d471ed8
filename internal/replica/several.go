package replica

import (
	"slices"

	"readgate"
	"readgate/internal/core/cluster"
)

// A share is the part of a question about many IDs that one node is asked.
type share struct {
	source  string // which may be this node
	indexes []int
}

// shareOut divides count IDs among few nodes that hold their partitions.
func (s *Store) shareOut(count int, id func(i int) readgate.ID) (shares []*share) {
	m := s.Directory.Map()
	var byPartition [cluster.MaxPartitions]*share
	for i := range count {
		partition := m.PartitionOf(id(i))
		if byPartition[partition] == nil {
			good := s.goodSources(partition)
			j := slices.IndexFunc(shares, func(sh *share) bool { return slices.Contains(good, sh.source) })
			if j < 0 {
				j, shares = len(shares), append(shares, &share{source: good[0]})
			}
			byPartition[partition] = shares[j]
		}
		byPartition[partition].indexes = append(byPartition[partition].indexes, i)
	}
	return shares
}

// goodSources returns the nodes that are about equally good to ask about a partition, and at least one.
func (s *Store) goodSources(partition int) []string {
	var sources []string
	if s.live.Load()[partition] == nil || s.lagging() {
		sources = s.sources(partition, true)
	}
	if len(sources) == 0 {
		return []string{s.Self.Address}
	}
	return sources[:max(1, len(sources)-1)] // the last choice may be the leader, or slow
}

// pick returns a share's items.
func pick[T any](sh *share, items []T) []T {
	picked := make([]T, len(sh.indexes))
	for i, index := range sh.indexes {
		picked[i] = items[index]
	}
	return picked
}
