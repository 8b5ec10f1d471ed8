package node_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/consensus/hosts"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// replaceOneOfTwo has a new host take node 1's place and commit v2. All are then off. It returns that host's disk, and node 0's bars.
func (s *stage) replaceOneOfTwo() (disk vfs.FS, bars cluster.Roster) {
	s.t.Helper()
	s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
	s.Crash(1)
	disk = vfs.NewMem()
	successor := s.addHost(1, disk, withKey(7))
	time.Sleep(10 * time.Second)
	s.must(s.vouch(successor, 1))
	s.awaitReady(0, successor)
	s.on(0, "owner put plan 2 => accepted v2", "sleep 1s")
	bars = s.Nodes[0].KnownBars()
	s.Stop(successor)
	s.Crash(0)
	return disk, bars
}

func TestAnEmptiedNodeOfTwoRefusesTheHostThatWasReplaced(t *testing.T) {
	play(t, nodetest.Options{Nodes: 2, Configure: keyed}, func(s *stage) {
		disk, bars := s.replaceOneOfTwo()
		s.startHost(0, 0, vfs.NewMem(), keyed, func(cfg *node.Config) { cfg.KeptBars = bars })
		s.Restart(1)
		s.on(0, "sleep 20s", "bob get plan => unavailable")
		if kept := s.Nodes[0].KnownBars(); len(kept.Replaced) != 1 {
			s.t.Errorf("with no leader, the bars have become %+v", kept)
		}
		s.startHost(2, 1, disk, withKey(7))
		s.stopsWith(1, hosts.ErrReplaced)
		s.vouchForOneOfAPair(0)
		s.awaitReady(0, 2)
		s.on(0, "auditor get plan => v3 2") // v3 is the floor
	})
}

func TestAnEmptiedNodeOfTwoThatHasLostItsBarsServesNoOldData(t *testing.T) {
	play(t, nodetest.Options{Nodes: 2, Configure: keyed}, func(s *stage) {
		s.replaceOneOfTwo()
		s.startHost(0, 0, vfs.NewMem(), keyed)
		s.Restart(1)
		s.refuse(0, 1)
	})
}

// The bars are those of a history that was given up after a wrong vouch.
func TestBarsKeptFromAnotherHistoryShutNobodyOut(t *testing.T) {
	for name, bar := range map[string]func(id int) cluster.Roster{
		"key": func(id int) cluster.Roster {
			return cluster.Roster{Replaced: []cluster.HostID{101 + 2*cluster.HostID(id)}}
		},
		"number": func(id int) cluster.Roster { return cluster.Roster{Removed: []cluster.NodeID{cluster.NodeID(id)}} },
	} {
		for _, role := range []string{"leader", "follower"} {
			t.Run(name+" of the "+role, func(t *testing.T) {
				play(t, nodetest.Options{Nodes: 3, Configure: keyed}, func(s *stage) {
					sound, emptied, follower := s.roles()
					if role == "follower" {
						sound = follower
					}
					s.Run("owner put plan 1 => accepted v1")
					s.Crash(emptied)
					s.startHost(emptied, emptied, vfs.NewMem(), keyed, func(cfg *node.Config) { cfg.KeptBars = bar(sound) })
					time.Sleep(10 * time.Second)
					for id, n := range s.Nodes {
						if bars := n.KnownBars(); !bars.IsZero() {
							s.t.Fatalf("node %d bars %+v", id, bars)
						}
					}
					s.awaitReady(0, 1, 2)
					s.on(emptied, "auditor get plan => v1 1")
				})
			})
		}
	}
}

func TestAnOldDiskFollowsNoHostThatWasReplaced(t *testing.T) {
	play(t, nodetest.Options{Nodes: 2, Configure: keyed}, func(s *stage) {
		s.Run("owner put other 1 => accepted v1 \n sleep 1s")
		s.Crash(0, 1)
		old := s.copyOfDisk(0)
		s.startHost(0, 0, old, keyed, func(cfg *node.Config) { cfg.KeptBars.Replaced = []cluster.HostID{103} })
		s.Restart(1)
		s.on(1, "sleep 20s", "bob get other => unavailable")
	})
}
