package consensus

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"readgate/internal/core/cluster"
	"readgate/internal/storage/raftlog"
)

// reconfigure applies an entry that changes the members. A ConfChangeV2 goes into
// a joint configuration or out of it. A ConfChange that promotes a seat also
// removes any other voter of its node: that is the swap in one entry; see seat.go.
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
	before := a.voters()
	a.conf, a.confIndex = node.ApplyConfChange(change), e.GetIndex()
	if single, ok := change.AsV1(); ok && single.GetType() == pb.ConfChangeAddNode {
		promoted := cluster.Seat(single.GetNodeId())
		if old := seatOf(promoted.Node(), before); old != 0 && old != promoted {
			a.conf = node.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(old))})
		}
	}
	return nil
}

// voters returns the voters as they will be once any joint swap is over.
func (a *applied) voters() []cluster.Seat {
	voters := make([]cluster.Seat, len(a.conf.GetVoters()))
	for i, id := range a.conf.GetVoters() {
		voters[i] = cluster.Seat(id)
	}
	slices.Sort(voters)
	return voters
}

// joint reports whether the voters from before a swap still need a majority too.
func (a *applied) joint() bool { return len(a.conf.GetVotersOutgoing()) > 0 }

// votes reports whether the map grants seat, and it counts in every majority.
func (a *applied) votes(seat cluster.Seat) bool {
	return a.grants(seat) && slices.Contains(a.conf.GetVoters(), uint64(seat)) &&
		(!a.joint() || slices.Contains(a.conf.GetVotersOutgoing(), uint64(seat)))
}

func (a *applied) grants(seat cluster.Seat) bool {
	n := a.cluster.Node(seat.Node())
	return n != nil && n.Seat == seat
}

// seatOf returns a node's seat among the voters, or 0. It never has two.
func seatOf(id cluster.NodeID, voters []cluster.Seat) cluster.Seat {
	if i := slices.IndexFunc(voters, func(s cluster.Seat) bool { return s.Node() == id }); i >= 0 {
		return voters[i]
	}
	return 0
}

// committedRoll returns the voters as of a log's commit index. It puts the changes
// through a Raft node that is never stepped, and so says and stores nothing.
func committedRoll(log *raftlog.Log) (roll, error) {
	hard, conf, _ := log.InitialState() // these are in memory
	next, _ := log.FirstIndex()
	node, err := raft.NewRawNode(&raft.Config{
		ID: 1, Storage: log, Logger: raftLogger{slog.New(slog.DiscardHandler)},
		ElectionTick: leaseTicks, HeartbeatTick: heartbeatTicks, MaxInflightMsgs: 1,
	})
	if err != nil {
		return roll{}, err
	}
	a := &applied{conf: conf}
	for next <= hard.GetCommit() {
		entries, err := log.Entries(next, hard.GetCommit()+1, cutPointEveryBytes)
		if err != nil {
			return roll{}, err
		}
		for _, e := range entries {
			if next = e.GetIndex() + 1; e.GetType() == pb.EntryNormal {
				continue
			}
			if err := a.reconfigure(e, node); err != nil {
				return roll{}, err
			}
		}
	}
	term, err := log.Term(hard.GetCommit())
	return roll{hard.GetCommit(), term, a.voters()}, err
}
