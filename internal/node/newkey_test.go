package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// These show what a host with a new key needs before it takes a voter's place.

// The old host could still run beyond a cut, where its name leads to it and the other's to a new host.
func TestANewHostUnderTheNameOfOneOfTwoWaitsForAVouch(t *testing.T) {
	for name, stop := range map[string]func(*stage){
		"beside a running peer":  func(s *stage) { s.Crash(1) },
		"beside a rebooted peer": func(s *stage) { s.Crash(0, 1); s.Restart(0) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 2, Configure: keyed}, func(s *stage) {
				s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
				stop(s)
				time.Sleep(3 * time.Second)
				s.startHost(1, 1, vfs.NewMem(), withKey(7))
				time.Sleep(20 * time.Second)
				s.on(0, "ann get plan => unavailable")
				if w := s.Nodes[1].Status().Waiting; w == nil || !strings.Contains(w.Reason, "make sure that no other host has its number") {
					s.t.Fatalf("the new host says %+v", w)
				}
				if w := s.Nodes[0].Status().Waiting; w != nil && w.Command != "" {
					s.must(s.vouch(0, 0))
					time.Sleep(5 * time.Second)
				}
				s.must(s.vouch(1, 1))
				s.awaitReady(0, 1)
				s.on(1, "auditor get plan => "+map[string]string{"beside a running peer": "v1 1", "beside a rebooted peer": "v2 1"}[name]) // v2 is the floor
			})
		})
	}
}

func TestOneOfTwoThatKeepsItsKeyAndNameButLosesItsDiskWaitsForAVouch(t *testing.T) {
	play(t, nodetest.Options{Nodes: 2, Configure: keyed}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.Crash(1)
		s.startHost(1, 1, vfs.NewMem(), keyed)
		s.vouchForOneOfAPair(1)
		s.awaitReady(0, 1)
		s.on(1, "auditor get plan => v1 1")
	})
}

// The two sides of the cut take turns, since here an address leads to one host at a time.
func TestEmptyClonesOnBothSidesOfAPairLoseNoCommit(t *testing.T) {
	play(t, nodetest.Options{Nodes: 2, Configure: keyed}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.Crash(1)
		s.startHost(1, 1, vfs.NewMem(), keyed)
		s.vouchForOneOfAPair(1)
		s.awaitReady(0, 1)
		s.on(0, "owner put plan 2 => accepted v2")
		s.Stop(1)
		s.Crash(0)
		s.Restart(1)
		s.startHost(0, 0, vfs.NewMem(), keyed)
		s.refuse(0, 1)
	})
}

// The third member's stalled disk keeps the leader in office, and commits nothing.
func TestAStalledHostIsNotReplacedBesideAStalledThird(t *testing.T) {
	disks := new(syncTimes)
	play(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) { keyed(cfg); disks.slow(cfg) }}, func(s *stage) {
		defer disks.set(0, s.all()...)
		leader, member, third := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		disks.set(stalled, third)
		time.Sleep(5 * time.Second)
		disks.set(stalled, member)
		time.Sleep(4 * time.Second)
		s.addHost(member, vfs.NewMem(), withKey(8))
		time.Sleep(6 * time.Second)
		disks.set(0, member)
		s.on(leader, "sleep 10s", "auditor get plan => v1 1")
	})
}

// The new host is heard while the leader is still in office, and the old one then has its name back.
func TestAMemberThatIsNeededOutlastsANewHostUnderItsName(t *testing.T) {
	for _, nodes := range []int{2, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: nodes, Configure: keyed}, func(s *stage) {
				s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
				leader := int(s.Nodes[0].Status().Leader)
				member := (leader + 1) % nodes
				if nodes == 3 {
					s.Crash((leader + 2) % nodes)
					time.Sleep(2 * time.Second)
				}
				s.Kill(member)
				s.startHost(member, member, vfs.NewMem(), withKey(8))
				time.Sleep(8 * time.Second)
				s.Stop(member)
				s.Restart(member)
				s.on(leader, "sleep 10s", "auditor get plan => v1 1")
			})
		})
	}
}

