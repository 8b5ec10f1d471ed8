package node_test

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// swapCut lets the swap of member IDs reach one peer, and loses all that follows it.
type swapCut struct {
	transport.Network
	peer *atomic.Pointer[string]
	sent *atomic.Bool
}

func (n swapCut) Send(to string, lane transport.Lane, frame []byte) bool {
	if p := n.peer.Load(); p != nil && *p == to {
		if n.sent.Load() {
			return true
		}
		n.sent.Store(rpc.Kind(frame[0]) == rpc.Raft && hasSwap(frame))
	}
	return n.Network.Send(to, lane, frame)
}

func hasSwap(frame []byte) bool {
	for i := range min(128, len(frame)) {
		m := new(pb.Message)
		if proto.Unmarshal(frame[i:], m) != nil || m.GetType() != pb.MsgApp {
			continue
		}
		for _, e := range m.GetEntries() {
			c := new(pb.ConfChange)
			if e.GetType() == pb.EntryConfChangeV2 || e.GetType() == pb.EntryConfChange && proto.Unmarshal(e.GetData(), c) == nil && c.GetType() == pb.ConfChangeAddNode {
				return true
			}
		}
	}
	return false
}

// startTwin starts a node with a number of the cluster's at the address "twin".
func (s *stage) startTwin(id int, disk vfs.FS) *node.Node {
	s.t.Helper()
	cfg := node.Config{
		ClusterID: "test", ID: cluster.NodeID(id), Address: "twin",
		FS: disk, Dir: "/data", Network: s.Net.Attach("twin"), Logger: slog.New(slog.DiscardHandler), MemoryBytes: 64 << 20,
	}
	for i := range s.Nodes {
		if i != id {
			cfg.Seeds = append(cfg.Seeds, nodetest.Address(i))
		}
	}
	twin, err := node.Start(cfg)
	if err != nil {
		s.t.Fatal(err)
	}
	return twin
}

func TestReplacedHostComesBackDuringTheSwap(t *testing.T) {
	var peer atomic.Pointer[string]
	var sent atomic.Bool
	play(t, nodetest.Options{Nodes: 3, Configure: func(c *node.Config) { c.Network = swapCut{c.Network, &peer, &sent} }}, func(s *stage) {
		a, b, c := s.roles()
		A, B, C := nodetest.Address(a), nodetest.Address(b), nodetest.Address(c)
		s.on(a, "agent put plan one => accepted v1")
		s.Net.Partition([]string{A, B, "twin"}, []string{C}) // c is taken to be gone for good
		time.Sleep(30 * time.Second)
		peer.Store(&B)
		twin := s.startTwin(c, vfs.NewMem())
		defer twin.Close()
		for i := 0; !sent.Load(); i++ {
			if time.Sleep(hop); i > 60_000 {
				t.Fatal("no swap")
			}
		}
		time.Sleep(5 * hop)
		s.Net.Heal()
		s.Net.Partition([]string{A, "twin"}, []string{B, C})
		peer.Store(nil)
		time.Sleep(10 * time.Second)
		// Each side has two of the node IDs, and neither may take that for a majority.
		s.on(a, "agent put plan two => unavailable")
		s.Net.Heal()
		s.Stop(c)
		time.Sleep(20 * time.Second)
		s.on(b, "auditor get plan => v1 one", "auditor put plan three => accepted v2")
		s.on(a, "auditor get plan => v2 three")
	})
}

// Peers remember how far a number's disk has come, and that was last the twin's.
func TestAHostThatOutlivesItsReplacementIsTrustedAgain(t *testing.T) {
	play(t, nodetest.Options{Nodes: 2}, func(s *stage) {
		s.on(0, "agent put plan one => accepted v1")
		s.Net.Partition([]string{nodetest.Address(0), "twin"}, []string{nodetest.Address(1)})
		twin := s.startTwin(1, vfs.NewMem())
		time.Sleep(10 * time.Second)
		s.on(0, "auditor get plan => unavailable")
		if w := twin.Status().Waiting; w == nil || w.Command != "readgate cluster vouch 1" {
			t.Fatalf("the new host says %+v", w)
		}
		s.must(twin.Vouch(s.t.Context(), 1))
		s.on(0, "sleep 2s", "agent put plan two => accepted v2")
		if err := twin.Close(); err != nil {
			t.Error(err)
		}
		time.Sleep(3 * time.Second) // the term that knew the twin ends
		s.Net.Heal()
		s.vouchForOneOfAPair(1)
		s.AwaitReady()

		old := s.Disks[0].CrashClone(vfs.CrashCloneCfg{})
		time.Sleep(time.Second)
		s.Crash(0, 1)
		s.Disks[0] = old
		s.Restart(0)
		s.Restart(1)
		s.vouchForOneOfAPair(0)
		s.AwaitReady()
		s.on(0, "auditor get plan => v3 two") // v3 is the floor
	})
}

// A node that has just started has no map, and its seeds name the old address.
func TestAMajorityResumesThoughOneOfItHasMoved(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.on(0, "agent put plan one => accepted v1")
		s.Kill(0)
		s.Crash(1, 2)
		s.Restart(0)
		moved := s.startTwin(1, s.Disks[1])
		defer moved.Close()
		s.refuse(0) // the directory has left its host, and so its note
		if err := s.vouch(0, 1); err != nil {
			t.Fatal(err)
		}
		s.AwaitReady()
		s.on(0, "auditor get plan => v2 one") // v2 is the floor
	})
}
