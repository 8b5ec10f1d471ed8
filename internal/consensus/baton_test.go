package consensus

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport/memnet"
)

func TestLongStepsMakeANodeSlowOnlyIfTheyHoldUpItsHeartbeats(t *testing.T) {
	for step, slow := range map[time.Duration]bool{2 * timing.RaftTick: false, 20 * timing.RaftTick: true} {
		t.Run(step.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := memnet.New(1)
				t.Cleanup(network.Close)
				var nodes []cluster.Node
				for id := range cluster.NodeID(3) {
					nodes = append(nodes, cluster.Node{ID: id, Address: fmt.Sprint("node", id), MemberID: cluster.NewMemberID(id, 0)})
				}
				genesis := placement.Genesis(nodes, 1, cluster.Settings{Replicas: 3})
				genesis.Version = cluster.NewestVersion
				var busy *Peer
				for _, self := range nodes {
					self.MemberID, self.Incarnation = 0, 1
					busy = startNode(t, vfs.NewMem(), self, genesis, rpc.New(self.Address, network.Attach(self.Address))).peer
					busy.Directory.Speak(genesis.Version)
				}
				time.Sleep(3 * time.Second)
				done := make(chan struct{})
				var work func()
				end := time.Now().Add(10 * time.Second)
				work = func() {
					if time.Sleep(step); time.Now().Before(end) {
						busy.post(work)
					} else {
						close(done)
					}
				}
				busy.post(work)
				if <-done; busy.Directory.Slow(busy.Self.ID) != slow {
					t.Errorf("want slow to be %t", slow)
				}
			})
		})
	}
}
