package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"readgate/internal/cluster"
	"readgate/internal/raftlog"
)

// reconfigure applies an entry that changes the members.
func (a *applied) reconfigure(e *pb.Entry, node *raft.RawNode) error {
	if e.GetType() == pb.EntryConfChange {
		change := new(pb.ConfChange)
		if err := proto.Unmarshal(e.GetData(), change); err != nil {
			return err
		}
		a.conf, a.confIndex = node.ApplyConfChange(change), a.index
		for _, id := range a.conf.GetVoters() {
			if unseats(change, id) {
				a.conf = node.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: &id})
			}
		}
		return nil
	}
	if e.GetType() == pb.EntryConfChangeV2 { // into a joint configuration, or out of it
		change := new(pb.ConfChangeV2)
		if err := proto.Unmarshal(e.GetData(), change); err != nil {
			return err
		}
		a.conf, a.confIndex = node.ApplyConfChange(change), a.index
		return nil
	}
	return nil
}

// unseats reports whether a change promotes a seat in place of a voter; see seat.go.
func unseats(change *pb.ConfChange, voter uint64) bool {
	promoted := change.GetNodeId()
	return change.GetType() == pb.ConfChangeAddNode && voter != promoted && cluster.Seat(voter).Node() == cluster.Seat(promoted).Node()
}

func (a *applied) voters() []cluster.Seat { return seats(a.conf.GetVoters()) }

// votes reports whether seat is a voter that the map grants, with no swap half done.
func (a *applied) votes(seat cluster.Seat) bool {
	return slices.Contains(a.conf.GetVoters(), uint64(seat)) && a.grants(seat) && len(a.conf.GetVotersOutgoing()) == 0
}

func (a *applied) grants(seat cluster.Seat) bool {
	n := a.cluster.Node(seat.Node())
	return n != nil && n.Seat == seat
}

func seats(ids []uint64) []cluster.Seat {
	out := make([]cluster.Seat, len(ids))
	for i, id := range ids {
		out[i] = cluster.Seat(id)
	}
	slices.Sort(out)
	return out
}

// committedRoll returns the voters as of a log's commit index, without running Raft.
func committedRoll(log *raftlog.Log) (roll, error) {
	hard, conf, _ := log.InitialState() // these are in memory
	next, _ := log.FirstIndex()
	voters := conf.GetVoters()
	for next <= hard.GetCommit() {
		entries, err := log.Entries(next, hard.GetCommit()+1, cutPointEveryBytes)
		if err != nil {
			return roll{}, err
		}
		for _, e := range entries {
			next = e.GetIndex() + 1
			change, err := voterChange(e)
			if err != nil {
				return roll{}, err
			}
			if change == nil {
				continue
			}
			voters = slices.DeleteFunc(voters, func(id uint64) bool { return id == change.GetNodeId() || unseats(change, id) })
			if change.GetType() == pb.ConfChangeAddNode {
				voters = append(voters, change.GetNodeId())
			}
		}
	}
	term, err := log.Term(hard.GetCommit())
	return roll{hard.GetCommit(), term, seats(voters)}, err
}

// voterChange returns what an entry does to the voters, or nil. A joint swap comes
// to the same as the promotion that it starts with.
func voterChange(e *pb.Entry) (*pb.ConfChange, error) {
	switch e.GetType() {
	case pb.EntryConfChange:
		change := new(pb.ConfChange)
		return change, proto.Unmarshal(e.GetData(), change)
	case pb.EntryConfChangeV2:
		joint := new(pb.ConfChangeV2)
		if err := proto.Unmarshal(e.GetData(), joint); err != nil || len(joint.GetChanges()) == 0 {
			return nil, err
		}
		return &pb.ConfChange{Type: joint.GetChanges()[0].Type, NodeId: joint.GetChanges()[0].NodeId}, nil
	default:
		return nil, nil
	}
}
