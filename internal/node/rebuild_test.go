package node_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// These show that a rebuild ends, whatever the load and however much there is to fetch.

// A distant network takes a second for each frame of a copy or a body, while far is set.
type distant struct {
	transport.Network
	far *atomic.Bool
}

func (n distant) Send(to string, lane transport.Lane, frame []byte) bool {
	if lane != transport.Bulk || !n.far.Load() {
		return n.Network.Send(to, lane, frame)
	}
	time.AfterFunc(time.Second, func() { n.Network.Send(to, lane, frame) })
	return true
}

func (s *stage) wipe(node int) {
	s.Crash(node)
	s.Disks[node] = vfs.NewCrashableMem()
	s.Restart(node)
}

func TestARebuildEndsThoughEachCopyOutlastsTheLog(t *testing.T) {
	var far atomic.Bool
	shortLog := func(cfg *node.Config) {
		cfg.LogBytes, cfg.SegmentBytes, cfg.CheckpointEvery, cfg.Network = 48<<10, 16<<10, 200*time.Millisecond, distant{cfg.Network, &far}
	}
	play(t, nodetest.Options{Nodes: 3, Configure: shortLog}, func(s *stage) {
		leader, _, wiped := s.roles()
		far.Store(true)
		s.wipe(wiped)
		written, told := 0, ""
		for began := time.Now(); s.usage(wiped).Partitions < 16; written++ {
			if time.Since(began) > 40*time.Second {
				s.t.Fatalf("it has %d partitions", s.usage(wiped).Partitions)
			}
			s.mustAccept(fmt.Sprintf("task%d put doc%d %s node=%d", written, written, strings.Repeat("x", 900), leader))
			if reasons := s.Nodes[wiped].Reasons().String(); strings.Contains(reasons, " left.") {
				told = reasons
			}
			time.Sleep(30 * time.Millisecond)
		}
		if !strings.Contains(told, "It has fetched") {
			s.t.Errorf("it never said how long it would take: %q", told)
		}
		far.Store(false)
		s.AwaitReady()
		s.replaceOtherDisks(wiped)
		s.expectShards(written, 900)
	})
}

// replaceOtherDisks wipes and rebuilds the others in turn, so that they end up with only what one node had.
func (s *stage) replaceOtherDisks(kept int) {
	for _, other := range s.all() {
		if other != kept {
			mend := s.lose(rpc.Copy, other, 3-kept-other)
			mendBodies := s.lose(rpc.Blob, other, 3-kept-other)
			s.wipe(other)
			s.AwaitReady()
			mend()
			mendBodies()
		}
	}
}

func TestMoreBodiesThanAReplicaListsAreCountedAndFetchedInBatches(t *testing.T) {
	const shards = 500
	little := func(cfg *node.Config) { cfg.MemoryBytes = 16 << 20 }
	play(t, nodetest.Options{Nodes: 3, Configure: little}, func(s *stage) {
		leader, _, wiped := s.roles()
		s.create(leader, shards, 1100)
		mend := s.lose(rpc.Blob, wiped, anyNode)
		s.wipe(wiped)
		s.eventually("every body was counted", func() bool { return s.usage(wiped).MissingBlobs == shards })
		if s.Nodes[wiped].Ready() {
			s.t.Fatal("it is ready without its bodies")
		}
		calls := s.measure(func() {
			mend()
			s.AwaitReady()
		})[rpc.Blob].frames
		if missing := s.usage(wiped).MissingBlobs; calls > shards/5 || missing != 0 {
			s.t.Errorf("it made %d calls, and lacks %d bodies", calls, missing)
		}
		s.replaceOtherDisks(wiped)
		s.expectShards(shards, 1100)
	})
}

func TestABodyThatIsLostWithItsNameIsFetchedAgain(t *testing.T) {
	smallFiles := func(cfg *node.Config) { cfg.SegmentBytes = 1 }
	play(t, nodetest.Options{Nodes: 3, Configure: smallFiles}, func(s *stage) {
		_, damaged, _ := s.roles()
		s.Run("agent put plan " + marked("body") + " => accepted v1 \n sleep 1s")
		s.rot(damaged, "body")
		names, err := s.Disks[damaged].List("/data/blobs")
		s.must(err)
		for _, name := range names {
			if strings.HasSuffix(name, ".index") {
				s.must(s.Disks[damaged].Remove("/data/blobs/" + name))
			}
		}
		time.Sleep(20 * time.Second) // until the scrub begins
		s.awaitRepair(damaged, "body")
	})
}
