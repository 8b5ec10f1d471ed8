package consensus

import (
	"log/slog"
	"testing"

	"readgate/internal/base/timing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestAFollowerThatIsFarBehindGetsEveryEntryACatchUpBudgetAtATime(t *testing.T) {
	const leader, follower, term, last uint64 = 1, 2, 1, 10_000
	memory := raft.NewMemoryStorage()
	must(t, memory.ApplySnapshot(&pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		Index: new(GenesisIndex), Term: new(term), ConfState: &pb.ConfState{Voters: []uint64{leader, follower}},
	}}))
	for index := GenesisIndex + 1; index <= last; index++ {
		must(t, memory.Append([]*pb.Entry{{Index: &index, Term: new(term), Data: []byte("small")}}))
	}
	must(t, memory.SetHardState(&pb.HardState{Term: new(term), Commit: new(last)}))
	storage := &budgetedLog{Storage: memory}
	node, err := raft.NewRawNode(&raft.Config{
		ID: leader, Storage: storage, Applied: last, Logger: raftLogger{slog.New(slog.DiscardHandler)},
		ElectionTick: timing.LeaseTicks, HeartbeatTick: timing.HeartbeatTicks, MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 512,
	})
	must(t, err)
	// turn gives the leader the follower's answer, and returns the entries that it then sends.
	turn := func(answer *pb.Message) (sent []*pb.Entry) {
		storage.renew(last)
		answer.From, answer.To, answer.Term = new(follower), new(leader), new(term+1)
		must(t, node.Step(answer))
		for node.HasReady() {
			ready := node.Ready()
			for _, m := range ready.Messages {
				if sent = append(sent, m.GetEntries()...); m.GetType() == pb.MsgSnap {
					t.Fatal("it sent a snapshot")
				}
			}
			must(t, memory.Append(ready.Entries))
			node.Advance(ready)
		}
		return sent
	}

	must(t, node.Campaign())
	turn(&pb.Message{Type: new(pb.MsgVoteResp)})
	answer := &pb.Message{Type: new(pb.MsgAppResp), Index: new(last), Reject: new(true), RejectHint: new(GenesisIndex), LogTerm: new(term)}
	for has := GenesisIndex; has <= last; {
		sent := turn(answer)
		if len(sent) == 0 || len(sent) > int(catchUpBudget/costPerEntry)+entriesPerRead || sent[0].GetIndex() != has+1 {
			t.Fatalf("a follower with %d entries was sent %d more", has, len(sent))
		}
		has += uint64(len(sent))
		answer = &pb.Message{Type: new(pb.MsgAppResp), Index: new(has)}
	}
}
