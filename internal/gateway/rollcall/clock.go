package rollcall

import (
	"math"
	"sort"
	"time"

	"readgate/internal/base/timing"
)

// Marks are compared on the leader's clock. A node that submits nothing has no verdicts to measure that by, so it goes by summaries.

// A reading is a time of this node's and one of the leader's, of which one was surely the earlier.
type reading struct{ own, leaders time.Duration }

// floors are the summaries of the last timing.AnswerWithin, by when they came and when they were made.
// A node that runs late needs those from before the time of its mark, however many have come since.
type floors []reading

// floorsUsed is how many make one bound. An older one may be from before the leader's clock stood still.
const floorsUsed = 16

func (f *floors) add(r reading) {
	if n := len(*f); n > 0 {
		r.own = max(r.own, (*f)[n-1].own)
	}
	*f = append((*f)[max(0, len(f.until(r.own-timing.AnswerWithin))-floorsUsed):], r)
}

func (f floors) until(own time.Duration) floors {
	return f[:sort.Search(len(f), func(i int) bool { return f[i].own > own })]
}

// at returns what the leader's clock had reached at some time, or 0. It goes only by earlier readings, since this node's may have stood still.
func (f floors) at(own time.Duration) (reached time.Duration) {
	earlier := f.until(own)
	for _, r := range earlier[max(0, len(earlier)-floorsUsed):] {
		since := own - r.own
		reached = max(reached, r.leaders+since-since/timing.DriftShare)
	}
	return reached
}

// A ceiling is a report, by when it was made and when it came. The zero value bounds nothing.
type ceiling reading

// at returns what the leader's clock had not passed at some time. It is never below 0, which is the mark of a node that has not looked.
func (c ceiling) at(own time.Duration) time.Duration {
	if c.leaders == 0 {
		return math.MaxInt64
	}
	return max(0, c.leaders+own-c.own+(own-c.own).Abs()/timing.DriftShare)
}

// lower returns the better of two ceilings. One that a summary contradicts is from before this node's clock stood still.
func (c ceiling) lower(next ceiling, summary reading) ceiling {
	if c.at(summary.own) < summary.leaders {
		c = ceiling{}
	}
	if next.at(summary.own) >= summary.leaders && next.at(next.own) < c.at(next.own) {
		return next
	}
	return c
}
