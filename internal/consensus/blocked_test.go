package consensus

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/raftlog"
)

func TestAnEntryIsNotGivenUpTwice(t *testing.T) {
	m := &cluster.Map{Partitions: []cluster.Partition{{Replicas: []cluster.NodeID{0}}}}
	report := &cluster.Report{Blocked: true, BlockedAt: 10, Furthest: 10}
	report.Stored.Add(0)
	health := map[cluster.NodeID]cluster.Health{0: {Report: report}}

	m.Losses = []cluster.Loss{{ID: 1, After: 11, Before: 100}}
	if at, err := lastCommonStop(m, health); at != 10 || err != nil {
		t.Errorf("before a later loss: %d, %v", at, err)
	}
	m.Losses = append(m.Losses, cluster.Loss{ID: 2, After: 10, Before: 200})
	if at, err := lastCommonStop(m, health); !errors.Is(err, ErrNoneLost) {
		t.Errorf("once it has been given up: %d, %v", at, err)
	}
}

func TestAPartitionsOnlyCopyCountsThoughItsNodeHasAnotherThatIsFurther(t *testing.T) {
	m := &cluster.Map{Partitions: []cluster.Partition{{Replicas: []cluster.NodeID{0}}, {Replicas: []cluster.NodeID{0, 1}}}}
	sent := heartbeat{report: cluster.Report{Blocked: true, BlockedAt: 10, Furthest: 15}}
	sent.report.Stored.Add(0)
	sent.report.Stored.Add(1)
	sent.report.Stopped.Add(0)
	var uneven heartbeat
	if err := wire.Unmarshal(wire.Marshal(&sent), &uneven); err != nil {
		t.Fatal(err)
	}
	health := map[cluster.NodeID]cluster.Health{0: {Report: &uneven.report}}
	if at, err := lastCommonStop(m, health); !errors.Is(err, ErrUneven) {
		t.Errorf("while the further partition has no other replica: %d, %v", at, err)
	}
	other := &cluster.Report{Blocked: true, BlockedAt: 10, Furthest: 10}
	other.Stored.Add(1)
	health[1] = cluster.Health{Report: other}
	if at, err := lastCommonStop(m, health); at != 10 || err != nil {
		t.Errorf("once it has one at that entry: %d, %v", at, err)
	}
}

// leaderOfAStoppedReplica has one partition. Node 0 has stopped at index 10, and nodes 1 and 2 have saved index 20.
func leaderOfAStoppedReplica(t *testing.T) *leaderState {
	log, err := raftlog.Open(pebbledb.Env{FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)}, 64<<10)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	o := &leaderState{member: &member{Peer: &Peer{}, applied: &applied{}}}
	o.Log, o.LogBytes = log, 1<<30
	o.current = &cluster.Map{Formed: true, Partitions: []cluster.Partition{{Replicas: []cluster.NodeID{0, 1, 2}, Incoming: cluster.NoNode, Outgoing: cluster.NoNode}}}
	o.reports = map[cluster.NodeID]received{}
	for i, r := range []*cluster.Report{{Durable: 10, Blocked: true, BlockedAt: 100}, {Durable: 20}, {Durable: 20}} {
		r.Node.ID = cluster.NodeID(i)
		r.Stored.Add(0)
		o.current.Nodes = append(o.current.Nodes, r.Node)
		o.reports[r.Node.ID] = received{Report: r, at: time.Now()}
	}
	return o
}

func TestTheLogIsNotCutPastAStoppedReplicaForOnesThatAreDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := leaderOfAStoppedReplica(t)
		if cut := o.cutIndex(o.savedIndexes()); cut != 20 {
			t.Errorf("while it can copy them, the cut is at %d", cut)
		}
		time.Sleep(2 * timing.LiveWithin)
		o.reports[0] = received{Report: o.reports[0].Report, at: time.Now()}
		if cut := o.cutIndex(o.savedIndexes()); cut != 10 {
			t.Errorf("once they are silent, the cut is at %d", cut)
		}
	})
}

func TestTheLogIsNotCutForCheckpointsThatWereGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := leaderOfAStoppedReplica(t)
		o.applied.index = 28
		for _, floor := range []readgate.Position{0, 1000} { // the command, and then the quarantine
			next := *o.current
			next.Losses = []cluster.Loss{{ID: 1, After: 100, Before: floor}}
			o.current = &next
			o.applied.index++
			before := o.applied.cluster
			o.applied.cluster = &next
			o.applied.noteGiveUp(before)
			if cut := o.cutIndex(o.savedIndexes()); cut > 10 {
				t.Errorf("with the floor at %d, the cut is at %d", floor, cut)
			}
		}
		for _, r := range o.reports {
			r.Durable, r.Blocked = 30, false
		}
		if cut := o.cutIndex(o.savedIndexes()); cut != 30 {
			t.Errorf("once all have saved the quarantine, the cut is at %d", cut)
		}
	})
}
