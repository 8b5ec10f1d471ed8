package consensus

import (
	"math"
	"slices"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
)

// cutIndex returns the index up to which the log may be dropped. That is never among entries that were given up:
// a checkpoint of those is of no use, and the replicas that stopped before them may be the only ones left.
func (o *leaderState) cutIndex() uint64 {
	if index := o.savedIndex(); o.current.Covers(nil) && index >= o.applied.resumed {
		return index
	}
	return 0
}

// savedIndex returns the index up to which the replicas can do without the log. The log is the only durable copy
// of an event until a majority of its partition's replicas have saved it, so it is always kept for
// those. Any other replica that the cut passes has to copy the partition whole, and is of no use if
// that majority is lost. So the log is kept for the others too, but for fewer of them as it grows:
//
//   - Up to half of its budget, for all. A node that has to copy the partition anyway gets no more. Otherwise
//     its rebuild would fill the budget, and the cut would then pass the partitions that it had copied so far.
//   - Up to the budget, for all that have a copy.
//   - Up to a quarter more, for those that have a copy and have been heard from lately. One absent node can take the
//     log over its budget, and a healthy replica must not have to copy its partition just because it checkpoints last.
func (o *leaderState) savedIndex() uint64 {
	saved := func(id cluster.NodeID, partition int) uint64 {
		if r, ok := o.reports[id]; ok && r.Node.Incarnation == o.current.Node(id).Incarnation && r.Stored.Has(partition) {
			return r.Durable
		}
		return 0
	}
	copying := func(id cluster.NodeID, partition int) bool {
		r, ok := o.reports[id]
		return ok && r.Node.Incarnation == o.current.Node(id).Incarnation && !r.Stored.Has(partition)
	}
	var byMajority, byPresent, byStoring, byAll uint64 = math.MaxUint64, math.MaxUint64, math.MaxUint64, math.MaxUint64
	var indexes []uint64
	for i := range o.current.Partitions {
		p := &o.current.Partitions[i]
		for _, replicas := range [][]cluster.NodeID{p.Replicas, p.Next()} {
			indexes = indexes[:0]
			for _, id := range replicas {
				indexes = append(indexes, saved(id, i))
			}
			o.raiseBlocked(replicas, indexes)
			for k, id := range replicas {
				if !copying(id, i) {
					byStoring = min(byStoring, indexes[k])
					if indexes[k] < byPresent && o.healthOf(id).Silent < timing.GoneAfter {
						byPresent = indexes[k]
					}
				}
			}
			slices.Sort(indexes)
			byAll = min(byAll, indexes[0])
			// A newcomer that has yet to copy the partition takes all that a replica has.
			if slices.Equal(replicas, p.Replicas) || p.Incoming != cluster.NoNode && saved(p.Incoming, i) > 0 {
				byMajority = min(byMajority, indexes[(len(indexes)-1)/2])
			}
		}
	}
	switch bytes := o.keptBytes(); {
	case max(o.Log.Bytes(), o.fullestHolder()) > o.LogBytes+o.LogBytes/4: // as LogLength counts it
		return byMajority
	case bytes > o.LogBytes:
		return min(byMajority, byPresent)
	case bytes > o.LogBytes/2:
		return min(byMajority, byStoring)
	case !o.current.Formed: // the founder may have the only copies, and makes them again from the log if it loses them
		return 0
	default:
		return byAll
	}
}
