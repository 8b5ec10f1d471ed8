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
		"reads with few commits":    {100, 1, maxPaceOfReads},
		"reads alone":               {130, 0, shortestPace},
		"the peak":                  {130, 16, maxPace},
		"three times that":          {400, 48, maxPace / 2},
		"more than a node can take": {4000, 480, maxPaceOfReads},
	} {
		if got := new(pacer).after(c.ops, c.commits, 1, maxPace); got != c.want {
			t.Errorf("%s: %v, want %v", why, got, c.want)
		}
	}
}

func TestPaceFollowsTheReadsInACycleAndNotInOneBatch(t *testing.T) {
	var p pacer
	for _, c := range []struct {
		readsPerCommit int
		want           time.Duration // after a batch with no commit
	}{{600, shortestPace}, {50, maxPaceOfReads}, {250, time.Millisecond}, {600, shortestPace}} {
		var got time.Duration
		for i := range 10_000 {
			if i%(c.readsPerCommit/25) == 0 {
				p.after(25, 1, 3, time.Millisecond)
			} else {
				got = p.after(25, 0, 3, time.Millisecond)
			}
		}
		if (got - c.want).Abs() > c.want/20 {
			t.Errorf("%d reads to a commit: %v, want %v", c.readsPerCommit, got, c.want)
		}
	}
}
