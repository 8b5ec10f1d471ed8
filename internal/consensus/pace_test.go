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
		if got := paceAfter(c.ops, c.commits, 1, maxPace); got != c.want {
			t.Errorf("%s: %v, want %v", why, got, c.want)
		}
	}
}
