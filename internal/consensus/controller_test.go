package consensus

import (
	"testing"

	"readgate/internal/core/cluster"
)

func TestANodeIsBehindTheCutOfThisLeaderOrAnEarlierOne(t *testing.T) {
	for _, c := range []struct {
		ownCut, earlierCut uint64
		want               bool
	}{{100, 100, false}, {101, 0, true}, {0, 101, true}} {
		o := &leaderState{
			member:     &member{applied: &applied{cut: c.earlierCut}},
			controller: controller{cut: c.ownCut, reports: map[cluster.NodeID]received{1: {Report: &cluster.Report{Durable: 100}}}},
		}
		if got := o.healthOf(1).BehindCut; got != c.want {
			t.Errorf("%+v: a node that has saved up to 100 is behind: %v", c, got)
		}
	}
}
