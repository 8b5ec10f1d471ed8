package node_test

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

func TestASecondHostWithALiveNodesIDDisturbsNobody(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, needed, spare := s.roles()
		s.Crash(spare)
		twin, err := node.Start(node.Config{
			ClusterID: "test", ID: cluster.NodeID(needed), Address: "twin", Seeds: []string{nodetest.Address(leader)},
			FS: vfs.NewMem(), Dir: "/data", Network: s.Net.Attach("twin"), Logger: slog.New(slog.DiscardHandler), MemoryBytes: 64 << 20,
		})
		if err != nil {
			s.t.Fatal(err)
		}
		defer twin.Close()
		for i := range 100 {
			time.Sleep(7 * hop)
			s.on(leader, fmt.Sprint("agent put plan text within=20ms => accepted v", i+1))
		}
		if twin.Ready() {
			s.t.Error("both hosts are ready")
		}
	})
}

// A tap is a network that shows what is sent on it.
type tap struct {
	transport.Network
	see func(lane transport.Lane, frame []byte)
}

func (t tap) Send(to string, lane transport.Lane, frame []byte) bool {
	t.see(lane, frame)
	return t.Network.Send(to, lane, frame)
}

func TestALateReportDoesNotBringAnEarlierIncarnationBack(t *testing.T) {
	var (
		mu        sync.Mutex
		network   transport.Network // node 3's
		heartbeat []byte            // its last
		lane      transport.Lane
	)
	configure := func(cfg *node.Config) {
		if cfg.ID != 3 {
			return
		}
		network = cfg.Network
		cfg.Network = tap{network, func(on transport.Lane, frame []byte) {
			mu.Lock()
			defer mu.Unlock()
			if rpc.Kind(frame[0]) == rpc.Heartbeat {
				lane, heartbeat = on, slices.Clone(frame)
			}
		}}
	}
	play(t, nodetest.Options{Nodes: 4, Configure: configure}, func(s *stage) {
		s.Crash(3)
		late, lane := heartbeat, lane
		s.restart(3)
		leader := s.Leader()
		epoch := s.Nodes[leader].Status().Epoch
		for range 20 {
			time.Sleep(37 * hop)
			network.Send(nodetest.Address(leader), lane, slices.Clone(late))
		}
		if now := s.Nodes[leader].Status().Epoch; now != epoch {
			s.t.Errorf("the map has gone from epoch %d to %d", epoch, now)
		}
	})
}

func TestEitherOfTwoNodesOnOneHostMayLoseItsDisk(t *testing.T) {
	play(t, nodetest.Options{Nodes: 2, Configure: func(cfg *node.Config) { cfg.OneHost = true }}, func(s *stage) {
		s.Run("reader get plan => v0 absent \n owner put plan LONG => accepted v1")
		s.replaceEveryDisk()
		s.Run("auditor get plan => v1 LONG \n reader put notes text => stale_read plan:v0>v1")
	})
}
