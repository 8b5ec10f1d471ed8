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

func TestAPairSwapsAMemberIDOnlyInOneEntry(t *testing.T) {
	pair, three := []cluster.MemberID{memberID0, oldMemberID}, []cluster.MemberID{memberID0, memberID1, oldMemberID}
	for _, c := range []struct {
		voters, kept []cluster.MemberID
		want         bool
	}{{pair, nil, false}, {pair, pair[1:], true}, {three, nil, true}, {three[:2], nil, true}} {
		if got := canSwap(&cluster.Report{Node: cluster.Node{ID: 2, MemberID: newMemberID}, Kept: c.kept}, c.voters); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
