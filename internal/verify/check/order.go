package check

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"readgate"
	"readgate/internal/verify/history"
)

// The order ties positions to real time. Once a position has been acknowledged
// or seen, it is settled, and so is every lower one: a later read must reflect
// them all, and a later commit must come after them all.
type order struct {
	everywhere staircase   // by the reference clock
	bySource   []staircase // by each source's own
	accepted   []*commit   // by position; only those that were acknowledged
}

// A staircase rises in both time and position.
type staircase []step

// A step says that a position was settled by some time, as an op shows.
type step struct {
	nanos    int64
	position readgate.Position
	op       opID
}

// reach returns the first step at or above a position.
func (s staircase) reach(p readgate.Position) step {
	if i := sort.Search(len(s), func(i int) bool { return s[i].position >= p }); i < len(s) {
		return s[i]
	}
	return step{never, p, noOp}
}

// newStaircase keeps the steps that no other step implies.
func newStaircase(steps []step) staircase {
	slices.SortFunc(steps, func(a, b step) int {
		return cmp.Or(cmp.Compare(a.nanos, b.nanos), cmp.Compare(b.position, a.position))
	})
	kept := steps[:0]
	for _, s := range steps {
		if len(kept) == 0 || s.position > kept[len(kept)-1].position {
			kept = append(kept, s)
		}
	}
	return kept
}

// settled returns the earliest proof, by the given clock, that p was settled.
func (o *order) settled(p readgate.Position, by clock) step {
	proof := o.everywhere.reach(p)
	if by.uncertaintyNanos > 0 {
		proof.nanos += by.uncertaintyNanos
		if own := o.bySource[by.source].reach(p); own.nanos < proof.nanos {
			return own
		}
	}
	return proof
}

// at returns the acknowledged commit at a position, if there is one.
func (o *order) at(p readgate.Position) *commit {
	if i, ok := slices.BinarySearchFunc(o.accepted, p, func(cm *commit, p readgate.Position) int {
		return cmp.Compare(cm.position, p)
	}); ok {
		return o.accepted[i]
	}
	return nil
}

func (c *checker) buildOrder() {
	steps := make([]staircase, len(c.sources))
	highest := make([]step, len(c.sources))
	for id, r := range c.rows() {
		// Files are nearly in order of time, so this spares the sort most reads.
		s, top := step{r.end, c.highestPosition(id), id}, &highest[r.source]
		if s.position > top.position || s.position > 0 && s.nanos < top.nanos {
			steps[r.source] = append(steps[r.source], s)
		}
		if s.position > top.position {
			*top = s
		}
	}
	inParallel(steps, func(s *staircase) { *s = newStaircase(*s) })
	var all []step
	for source, own := range steps {
		for _, s := range own {
			s.nanos += c.clockOf(uint32(source)).uncertaintyNanos
			all = append(all, s)
		}
	}
	c.order = order{everywhere: newStaircase(all), bySource: steps}

	for cm := range c.allCommits(accepted) {
		c.order.accepted = append(c.order.accepted, cm)
	}
	slices.SortFunc(c.order.accepted, func(a, b *commit) int { return cmp.Compare(a.position, b.position) })
	for i, cm := range c.order.accepted {
		if i > 0 && c.order.accepted[i-1].position == cm.position {
			c.violation(SharedPosition, ops(c.order.accepted[i-1].op, cm.op), "two commits have position %d", cm.position)
		} else if proof := c.order.settled(cm.position, cm.session.clock); proof.nanos < cm.start {
			c.violation(OutOfOrder, ops(proof.op, cm.op),
				"a commit got position %d though %d was known before it was sent", cm.position, proof.position)
		}
	}
}

// highestPosition returns the highest position that an answer shows, or 0.
func (c *checker) highestPosition(id opID) (p readgate.Position) {
	r := c.row(id)
	if r.showsVersion() || r.kind == searchFetch || r.kind == history.Commit && c.verdictOf(id) == accepted {
		return r.version
	}
	if r.kind == history.Commit {
		for entry := range c.detail(id).allStale {
			if !entry.subject.listing() { // the contract gives a listing's numbers no meaning
				p = max(p, entry.current)
			}
		}
	}
	return p
}

// allCommits yields the commits of all sessions that have a given verdict.
func (c *checker) allCommits(v verdict) iter.Seq[*commit] {
	return func(yield func(*commit) bool) {
		for i := range c.sessions {
			for _, cm := range c.sessions[i].commits {
				if cm.verdict == v && !yield(cm) {
					return
				}
			}
		}
	}
}
