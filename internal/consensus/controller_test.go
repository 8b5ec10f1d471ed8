package consensus

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"readgate/internal/base/timing"
	"readgate/internal/consensus/hosts"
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

// leaderOfAPair returns node 0 as the leader of itself and node 2, whose new member ID is a learner that has caught up.
func leaderOfAPair(t *testing.T, kept []cluster.MemberID) *leaderState {
	t.Helper()
	const term, index uint64 = 1, 1
	self, old, learner := uint64(memberID0), uint64(oldMemberID), uint64(newMemberID)
	conf, storage := &pb.ConfState{Voters: []uint64{self, old}, Learners: []uint64{learner}}, raft.NewMemoryStorage()
	must(t, storage.ApplySnapshot(&pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(index), Term: new(term), ConfState: conf}}))
	node, err := raft.NewRawNode(&raft.Config{
		ID: self, Storage: storage, Logger: raftLogger{slog.New(slog.DiscardHandler)},
		ElectionTick: timing.LeaseTicks, HeartbeatTick: timing.HeartbeatTicks, MaxInflightMsgs: 1,
	})
	must(t, err)
	must(t, node.Campaign())
	for _, from := range conf.GetVoters() {
		must(t, node.Step(&pb.Message{Type: new(pb.MsgVoteResp), From: &from, To: &self, Term: new(term)}))
	}
	must(t, node.Step(&pb.Message{Type: new(pb.MsgAppResp), From: &learner, To: &self, Term: new(term), Index: new(index + 1)}))
	current := &cluster.Map{Settings: cluster.Settings{Replicas: 2}, Nodes: []cluster.Node{{ID: 0, MemberID: memberID0}, {ID: 2, MemberID: newMemberID}}}
	peer := &Peer{hosts: emptyRegister()}
	peer.hosts.Saw(hosts.Speaker{Node: 2, Address: "address", MemberID: newMemberID})
	o := &leaderState{member: &member{Peer: peer, memberID: memberID0, raft: node, applied: &applied{conf: conf}}, controller: newController(current)}
	o.applied.cluster = current
	o.reports[2] = received{&cluster.Report{Node: current.Nodes[1], Kept: kept}, time.Now()}
	return o
}

func TestTheLeaderOfAPairProposesNoJointSwap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if !leaderOfAPair(t, []cluster.MemberID{oldMemberID, newMemberID}).reconfigure() {
			t.Error("it proposes no swap for a disk that has the old member ID")
		}
		if leaderOfAPair(t, []cluster.MemberID{newMemberID}).reconfigure() {
			t.Error("it proposes a swap that needs both of a node's member IDs at once")
		}
	})
}

func TestOnlyAMajorityThatIsUpAndHasThePartitionCountsAsLagging(t *testing.T) {
	var stored cluster.PartitionSet
	stored.Add(0)
	lags := received{&cluster.Report{Lags: true, Stored: stored}, time.Now().Add(time.Hour)}
	for name, c := range map[string]struct {
		second received
		want   bool
	}{
		"two lag":            {lags, true},
		"the other keeps up": {received{&cluster.Report{Stored: stored}, lags.at}, false},
		"it has gone silent": {received{lags.Report, time.Now().Add(-timing.SilentAfter)}, false},
		"it has yet to copy": {received{&cluster.Report{Lags: true}, lags.at}, false},
	} {
		o := &leaderState{controller: controller{
			current: &cluster.Map{Partitions: []cluster.Partition{{Replicas: []cluster.NodeID{0, 1, 2}}}},
			reports: map[cluster.NodeID]received{1: lags, 2: c.second},
		}}
		if got := o.majorityLags(); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func emptyRegister() *hosts.Register {
	return hosts.New(cluster.Node{}, cluster.NewDirectory(time.Now), nil, cluster.Roster{}, cluster.Roster{})
}
