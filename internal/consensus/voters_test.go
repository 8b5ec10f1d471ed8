package consensus

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"readgate/internal/consensus/feed"
	"readgate/internal/core/cluster"
	"readgate/internal/core/rejoin"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/raftlog"
)

// Three founders' member IDs, and the one that node 2 takes when it restarts.
var memberID0, memberID1, oldMemberID, newMemberID = cluster.NewMemberID(0, 0), cluster.NewMemberID(1, 0), cluster.NewMemberID(2, 0), cluster.NewMemberID(2, 1<<20)

func TestOnlyADiskThatKeepsTheOldMemberIDSwapsInOneEntry(t *testing.T) {
	voters := []cluster.MemberID{memberID0, memberID1, oldMemberID}
	for name, c := range map[string]struct {
		voters, kept []cluster.MemberID
		joint        bool
	}{
		"its own disk":   {voters, []cluster.MemberID{oldMemberID, newMemberID}, false},
		"another disk":   {voters, []cluster.MemberID{newMemberID}, true},
		"a second voter": {voters[:1], []cluster.MemberID{newMemberID}, false},
		"a third voter":  {voters[:2], []cluster.MemberID{newMemberID}, true},
	} {
		change := promotion(&cluster.Report{Node: cluster.Node{ID: 2, MemberID: newMemberID}, Kept: c.kept}, c.voters)
		if _, joint := change.AsV2().EnterJoint(); joint != c.joint {
			t.Errorf("%s: got %v", name, change)
		}
	}
}

// swapLog returns node 0's log with node 2's swap in it, and the last entries not
// known to have committed.
func swapLog(t *testing.T, kept []cluster.MemberID, uncommitted uint64) *raftlog.Log {
	t.Helper()
	log, err := raftlog.Open(pebbledb.Env{FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)}, 64<<10)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	Found(log, 0, &cluster.Map{Epoch: 1, Nodes: []cluster.Node{{ID: 0, MemberID: memberID0}, {ID: 1, MemberID: memberID1}, {ID: 2, MemberID: oldMemberID}}})
	changes := []pb.ConfChangeI{
		&pb.ConfChange{Type: pb.ConfChangeAddLearnerNode.Enum(), NodeId: new(uint64(newMemberID))},
		promotion(&cluster.Report{Node: cluster.Node{ID: 2, MemberID: newMemberID}, Kept: kept}, []cluster.MemberID{memberID0, memberID1, oldMemberID}),
	}
	if kept == nil {
		changes = append(changes, &pb.ConfChangeV2{}) // out of the joint configuration
	}
	var entries []*pb.Entry
	index := GenesisIndex
	for _, change := range changes {
		kind, data, err := pb.MarshalConfChange(change)
		if err != nil {
			t.Fatal(err)
		}
		index++
		entries = append(entries, &pb.Entry{Type: &kind, Index: new(index), Term: new(uint64(1)), Data: data})
	}
	log.Append(nil, entries, &pb.HardState{Term: new(uint64(1)), Commit: new(index - uncommitted)}, func() {})
	return log
}

func TestTheVoterSetFollowsEitherSwap(t *testing.T) {
	for name, c := range map[string]struct {
		kept        []cluster.MemberID
		uncommitted uint64
		want        cluster.MemberID
	}{
		"before one entry": {[]cluster.MemberID{oldMemberID}, 1, oldMemberID},
		"after it":         {[]cluster.MemberID{oldMemberID}, 0, newMemberID},
		"before a joint":   {nil, 2, oldMemberID},
		"during it":        {nil, 1, newMemberID},
		"after a joint":    {nil, 0, newMemberID},
	} {
		got, err := committedVoters(swapLog(t, c.kept, c.uncommitted))
		if err != nil || !slices.Equal(got.Members, []cluster.MemberID{memberID0, memberID1, c.want}) {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
}

func reply(from cluster.NodeID, follows bool, index uint64, voters []cluster.MemberID) *heartbeatReply {
	return &heartbeatReply{follows: follows, Reply: rejoin.Reply{From: from, Voters: rejoin.VoterSet{At: rejoin.Entry{Term: 1, Index: index}, Members: voters}}}
}

// The new member ID is ready once it knows that the swap is over, and the leader may then
// be lost. A member that does not know would ask for the old member ID's vote for ever.
func TestAMemberLearnsFromAPeerThatAJointSwapIsOver(t *testing.T) {
	log := swapLog(t, nil, 1)
	p := &Peer{feeds: new(feed.Source), Config: Config{Log: log, Directory: cluster.NewDirectory(time.Now), Logger: slog.New(slog.DiscardHandler), WindowSize: 2}}
	p.hosts = emptyRegister()
	p.beginSearch()
	p.sit()
	p.member.advance()
	if !p.member.applied.joint() || !p.Voting() {
		t.Fatalf("it should vote, in a joint configuration: %v", p.member.applied.conf)
	}

	p.hear("peer", reply(2, false, log.Standing().LastIndex, []cluster.MemberID{memberID0, memberID1, newMemberID}))
	p.reviewMemberID()
	if p.member.advance(); p.member.applied.joint() {
		t.Errorf("it still needs the old member ID: %v", p.member.applied.conf)
	}
}

func TestALogIsKeptUntilEveryVoterDoesWithoutIt(t *testing.T) { synctest.Test(t, testForgotten) }

func testForgotten(t *testing.T) {
	voters, earlier := []cluster.MemberID{memberID0, memberID1}, []cluster.MemberID{memberID0, memberID1, oldMemberID}
	for name, c := range map[string]struct {
		second *heartbeatReply
		want   bool
	}{
		"both know":         {reply(1, true, 9, voters), true},
		"one does not":      {reply(1, true, 8, earlier), false},
		"one has no leader": {reply(1, false, 9, voters), false},
		"one is silent":     {reply(3, true, 9, voters), false},
	} {
		p := &Peer{Config: Config{Self: cluster.Node{ID: 2}, Log: swapLog(t, nil, 0), Directory: cluster.NewDirectory(time.Now)}}
		p.hosts = emptyRegister()
		p.beginSearch()
		for _, r := range []*heartbeatReply{reply(0, true, 9, voters), c.second} {
			r.Kept = voters // so that each is the voter's own host
			p.hear("peer", r)
		}
		if got := p.forgotten(); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
