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
		holders, disks := s.Nodes[a].Map().Groups[0].Replicas, map[int]*vfs.MemFS{last: s.copyOfDisk(last)}
		for _, id := range holders {
			disks[int(id)] = s.copyOfDisk(int(id))
		}
		if disks[a] != nil || disks[b] != nil {
			s.t.Fatalf("some of the holders %v are members", holders)
		}
		s.on(a, "ann put budget 800 + put extra x => accepted v2", "sleep 100ms")
		for i, disk := range disks {
			s.Crash(i)
			s.Disks[i] = disk
		}
		time.Sleep(15 * time.Second)
		for i := range disks {
			s.Restart(i)
		}
		s.eventually("the bundles were given up", func() bool { return s.Nodes[a].GiveUpBundles(s.t.Context()) == nil })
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
		disks := map[int]*vfs.MemFS{}
		for i := range 16 {
			s.on(a, fmt.Sprintf("ann put note%d x => accepted v%d", i, i+1))
		}
		time.Sleep(70 * time.Second)
		for _, id := range s.Nodes[a].Map().Groups[0].Replicas {
			disks[int(id)] = s.copyOfDisk(int(id))
		}
		s.on(a, "ann put extra x => accepted v17", "sleep 100ms")
		for i, disk := range disks {
			s.Crash(i)
			s.Disks[i] = disk
		}
		time.Sleep(2 * time.Minute)
		s.Restart(last)
		for i := range disks {
			s.Restart(i)
		}
		s.eventually("the bundles were given up", func() bool { return s.Nodes[a].GiveUpBundles(s.t.Context()) == nil })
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
