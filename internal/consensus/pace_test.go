package consensus

import (
	"testing"
	"time"
)

func TestPaceFollowsTheLoad(t *testing.T) {
	for why, c := range map[string]struct {
		ops, commits int // in 6 ms, on one node
		want         time.Duration
	}{
		"a lone agent":              {2, 1, 0},
		"a few":                     {5, 1, minPace},
		"reads with few commits":    {130, 1, maxPaceOfReads},
		"the peak":                  {130, 16, maxPace},
		"three times that":          {400, 48, maxPace / 2},
		"more than a node can take": {4000, 480, maxPaceOfReads},
	} {
		if got := new(pacer).after(load{ops: c.ops, commits: c.commits}, 1, maxPace); got != c.want {
			t.Errorf("%s: %v, want %v", why, got, c.want)
		}
	}
}

func TestPaceIsCutOnlyWhileCommitsRestOnManyNewReads(t *testing.T) {
	const opsPerBatch = 25
	var p pacer
	for _, c := range []struct {
		why         string
		ops, checks int // for each commit
		want        time.Duration
	}{
		{"hundreds of reads in a row", 600, 600, shortestPace},
		{"dozens", 50, 50, maxPaceOfReads},
		{"between those", 150, 150, time.Millisecond},
		{"a large working set", 50, 600, maxPaceOfReads},
		{"many agents that only read", 600, 8, maxPaceOfReads},
	} {
		var got time.Duration
		for i := range 10_000 {
			l := load{ops: opsPerBatch}
			if i%(c.ops/opsPerBatch) == 0 {
				l.commits, l.checks = 1, c.checks
			}
			got = p.after(l, 3, time.Millisecond)
		}
		if (got - c.want).Abs() > c.want/20 {
			t.Errorf("%s: %v, want %v", c.why, got, c.want)
		}
	}
}
