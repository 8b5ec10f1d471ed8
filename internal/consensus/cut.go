package consensus

import (
	"math"
	"slices"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
)

// An orderedCut is an index up to which the log may have been dropped, and the epoch of a map that is as new as that order.
type orderedCut struct{ index, epoch uint64 }

// appliedCut returns the cut that has committed.
func (o *leaderState) appliedCut() uint64 {
	first, _ := o.Log.FirstIndex() // which never fails
	return max(o.applied.cut, first-1)
}

// reviewCut moves the cut as far as the replicas allow, and takes any next step with the arrears.
func (o *leaderState) reviewCut() {
	saved := o.savedIndexes()
	switch o.cut = max(o.cut, o.cutIndex(saved)); {
	case o.releaseArrears(saved.majorities):
	case o.copying.of(o):
		o.reviewCopying()
	case o.cut <= o.appliedCut():
		o.considerCopying(saved.byMajority)
	}
}

// saved has the indexes that the replicas have saved.
type saved struct {
	majorities []uint64 // for each partition
	// These are the least of all partitions. One that is in arrears counts as saved up to where its copy reaches.
	byMajority, byPresent, byStoring, byAll uint64
}

// cutIndex returns the index up to which the replicas can do without the log. The log is the only durable copy
// of an event until a majority of its partition's replicas have saved it, so it is always kept for
// those. Any other replica that the cut passes has to copy the partition whole, and is of no use if
// that majority is lost. So the log is kept for the others too, but for fewer of them as it grows:
//
//   - Up to half of its budget, for all. A node that has to copy the partition anyway gets no more. Otherwise
//     its rebuild would fill the budget, and the cut would then pass the partitions that it had copied so far.
//   - Up to the budget, for all that have a copy.
//   - Up to a quarter more, for those that have a copy and have been heard from lately. One absent node can take the
//     log over its budget, and a healthy replica must not have to copy its partition just because it checkpoints last.
//     The same holds at any size while the cluster is out of room, since even an idle log grows.
//
// The cut is never among entries that were given up: a checkpoint of those is of no use, and the replicas
// that stopped before them may be the only ones left.
func (o *leaderState) cutIndex(s saved) uint64 {
	index := s.byMajority
	switch bytes := o.keptBytes(); {
	case o.overlong():
	case bytes > o.LogBytes, o.OutOfRoom != nil && o.OutOfRoom():
		index = min(index, s.byPresent)
	case bytes > o.LogBytes/2:
		index = min(index, s.byStoring)
	default:
		index = min(index, s.byAll)
	}
	if !o.current.Covers(nil) || index < o.applied.resumed {
		return 0
	}
	return index
}

// overlong reports whether the log is over a quarter past its budget.
func (o *leaderState) overlong() bool {
	return max(o.Log.Bytes()-o.copiedBytes.Load(), o.fullestHolder()) > o.LogBytes+o.LogBytes/4
}

func (o *leaderState) savedIndexes() saved {
	durable := func(id cluster.NodeID, partition int) uint64 {
		if r, ok := o.reports[id]; ok && r.Node.Incarnation == o.current.Node(id).Incarnation && r.Stored.Has(partition) {
			return r.Durable
		}
		return 0
	}
	copying := func(id cluster.NodeID, partition int) bool {
		r, ok := o.reports[id]
		return ok && r.Node.Incarnation == o.current.Node(id).Incarnation && !r.Stored.Has(partition)
	}
	s := saved{slices.Repeat([]uint64{math.MaxUint64}, len(o.current.Partitions)), math.MaxUint64, math.MaxUint64, math.MaxUint64, math.MaxUint64}
	var indexes []uint64
	for i := range o.current.Partitions {
		p := &o.current.Partitions[i]
		for _, replicas := range [][]cluster.NodeID{p.Replicas, p.Next()} {
			indexes = indexes[:0]
			for _, id := range replicas {
				indexes = append(indexes, durable(id, i))
			}
			o.raiseBlocked(replicas, indexes)
			for k, id := range replicas {
				if !copying(id, i) {
					s.byStoring = min(s.byStoring, indexes[k])
					if indexes[k] < s.byPresent && o.healthOf(id).Silent < timing.GoneAfter {
						s.byPresent = indexes[k]
					}
				}
			}
			slices.Sort(indexes)
			s.byAll = min(s.byAll, indexes[0])
			// A newcomer that has yet to copy the partition takes all that a replica has.
			if slices.Equal(replicas, p.Replicas) || p.Incoming != cluster.NoNode && durable(p.Incoming, i) > 0 {
				s.majorities[i] = min(s.majorities[i], indexes[(len(indexes)-1)/2])
			}
		}
		if arrears := o.current.Arrears; arrears.Has(i) {
			s.byMajority = min(s.byMajority, arrears.Through)
		} else {
			s.byMajority = min(s.byMajority, s.majorities[i])
		}
	}
	return s
}
