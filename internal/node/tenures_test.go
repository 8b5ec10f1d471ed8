package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/base/timing"
	"readgate/internal/core/placement"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// These show who is granted a tenure, and that a grant is neither forgotten nor kept secret; see consensus/hosts.go.

func TestAWaitingSecondHostTakesNoVoteAway(t *testing.T) {
	for name, diskOf := range map[string]func(*stage, int) *vfs.MemFS{
		"on an empty disk": func(*stage, int) *vfs.MemFS { return vfs.NewMem() },
		"on a copy":        (*stage).copyOfDisk,
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				stays, member, absent := s.roles()
				s.on(stays, "owner put plan 1 => accepted v1")
				s.addHost(member, diskOf(s, member))
				time.Sleep(5 * time.Second)
				s.Crash(absent)
				time.Sleep(time.Second)
				s.split(member)
				time.Sleep(2 * timing.LiveWithin)
				s.Net.Heal()
				s.on(stays, "sleep 3s", "auditor get plan => v1 1")
				s.Kill(member)
				time.Sleep(2 * timing.LiveWithin)
				s.Restart(member)
				s.on(stays, "sleep 5s", "auditor get plan => v1 1")
			})
		})
	}
}

// The empty host is at the recorded address, and has no use for a tenure while there is no leader.
func TestAnEmptyOriginalDoesNotHoldUpTheProofsBesideItsCopy(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		a, original, b := s.roles()
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.Crash(s.all()...)
		twin := s.addHost(original, s.Disks[original])
		s.Restart(a)
		time.Sleep(5 * time.Second)
		if err := s.vouch(twin, original); err != nil {
			s.t.Fatal(err)
		}
		time.Sleep(time.Second)
		s.Disks[original] = vfs.NewCrashableMem()
		s.Restart(original)
		time.Sleep(time.Second)
		s.Restart(b)
		s.awaitReady(a, b, twin)
	})
}

// Nobody sends heartbeats to a node that is no member, so its replies cannot pass its grants on.
func TestAFormerMemberThatHasGrantedAwayTheLeadersTenureFindsALeader(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		leader, former, _ := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		twin := len(s.Nodes)
		s.split(former, twin)
		s.addHost(leader, s.copyOfDisk(leader))
		time.Sleep(5 * time.Second)
		s.Net.Cut(nodetest.Address(former), nodetest.Address(twin)) // so the two elect nobody
		if err := s.vouch(twin, leader); err != nil {
			s.t.Fatal(err)
		}
		time.Sleep(200 * time.Millisecond)
		s.Stop(twin)
		s.Crash(former)
		s.Net.Heal()
		time.Sleep(placement.DefaultGoneAfter + 10*time.Second)
		s.restart(former)
		s.on(former, "auditor get plan => v1 1")
	})
}

// The follower's disk loses no entry and no vote, only the grant.
func TestAnOldDiskBesideANoteStillRefusesAnEarlierTenure(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		original, stays, forgets := s.roles()
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.split(original)
		s.Net.Partition([]string{nodetest.Address(stays)}, []string{nodetest.Address(forgets)}) // so the copy's vote is needed
		time.Sleep(3 * time.Second)
		old := s.copyOfDisk(forgets)
		twin := s.addHost(original, s.copyOfDisk(original))
		time.Sleep(timing.ElectionWait / 2) // it has its proof, and has yet to resume
		s.Kill(forgets)
		s.split(original, forgets)
		s.Disks[forgets] = old
		s.Restart(forgets)
		time.Sleep(20 * time.Second)
		s.on(stays, "ann get plan => v1 1", "ann put plan 2 => accepted v2")
		s.on(forgets, "bob get plan => unavailable")
		s.Stop(original)
		s.Net.Heal()
		s.awaitReady(stays, forgets, twin)
	})
}

func TestAHostWhoseDiskHasStalledCanBeReplacedWhileItRuns(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			playOnDisks(t, 3, func(s *stage, disks *syncTimes) {
				a, replaced, b := s.roles()
				if role == "leader" {
					a, replaced = replaced, a
				}
				s.Run("owner put plan 1 => accepted v1")
				disks.set(stalled, replaced)
				time.Sleep(2 * timing.StalledAfter)
				successor := s.addHost(replaced, vfs.NewMem())
				s.awaitReady(successor)
				disks.set(0, replaced)
				time.Sleep(5 * time.Second)
				s.onlyOneSideServes(replaced, successor, a, b)
			})
		})
	}
}