// pointsToNewHost checks that a node's status sends the operator to the host that asks for a vouch.
func (s *stage) pointsToNewHost(from, id int) {
	s.t.Helper()
	want := fmt.Sprintf("Node %d answers from a new host, at %s, and may need a vouch: run readgate cluster status there.", id, nodetest.Address(id))
	if w := s.Nodes[from].Status().Waiting; w == nil || !strings.Contains(w.Reason, want) {
		s.t.Errorf("node %d says %+v", from, w)
	}
	if w := s.Nodes[id].Status().Waiting; w == nil || w.Command == "" || !strings.Contains(w.Reason, "make sure that no other host has its number") {
		s.t.Errorf("the new host says %+v", w)
	}
}

func TestTheSurvivorOfTwoNamesTheHostThatNeedsAVouch(t *testing.T) {
	play(t, nodetest.Options{Nodes: 2, Configure: keyed}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.Crash(1)
		s.startHost(1, 1, vfs.NewMem(), withKey(8))
		time.Sleep(20 * time.Second)
		s.pointsToNewHost(0, 1)
		s.Crash(1)
		time.Sleep(5 * time.Second)
		if w := s.Nodes[0].Status().Waiting; w == nil || w.Reason != "Node 0 is waiting for node 1." {
			s.t.Errorf("once that host is off, node 0 says %+v", w)
		}
	})
}

// formingPair replaces a cluster of three by a new one, whose node 2 is lost at the moment of the founding.
func (s *stage) formingPair() {
	s.Crash(0, 1, 2)
	founder, disk := []cluster.Node{{Address: nodetest.Address(0), MemberID: cluster.NewMemberID(0, 0)}}, vfs.NewMem()
	s.must(node.Format(disk, "/data", "test", 0, placement.Genesis(founder, 16, cluster.Settings{Replicas: 3, MaxReads: 10})))
	s.startHost(0, 0, disk, withKey(100))
	s.startHost(1, 1, vfs.NewMem(), withKey(102))
	s.startHost(2, 2, vfs.NewMem(), withKey(104))
	s.eventually("the founding", func() bool { return s.Nodes[0].Found(s.t.Context(), consensus.Founding{ByInit: true}) == nil })
	s.Crash(2)
	time.Sleep(10 * time.Second)
}

// Two of the three first members have then lost their disks.
func TestEveryNodeOfAFormingClusterNamesAHostThatNeedsAVouch(t *testing.T) {
	for i := range 4 {
		again, vouched := i%2, []int{0, 1, 2, 2}[i]
		t.Run(fmt.Sprint("node ", again, ", vouching for ", vouched), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				s.formingPair()
				s.Crash(again)
				s.startHost(again, again, vfs.NewMem(), withKey(8))
				s.startHost(2, 2, vfs.NewMem(), withKey(104))
				time.Sleep(20 * time.Second)
				s.pointsToNewHost(1-again, again)
				if w := s.Nodes[2].Status().Waiting; w == nil || w.Command != "readgate cluster vouch 2" {
					s.t.Fatalf("node 2 says %+v", w)
				}
				s.must(s.vouch(2, vouched))
				s.awaitReady(0, 1, 2)
			})
		})
	}
}

func TestAHostOfAFormingClusterThatKeepsItsKeyButLosesItsDiskWaitsForAVouch(t *testing.T) {
	for emptied := range 2 {
		t.Run(fmt.Sprint("node ", emptied), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				s.formingPair()
				s.Crash(emptied)
				s.startHost(emptied, emptied, vfs.NewMem(), withKey(100+2*cluster.HostID(emptied)))
				s.startHost(2, 2, vfs.NewMem(), withKey(104))
				s.vouchForOneOfAPair(emptied)
				s.awaitReady(0, 1, 2)
			})
		})
	}
}

// The map of a pair has no keys until both have run format 6.
func TestAPairWithNoRecordedKeysTellsANewKeyFromAnOldOne(t *testing.T) {
	for name, key := range map[string]cluster.HostID{"old key": 103, "new key": 8} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 2}, func(s *stage) {
				s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
				s.Crash(1)
				s.startHost(1, 1, vfs.NewMem(), withKey(key))
				time.Sleep(20 * time.Second)
				if key%2 == 0 {
					s.on(0, "ann get plan => unavailable")
					s.pointsToNewHost(0, 1)
					s.must(s.vouch(0, 1))
				} else {
					if w := s.Nodes[1].Status().Waiting; w != nil && strings.Contains(w.Reason, "was last on another host") {
						s.t.Errorf("the old host says %+v", w)
					}
					s.vouchForOneOfAPair(1)
				}
				s.awaitReady(0, 1)
				s.on(1, "auditor get plan => v1 1")
			})
		})
	}
}
