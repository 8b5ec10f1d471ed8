package check

import (
	"maps"
	"slices"

	"readgate"
)

// An orphan is a position that answers showed but no acknowledged commit made.
// It must be older than the history, or belong to a commit whose answer was lost.
type orphan struct {
	position readgate.Position
	shards   []*shard // where it was seen
}

// explainVersions finds each orphan's commit. It names one only if no other will
// do; from then on that commit is checked like any accepted one.
func (c *checker) explainVersions() {
	byPosition := map[readgate.Position][]*shard{}
	for i := range c.shards {
		for _, v := range c.shards[i].versions[1:] {
			if v.by == nil {
				byPosition[v.position] = append(byPosition[v.position], &c.shards[i])
			}
		}
	}
	var orphans []orphan
	for _, p := range slices.Sorted(maps.Keys(byPosition)) {
		orphans = append(orphans, orphan{p, byPosition[p]})
	}
	// Each commit that is placed can leave another orphan with a single candidate.
	for before := -1; before != len(orphans); {
		before = len(orphans)
		orphans = slices.DeleteFunc(orphans, c.explain)
	}
	inParallel(c.shards, func(sh *shard) {
		sh.doubtful = slices.DeleteFunc(sh.doubtful, func(cm *commit) bool { return cm.verdict != unknown })
		sh.doubtEmptyDeletes()
	})
}

// explain reports whether nothing more can be learned about the orphan.
func (c *checker) explain(o orphan) bool {
	var candidates, taken []*commit
	for _, cm := range o.shards[0].doubtful {
		switch {
		case !c.canHaveMade(cm, o):
		case cm.verdict == unknown:
			candidates = append(candidates, cm)
		default:
			taken = append(taken, cm)
		}
	}
	switch old := c.canBeOld(o); {
	case len(candidates) > 1, old && len(candidates) > 0:
		return false
	case old:
		for _, sh := range o.shards {
			sh.versions = sh.versions[1:]
		}
	case len(candidates) == 1:
		cm := candidates[0]
		if cm.takesShard() && !cm.settleMove(o) {
			return false
		}
		cm.verdict, cm.position, cm.end = accepted, o.position, c.order.settled(o.position, cm.session.clock).nanos
		c.place(cm)
	default:
		c.reportOrphan(o, taken)
	}
	return true
}

func (c *checker) canHaveMade(cm *commit, o orphan) bool {
	for _, sh := range o.shards {
		if w, ok := cm.write(sh.name); !ok || !w.agrees(sh.at(o.position).state) {
			return false
		}
	}
	return c.order.at(o.position) == nil && cm.start <= c.order.settled(o.position, cm.session.clock).nanos
}

// canBeOld reports whether the orphan can be what the history found: below all
// of its commits, and the lowest version seen of each shard.
func (c *checker) canBeOld(o orphan) bool {
	if len(c.order.accepted) > 0 && c.order.accepted[0].position <= o.position {
		return false
	}
	return !slices.ContainsFunc(o.shards, func(sh *shard) bool {
		return sh.versions[0].seen || sh.versions[1].position != o.position
	})
}

func (c *checker) reportOrphan(o orphan, taken []*commit) {
	sh := o.shards[0]
	v := sh.at(o.position)
	// A commit with the same content that is placed elsewhere points to the cause.
	if i := slices.IndexFunc(sh.versions, func(other version) bool {
		return other.by != nil && other.content.Hash != 0 && other.content == v.content
	}); i >= 0 {
		taken = append(taken, sh.versions[i].by)
	}
	if len(taken) > 0 {
		c.violation(AppliedTwice, ops(taken[0].op, v.witness),
			"version %d of %q can only come from the commit at position %d", o.position, c.name(sh.name), taken[0].position)
		return
	}
	c.violation(NoSuchVersion, ops(v.witness),
		"no commit that may have been accepted can have made version %d of %q", o.position, c.name(sh.name))
}
