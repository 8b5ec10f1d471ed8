package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
)

// Heartbeats queue behind entries, so a leader that cannot get its entries out is replaced. But one operation
// cannot be split, and a rejection may name megabytes of stale reads, which would take the next leader as long.
// While such an entry is on its way, each heartbeat therefore goes on a second lane too.
// To Raft that is only a message that arrives twice.

// longOpBytes is what one operation must add to a batch. A batch that load has made long does not count.
const longOpBytes = 256 << 10

// overtake sends a copy of a heartbeat past a long entry, if one is in flight.
func (o *leaderState) overtake(heartbeat *pb.Message) {
	recent := func(f flight) bool { return time.Since(f.longAt) < timing.OvertakeTicks*timing.RaftTick }
	to := cluster.MemberID(heartbeat.GetTo()).Node()
	// A leader that hears nothing must fall silent, since the news that it has stepped down waits behind the entry too.
	if !slices.ContainsFunc(o.flying, recent) || o.ticks-o.answered[to] > timing.OvertakeUnansweredTicks {
		return
	}
	// While Raft probes a follower, it sends the entry again for each answer.
	o.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == heartbeat.GetTo() && p.State == tracker.StateReplicate {
			o.RPC.Overtake(o.address(to), rpc.Raft, o.enclose(heartbeat))
		}
	})
}
