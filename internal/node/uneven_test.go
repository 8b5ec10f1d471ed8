package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/consensus"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// Two members have saved a commit. Its bundle's holders have lost that, and are the only replicas of some partition.
func TestMembersThatHaveSavedWhatIsGivenUpKeepTheirVotes(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		s.setGroups(1)
		a, b, last := s.roles()
		s.on(a, "ann put budget 900 => accepted v1", "sleep 25s")
		losers := append(s.holdersOfFirstGroup(a), last)
		if slices.Contains(losers, a) || slices.Contains(losers, b) {
			s.t.Fatalf("some of the holders %v are members", s.holdersOfFirstGroup(a))
		}
		s.crashAndForget(losers, func() { s.on(a, "ann put budget 800 + put extra x => accepted v2", "sleep 100ms") })
		time.Sleep(15 * time.Second)
		for _, i := range losers {
			s.Restart(i)
		}
		s.giveUpBundles(a)
		s.restartThoseThatServedLost()
		s.AwaitReady()
		for i := range s.Nodes {
			s.on(i, "dan get budget => v3 900", "dan get extra => v3 absent")
		}
		s.on(a, "dan reset => done", "dan get budget => v3 900", "dan put budget 300 => accepted v4")
	})
}

func TestLostBundlesCanBeGivenUpThoughPartitionsStoppedAtDifferentEntries(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.setGroups(1)
		s.relayOf(0)
		for i := 1; i <= 50; i++ { // each node saves its partitions one after another meanwhile
			s.on(0, fmt.Sprintf("ann put note%d x => accepted v%d", i, i), "sleep 300ms")
		}
		for i := range s.Nodes {
			s.Kill(i)
			s.must(s.Disks[i].RemoveAll("/data/" + node.BundlesDir))
		}
		for i := range s.Nodes {
			s.Restart(i)
		}
		time.Sleep(40 * time.Second)
		s.eventually("a node named the command", func() bool {
			return slices.ContainsFunc(s.Nodes, func(n *node.Node) bool { return strings.Contains(n.Reasons().String(), "give-up-bundles") })
		})
		err := s.Nodes[0].GiveUpBundles(s.t.Context())
		knownbug.Open(s.t, "uneven-stops-refuse-give-up", !errors.Is(err, consensus.ErrUneven), "giving up gave %v", err)
	})
}

func TestACrashJustAfterAGiveUpLosesNoPartition(t *testing.T) {
	seldom := func(cfg *node.Config) { cfg.CheckpointEvery, cfg.Placement.GoneAfter = time.Minute, time.Hour }
	play(t, nodetest.Options{Nodes: 6, Configure: seldom}, func(s *stage) {
		s.setGroups(1)
		a, _, last := s.roles()
		time.Sleep(2 * time.Minute)
		s.Crash(last)
		for i := range 16 {
			s.on(a, fmt.Sprintf("ann put note%d x => accepted v%d", i, i+1))
		}
		time.Sleep(70 * time.Second)
		holders := s.holdersOfFirstGroup(a)
		s.crashAndForget(holders, func() { s.on(a, "ann put extra x => accepted v17", "sleep 100ms") })
		time.Sleep(2 * time.Minute)
		s.Restart(last)
		for _, i := range holders {
			s.Restart(i)
		}
		s.giveUpBundles(a)
		s.Crash(last)
		s.restartThoseThatServedLost()
		s.Restart(last)
		s.restartThoseThatServedLost()
		s.AwaitReady()
		for i := range 16 {
			if got := s.Do(fmt.Sprint("dan get note", i, " node=", a)); !strings.HasSuffix(got, " x") {
				s.t.Error("a read got", got)
			}
		}
	})
}

func (s *stage) holdersOfFirstGroup(asked int) (holders []int) {
	for _, id := range s.Nodes[asked].Map().Groups[0].Replicas {
		holders = append(holders, int(id))
	}
	return holders
}

// crashAndForget runs f, crashes some nodes that do not lead, and puts their disks back to what they were before it.
//
// Their reports are lost meanwhile. If the leader heard of a checkpoint that they then forget,
// it could cut the log past the checkpoints that they come back with, and they would lose replicas too.
func (s *stage) crashAndForget(nodes []int, f func()) {
	s.t.Helper()
	disks := map[int]*vfs.MemFS{}
	for _, i := range nodes {
		defer s.lose(rpc.Heartbeat, i, anyNode)()
		disks[i] = s.copyOfDisk(i)
	}
	f()
	for i, disk := range disks {
		s.Crash(i)
		s.Disks[i] = disk
	}
}

func (s *stage) giveUpBundles(through int) {
	s.t.Helper()
	s.succeeds("the bundles were given up", func() error { return s.Nodes[through].GiveUpBundles(s.t.Context()) })
}

func (s *stage) restartThoseThatServedLost() {
	for range 100 {
		time.Sleep(100 * time.Millisecond)
		for i, n := range s.Nodes {
			if n != nil && len(n.Failed()) > 0 {
				s.stopsWith(i, consensus.ErrServedLost)
				s.Restart(i)
			}
		}
	}
}
