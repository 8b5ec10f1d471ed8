package route

import (
	"slices"

	"readgate"
	"readgate/internal/core/cluster"
)

// A Share is the part of a question about many IDs that one node is asked.
type Share struct {
	Source  string // which may be this node
	Indexes []int
}

// ShareOut divides count IDs among few nodes that hold their partitions.
func (r *Router) ShareOut(count int, id func(i int) readgate.ID) []*Share {
	m := r.Directory.Map()
	return r.ShareOutPartitions(count, func(i int) int { return m.PartitionOf(id(i)) })
}

// ShareOutPartitions is ShareOut for items whose partitions are known.
func (r *Router) ShareOutPartitions(count int, partitionOf func(i int) int) (shares []*Share) {
	var byPartition [cluster.MaxPartitions]*Share
	for i := range count {
		partition := partitionOf(i)
		if byPartition[partition] == nil {
			good := r.goodSources(partition)
			j := slices.IndexFunc(shares, func(sh *Share) bool { return slices.Contains(good, sh.Source) })
			if j < 0 {
				j, shares = len(shares), append(shares, &Share{Source: good[0]})
			}
			byPartition[partition] = shares[j]
		}
		byPartition[partition].Indexes = append(byPartition[partition].Indexes, i)
	}
	return shares
}

// goodSources returns the nodes that are about equally good to ask about a partition, and at least one.
func (r *Router) goodSources(partition int) []string {
	var sources []string
	if !r.Local(partition) {
		sources = r.Sources(partition, true)
	}
	if len(sources) == 0 {
		return []string{r.Self.Address}
	}
	m, near := r.Directory.Map(), 0
	for _, id := range m.Partitions[partition].Replicas {
		if m.Node(id).Zone == r.Self.Zone {
			near++
		}
	}
	return sources[:max(1, min(near, len(sources)-1))] // the last choice may be the leader, or slow
}

// Pick returns a share's items.
func Pick[T any](sh *Share, items []T) []T {
	picked := make([]T, len(sh.Indexes))
	for i, index := range sh.Indexes {
		picked[i] = items[index]
	}
	return picked
}

// Cover shares out all partitions among a few nodes that hold them, by their addresses.
func (r *Router) Cover(partitions int) map[string]*cluster.PartitionSet {
	shares := map[string]*cluster.PartitionSet{}
	for partition := range partitions {
		good := r.goodSources(partition) // any of them will do that is called anyway
		source := good[max(0, slices.IndexFunc(good, func(address string) bool { return shares[address] != nil }))]
		if shares[source] == nil {
			shares[source] = new(cluster.PartitionSet)
		}
		shares[source].Add(partition)
	}
	return shares
}
