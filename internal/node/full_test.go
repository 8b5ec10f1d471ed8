package node_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// These show that a nearly full disk is a fault of its own node only.

// A filling disk says that it has no room while full is set.
type filling struct {
	vfs.FS
	full *atomic.Bool
}

func (f filling) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.full.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
}

func fillingOn(id int, full *atomic.Bool) func(*node.Config) {
	return func(cfg *node.Config) {
		if int(cfg.ID) == id {
			cfg.FS = filling{cfg.FS, full}
		}
	}
}

func TestARebuildPassesOverANearlyFullNode(t *testing.T) {
	const dead, cramped = 3, 2
	var full atomic.Bool
	play(t, nodetest.Options{Nodes: 6, Configure: fillingOn(cramped, &full)}, func(s *stage) {
		s.create(0, manyShards, 2000)
		mend := s.lose(rpc.Blob, cramped, anyNode)
		s.Crash(dead)
		s.eventually("a move began", func() bool { return s.usage(cramped).MissingBlobs > 0 })
		full.Store(true)
		time.Sleep(2 * time.Second)
		mend()
		s.eventually("the rebuild ended", func() bool { return s.held(dead) == 0 && !s.moving() })

		before := s.held(cramped)
		full.Store(false)
		s.eventually("the node got its share", func() bool { return s.held(cramped) > before && !s.moving() })
	})
}

func TestANearlyFullNodeFetchesNothingUntilItHasRoom(t *testing.T) {
	var full atomic.Bool
	full.Store(true)
	play(t, nodetest.Options{Nodes: 3, Configure: fillingOn(2, &full)}, func(s *stage) {
		time.Sleep(2 * time.Second)
		s.create(0, manyShards, 2000)
		if fetched := s.measure(func() { time.Sleep(5 * time.Second) })[rpc.Blob].frames; fetched > 0 || s.usage(2).MissingBlobs != manyShards {
			s.t.Errorf("it lacks %d bodies, and asked for %d", s.usage(2).MissingBlobs, fetched)
		}
		full.Store(false)
		s.AwaitReady()
	})
}

func TestANodeThatJoinsNearlyFullIsMadeNoMember(t *testing.T) {
	const newcomer = 3
	var full atomic.Bool
	full.Store(true)
	play(t, nodetest.Options{Nodes: 3, Configure: fillingOn(newcomer, &full)}, func(s *stage) {
		leader, _, dead := s.roles()
		s.Crash(dead)
		time.Sleep(30 * time.Second)
		s.Add()
		isMember := func() bool {
			return slices.ContainsFunc(s.Nodes[leader].Status().Nodes, func(m node.Summary) bool { return m.ID == newcomer && m.Sequencer })
		}
		if time.Sleep(5 * time.Second); isMember() {
			s.t.Fatal("the nearly full node is a member")
		}
		full.Store(false)
		s.eventually("it to be a member, now that it has room", isMember)
	})
}

// Revoking a runaway agent's token is the first remedy for disks that fill, and it writes the table of tokens.
func TestSystemShardsAreWrittenThoughEveryDiskIsNearlyFull(t *testing.T) {
	var full atomic.Bool
	full.Store(true)
	play(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) { cfg.FS = filling{cfg.FS, &full} }}, func(s *stage) {
		time.Sleep(2 * time.Second)
		s.Run("ann put plan LONG => unavailable")
		ctx, cancel := context.WithTimeout(s.t.Context(), 4*time.Second)
		defer cancel()
		table := readgate.Write{Shard: readgate.SystemShard("table"), Content: make([]byte, 100<<10)}
		_, err := s.Nodes[0].Gateway().Commit(ctx, gateway.CommitRequest{Session: readgate.SystemSession("test"), Forced: true, Writes: []readgate.Write{table}})
		s.must(err)
	})
}