// There is no leader to give the second host the place.
func TestAHostWhoseDiskAnswersAgainKeepsItsPlaceBesideOneThatWaits(t *testing.T) {
	playOnDisks(t, 3, func(s *stage, disks *syncTimes) {
		stays, member, absent := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		s.addHost(member, vfs.NewMem())
		time.Sleep(5 * time.Second)
		s.Crash(absent)
		disks.set(stalled, member)
		time.Sleep(4 * timing.StalledAfter)
		disks.set(0, member)
		s.on(stays, "sleep 3s", "auditor get plan => v1 1")
	})
}

// The empty host has the tenure, but has not caught up, so its replies give the other node no proof.
// The original's do. That is now the older disk of a pair, and leaves its place to the host that was vouched for.
func TestASecondHostThatCountsForNothingDoesNotKeepTheOriginalUnheard(t *testing.T) {
	play(t, nodetest.Options{Nodes: 2}, func(s *stage) {
		const reboots, original = 0, 1
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.split(original)
		mend := s.lose(rpc.Raft, anyNode, anyNode)
		twin := s.addHost(original, vfs.NewMem())
		time.Sleep(10 * time.Second)
		s.must(s.vouch(twin, original))
		time.Sleep(5 * time.Second)
		s.Crash(reboots)
		mend()
		s.Restart(reboots)
		time.Sleep(time.Second)
		s.Net.Heal()
		s.awaitReady(reboots, twin)
		s.refuse(original)
		s.on(reboots, "auditor get plan => v1 1")
	})
}

// The stalled member keeps the leader in office, and would later commit its own replacement.
func TestAStalledHostIsNotReplacedWithoutAMajorityOfTheOthers(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ thirdDies, stallEnds time.Duration }{{2800 * ms, 10_000 * ms}, {0, 3300 * ms}, {0, 3600 * ms}, {0, 3900 * ms}} {
		t.Run(fmt.Sprint("the third dies after ", c.thirdDies, " of ", c.stallEnds), func(t *testing.T) {
			disks := new(syncTimes)
			play(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) { keyed(cfg); disks.slow(cfg) }}, func(s *stage) {
				leader, member, third := s.roles()
				s.Run("owner put plan 1 => accepted v1")
				s.addHost(member, vfs.NewMem(), withKey(7))
				time.Sleep(3 * time.Second)
				disks.set(stalled, member)
				time.Sleep(c.thirdDies)
				s.Crash(third)
				time.Sleep(c.stallEnds - c.thirdDies)
				disks.set(0, member)
				s.on(leader, "sleep 5s", "auditor get plan => v1 1")
			})
		})
	}
}

func TestTwoNodesThatEachReplaceTheOtherDoNotBothServe(t *testing.T) {
	play(t, nodetest.Options{Nodes: 2}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.split(0, len(s.Nodes))
		besideFirst, besideSecond := s.addHost(1, vfs.NewMem()), s.addHost(0, vfs.NewMem())
		time.Sleep(20 * time.Second)
		s.on(0, "ann get plan => unavailable")
		s.on(1, "bob get plan => unavailable")
		if w := s.Nodes[besideFirst].Status().Waiting; w == nil || !strings.Contains(w.Reason, "make sure that no other host has its number") {
			s.t.Fatalf("the new host says %+v", w)
		}
		s.Stop(besideSecond)
		s.Stop(1)
		s.must(s.vouch(besideFirst, 1))
		s.awaitReady(0, besideFirst)
		s.on(besideFirst, "auditor get plan => v1 1")
	})
}

func TestTwoNodesWhoseDisksBothStallKeepTheirPlaces(t *testing.T) {
	for name, diskOf := range map[string]func(*stage, int) *vfs.MemFS{
		"beside empty hosts": func(*stage, int) *vfs.MemFS { return vfs.NewMem() },
		"beside copies":      (*stage).copyOfDisk,
	} {
		t.Run(name, func(t *testing.T) {
			playOnDisks(t, 2, func(s *stage, disks *syncTimes) {
				s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
				disks.set(stalled, 0, 1)
				time.Sleep(5 * time.Second)
				a, b := s.addHost(0, diskOf(s, 0)), s.addHost(1, diskOf(s, 1))
				time.Sleep(10 * time.Second)
				disks.set(0, 0, 1)
				time.Sleep(5 * time.Second)
				s.Stop(a)
				s.Stop(b)
				s.awaitReady(0, 1)
				s.on(0, "auditor get plan => v1 1")
			})
		})
	}
}
