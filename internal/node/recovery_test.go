package node_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// These show that one node's catching up does not hold up the agents of the others.

// create makes shards of some size, each in a commit of its own.
func (s *stage) create(node, shards, bytes int) {
	content := strings.Repeat("x", bytes)
	for i := range shards {
		s.mustAccept(fmt.Sprintf("task%d put doc%d %s node=%d", i, i, content, node))
	}
}

// A leader that wakes answers every heartbeat that its successor has sent it, and
// Raft would answer each of those with a message full of the entries that it lacks.
func TestALeaderThatWakesIsNotSentTheLogOnceForEachHeartbeat(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, survivor, _ := s.roles()
		s.Net.Pause(nodetest.Address(leader))
		mend := s.lose(rpc.Raft, anyNode, leader) // so that the successor has yet to find where their logs match
		time.Sleep(time.Second)
		mend()
		missed := s.measure(func() { s.create(survivor, 1000, 900) })[rpc.Raft].bytes
		sent := s.measure(func() {
			s.Net.Resume(nodetest.Address(leader))
			time.Sleep(time.Second)
		})[rpc.Raft].bytes
		if sent > 3*missed {
			s.t.Errorf("it missed %d bytes, and was sent %d", missed, sent)
		}
		s.AwaitReady()
	})
}

func TestALeaderGoesOnOrderingWhileItReadsItsLogFromASlowDisk(t *testing.T) {
	var slowNode, slowReads atomic.Int64
	slowNode.Store(anyNode)
	slowDisk := func(cfg *node.Config) {
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/raft/") && slowNode.Load() == int64(cfg.ID) {
				slowReads.Add(1)
				time.Sleep(hop / 2)
			}
			return nil
		}))
	}
	play(t, nodetest.Options{Nodes: 3, Configure: slowDisk}, func(s *stage) {
		leader, follower, _ := s.roles()
		s.Net.Pause(nodetest.Address(follower))
		s.create(leader, 4000, 900)
		slowNode.Store(int64(leader))
		wait := s.longestWait(follower, func() { s.Net.Resume(nodetest.Address(follower)) })
		if wait > 150*time.Millisecond || slowReads.Load() < 1000 {
			s.t.Errorf("a request took %v, while the leader read %d records", wait, slowReads.Load())
		}
		s.AwaitReady()
	})
}

// A narrow network carries bodies to each peer at 1 Gbit/s.
type narrow struct {
	transport.Network
	mu   sync.Mutex
	free map[string]time.Time
}

func (n *narrow) Send(to string, lane transport.Lane, frame []byte) bool {
	if lane != transport.Bulk {
		return n.Network.Send(to, lane, frame)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	backlog := max(0, time.Until(n.free[to])) + 8*time.Duration(len(frame))
	n.free[to] = time.Now().Add(backlog)
	time.AfterFunc(backlog, func() { n.Network.Send(to, lane, frame) })
	return true
}

func TestARebuildLeavesRoomOnTheNetworkForCommits(t *testing.T) {
	narrowNetwork := func(cfg *node.Config) { cfg.Network = &narrow{Network: cfg.Network, free: map[string]time.Time{}} }
	play(t, nodetest.Options{Nodes: 4, Configure: narrowNetwork}, func(s *stage) {
		const shards, shardBytes = 96, 2 << 20
		leader, gone, _ := s.roles()
		s.create(leader, shards, shardBytes)
		s.Crash(gone)
		time.Sleep(18 * time.Second) // the rebuild begins after 20
		fetched := s.measure(func() {
			for range 5 {
				if wait := s.longestWait(gone, func() {}); wait > 100*time.Millisecond {
					s.t.Errorf("a request took %v", wait)
				}
			}
		})[rpc.Blob].frames
		if fetched < shards/2 {
			s.t.Errorf("there was no rebuild: %d bodies were fetched", fetched)
		}
	})
}
