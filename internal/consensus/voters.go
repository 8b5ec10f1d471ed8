package consensus

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/rejoin"
	"readgate/internal/storage/raftlog"
)

// reconfigure applies an entry that changes the members. A ConfChangeV2 goes into
// a joint configuration or out of it. A ConfChange that promotes a member ID also
// removes any other voter of its node: that is the swap in one entry; see rejoin.go.
func (a *applied) reconfigure(e *pb.Entry, node *raft.RawNode) error {
	var change interface {
		pb.ConfChangeI
		proto.Message
	} = new(pb.ConfChange)
	if e.GetType() == pb.EntryConfChangeV2 {
		change = new(pb.ConfChangeV2)
	}
	if err := proto.Unmarshal(e.GetData(), change); err != nil {
		return err
	}
	before, learners := a.voters(), a.conf.GetLearners()
	a.conf, a.confIndex = node.ApplyConfChange(change), e.GetIndex()
	for _, voter := range a.voters() {
		if !slices.Contains(before, voter) && !slices.Contains(learners, uint64(voter)) { // one that is present is a learner first
			a.recalled = voter
		}
	}
	if single, ok := change.AsV1(); ok && single.GetType() == pb.ConfChangeAddNode {
		promoted := cluster.MemberID(single.GetNodeId())
		if old := rejoin.MemberOf(promoted.Node(), before); old != 0 && old != promoted {
			a.conf = node.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(old))})
		}
	}
	return nil
}

// noteReturn forgets the recalled voter, if the map has just taken in a new process of its node.
func (a *applied) noteReturn(before *cluster.Map) {
	if a.recalled == 0 || before == nil {
		return
	}
	was, now := before.Node(a.recalled.Node()), a.cluster.Node(a.recalled.Node())
	if was == nil || now == nil || was.Incarnation != now.Incarnation {
		a.recalled = 0
	}
}

// voters returns the voters as they will be once any joint swap is over.
func (a *applied) voters() []cluster.MemberID { return sortedMembers(a.conf.GetVoters()) }

func (a *applied) voterSet() rejoin.VoterSet {
	return rejoin.VoterSet{At: rejoin.Entry{Term: a.term, Index: a.index}, Members: a.voters(), Outgoing: sortedMembers(a.conf.GetVotersOutgoing())}
}

func sortedMembers(ids []uint64) (members []cluster.MemberID) {
	for _, id := range ids {
		members = append(members, cluster.MemberID(id))
	}
	slices.Sort(members)
	return members
}

// joint reports whether the voters from before a swap still need a majority too.
func (a *applied) joint() bool { return len(a.conf.GetVotersOutgoing()) > 0 }

// votes reports whether the map grants a member ID, and it counts in every majority.
func (a *applied) votes(memberID cluster.MemberID) bool {
	return a.grants(memberID) && slices.Contains(a.conf.GetVoters(), uint64(memberID)) &&
		(!a.joint() || slices.Contains(a.conf.GetVotersOutgoing(), uint64(memberID)))
}

func (a *applied) grants(memberID cluster.MemberID) bool {
	n := a.cluster.Node(memberID.Node())
	return n != nil && n.MemberID == memberID
}

// committedVoters returns the voters as of a log's commit index. It puts the changes
// through a Raft node that is never stepped, and so says and stores nothing.
func committedVoters(log *raftlog.Log) (rejoin.VoterSet, error) {
	hard, conf, _ := log.InitialState() // these are in memory
	next, _ := log.FirstIndex()
	node, err := raft.NewRawNode(&raft.Config{
		ID: 1, Storage: log, Logger: raftLogger{slog.New(slog.DiscardHandler)},
		ElectionTick: timing.LeaseTicks, HeartbeatTick: timing.HeartbeatTicks, MaxInflightMsgs: 1,
	})
	if err != nil {
		return rejoin.VoterSet{}, err
	}
	a := &applied{conf: conf}
	for next <= hard.GetCommit() {
		entries, err := log.Entries(next, hard.GetCommit()+1, cutPointEveryBytes)
		if err != nil {
			return rejoin.VoterSet{}, err
		}
		for _, e := range entries {
			if next = e.GetIndex() + 1; e.GetType() == pb.EntryNormal {
				continue
			}
			if err := a.reconfigure(e, node); err != nil {
				return rejoin.VoterSet{}, err
			}
		}
	}
	a.index = hard.GetCommit()
	a.term, err = log.Term(a.index)
	return a.voterSet(), err
}
