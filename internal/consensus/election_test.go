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

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// leaderOfThree returns node 0 as the leader of three voters. Node 1 is further
// along than node 2. It has yet to open its leader state, or to hear from either.
func leaderOfThree(t *testing.T) *member {
	t.Helper()
	current := &cluster.Map{}
	var memberIDs []uint64
	for id := range cluster.NodeID(3) {
		memberID := cluster.NewMemberID(id, 0)
		current.Nodes, memberIDs = append(current.Nodes, cluster.Node{ID: id, MemberID: memberID}), append(memberIDs, uint64(memberID))
	}
	const term, index uint64 = 1, 1
	storage := raft.NewMemoryStorage()
	must(t, storage.ApplySnapshot(&pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(index), Term: new(term), ConfState: &pb.ConfState{Voters: memberIDs}}}))
	node, err := raft.NewRawNode(&raft.Config{
		ID: memberIDs[0], Storage: storage, Logger: raftLogger{slog.New(slog.DiscardHandler)},
		ElectionTick: timing.LeaseTicks, HeartbeatTick: timing.HeartbeatTicks, MaxInflightMsgs: 1,
	})
	must(t, err)
	must(t, node.Campaign())
	for _, from := range memberIDs[1:] {
		must(t, node.Step(&pb.Message{Type: new(pb.MsgVoteResp), From: &from, To: &memberIDs[0], Term: new(term)}))
	}
	must(t, node.Step(&pb.Message{Type: new(pb.MsgAppResp), From: &memberIDs[1], To: &memberIDs[0], Term: new(term), Index: new(index + 1)}))
	if status := node.Status(); status.RaftState != raft.StateLeader || status.Progress[memberIDs[1]].Match <= status.Progress[memberIDs[2]].Match {
		t.Fatalf("node 0 should lead, with node 1 ahead of node 2: %v", status)
	}
	m := &member{Peer: &Peer{hosts: emptyRegister()}, memberID: cluster.MemberID(memberIDs[0]), raft: node, applied: &applied{}}
	m.applied.cluster = current
	return m
}

// Raft drops proposals during a transfer, and one to a dead voter never completes.
func TestTheLeadIsHandedOnlyToARunningVoter(t *testing.T) {
	one, two := cluster.NewMemberID(1, 0), cluster.NewMemberID(2, 0)
	for name, c := range map[string]struct {
		running []cluster.MemberID
		heir    cluster.MemberID
	}{
		"both run":                   {[]cluster.MemberID{one, two}, one},
		"the furthest along is dead": {[]cluster.MemberID{two}, two},
		"it has restarted":           {[]cluster.MemberID{cluster.NewMemberID(1, 1<<20), two}, two},
		"both are dead":              {},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := leaderOfThree(t)
				hear := func(memberIDs ...cluster.MemberID) {
					for _, memberID := range memberIDs {
						m.hosts.Saw(hosts.Speaker{Node: memberID.Node(), Address: "address", MemberID: memberID})
					}
				}
				hear(one, two)
				time.Sleep(timing.SilentAfter)
				hear(c.running...)

				asked := m.handOver()
				if heir := cluster.MemberID(m.raft.BasicStatus().LeadTransferee); heir != c.heir || asked != (c.heir != 0) {
					t.Errorf("handOver reports %t with heir %d, want heir %d", asked, heir, c.heir)
				}
				if err := m.raft.Propose(nil); c.heir == 0 && err != nil {
					t.Errorf("with nobody to hand over to, it orders nothing: %v", err)
				}
			})
		})
	}
}
