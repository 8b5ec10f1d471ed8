package node_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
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
		s.stopsWith(1, consensus.ErrReplaced)
		s.startHost(2, 1, disk, withKey(7))
		s.awaitReady(0, 2)
		s.on(0, "auditor get plan => v2 2")
	})
}

func TestAnEmptiedNodeOfTwoThatHasLostItsBarsServesNoOldData(t *testing.T) {
	play(t, nodetest.Options{Nodes: 2, Configure: keyed}, func(s *stage) {
		s.replaceOneOfTwo()
		s.startHost(0, 0, vfs.NewMem(), keyed)
		s.Restart(1)
		time.Sleep(20 * time.Second)
		got := s.Do("bob get plan node=0")
		knownbug.Open(s.t, "replaced-host-leads-emptied-peer", got == "unavailable", "it answered %s", got)
	})
}
