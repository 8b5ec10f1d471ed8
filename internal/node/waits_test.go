package node_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/core/placement"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// In each of these a majority of the members is up with all the commits, and waits. It must say
// for whom, and serve once that node is back.

func (s *stage) soundMajorityServes(via, missing int) {
	s.t.Helper()
	time.Sleep(30 * time.Second)
	got := s.Do(fmt.Sprint("auditor get plan node=", via))
	knownbug.Open(s.t, "KB21", got == "v1 1", "a sound majority answered %s", got)
	if w := s.Nodes[via].Status().Waiting; got != "unavailable" || w == nil || len(w.For) == 0 {
		s.t.Fatalf("it answered %s, and says %+v", got, w)
	}
	s.Restart(missing)
	s.awaitReady(via, missing)
	s.on(via, "auditor get plan => v1 1")
}

func TestAMajorityServesAfterAPowerCutWithOneMemberAway(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1")
		s.Crash(s.all()...)
		s.Restart(0)
		s.Restart(1)
		s.soundMajorityServes(0, 2)
	})
}

func TestAMajorityServesWhenOneOfAPairStopsAndTheThirdReturns(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1")
		s.Kill(2)
		time.Sleep(placement.DefaultExcuseAfter + 5*time.Second)
		s.Kill(1)
		s.Restart(2)
		s.soundMajorityServes(0, 1)
	})
}

func TestAMajorityServesWhenOneOfAPairLosesPowerWhileTheOtherIsStopped(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1")
		s.Kill(2)
		time.Sleep(longEnoughForAPair)
		s.evict(0)
		s.Crash(1)
		s.Restart(0)
		s.Restart(1)
		got := s.Do("auditor get plan within=30s node=1")
		knownbug.Open(s.t, "pair-needs-absent-member", got == "v1 1", "a sound majority answered %s", got)
		s.waitsFor(1, 2)
		s.must(s.vouch(1, 1))
		s.awaitReady(0, 1)
		s.on(1, "owner put plan 2 => session_pruned", "auditor put notes x => session_pruned")
		s.on(1, "auditor reset => done", "auditor get plan => v2 1", "auditor put plan 2 => accepted v3") // v2 is the floor
	})
}

// Nodes 0 and 1 start on the same disks as in the test above, and hear the same.
func TestAPairWaitsForAThirdThatMayHaveStoodIn(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1")
		s.Kill(2)
		time.Sleep(longEnoughForAPair)
		s.evict(0)
		snapshot := s.copyOfDisk(1)
		s.Restart(2)
		s.on(1, "owner put plan 2 within=30s => accepted v2")
		s.Crash(1, 2)
		s.Disks[1] = snapshot
		s.Restart(0)
		s.Restart(1)
		s.on(1, "auditor get plan within=30s => unavailable")
		s.waitsFor(1, 2)
		s.restart(2)
		s.on(1, "auditor get plan => v2 2")
	})
}

func TestAMajorityOfFiveServesWhenAThirdRebootsWhileTwoAreDown(t *testing.T) {
	play(t, nodetest.Options{Nodes: 5, Replicas: 5}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1")
		s.Crash(4)
		time.Sleep(placement.DefaultExcuseAfter + 5*time.Second)
		s.Crash(3, 2)
		s.Restart(2)
		s.soundMajorityServes(2, 3)
	})
}

func TestAMajorityServesAfterAFurtherLossDuringASwap(t *testing.T) {
	cut := swapCut{peer: new(atomic.Pointer[string]), sent: new(atomic.Bool)}
	play(t, nodetest.Options{Nodes: 3, Configure: func(c *node.Config) { c.Network = swapCut{c.Network, cut.peer, cut.sent} }}, func(s *stage) {
		leader, lost, emptied := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		s.Crash(emptied)
		s.Disks[emptied] = vfs.NewCrashableMem()
		cut.peer.Store(new(nodetest.Address(lost)))
		s.Restart(emptied)
		s.awaitSwap(cut)
		s.Kill(lost)
		cut.peer.Store(nil)
		s.soundMajorityServes(leader, lost)
	})
}

func TestAMajorityServesAfterAPowerCutBesideAnEmptiedMemberAtANewAddress(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3, Configure: keyed}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.Crash(s.all()...)
		s.Restart(0)
		s.Restart(1)
		moved := s.addHost(2, vfs.NewMem(), keyed)
		got := s.Do("auditor get plan within=20s node=0")
		knownbug.Open(s.t, "emptied-moved-member-blocks", got == "v1 1", "a sound majority answered %s", got)
		s.must(s.vouch(0, 0))
		s.must(s.vouch(1, 1))
		s.awaitReady(0, 1, moved)
		s.on(moved, "auditor get plan => v2 1") // v2 is the floor
	})
}
