package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/consensus/hosts"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// keyed gives each of a cluster's first hosts a key from before format 6.
func keyed(cfg *node.Config) { cfg.Host = 101 + 2*cluster.HostID(cfg.ID) }

// withKeysOfEachAge gives a test the keys of a cluster's first hosts, and one for a host that joins later.
// Keys from before format 6 are odd, and newer ones even.
func withKeysOfEachAge(t *testing.T, test func(t *testing.T, first func(*node.Config), later cluster.HostID)) {
	newlyKeyed := func(cfg *node.Config) { cfg.Host = 100 + 2*cluster.HostID(cfg.ID) }
	t.Run("old keys", func(t *testing.T) { test(t, keyed, 7) })
	t.Run("old keys and then new", func(t *testing.T) { test(t, keyed, 8) })
	t.Run("new keys", func(t *testing.T) { test(t, newlyKeyed, 8) })
}

func withKey(host cluster.HostID) func(*node.Config) {
	return func(cfg *node.Config) { cfg.Host = host }
}

// stopsWith waits until a host has failed for a reason, and closes it.
func (s *stage) stopsWith(host int, reason error) {
	s.t.Helper()
	select {
	case err := <-s.Nodes[host].Failed():
		if !errors.Is(err, reason) {
			s.t.Fatalf("host %d stopped with: %v", host, err)
		}
	case <-time.After(5 * time.Second):
		s.t.Fatalf("host %d goes on, though %v", host, reason)
	}
	s.Stop(host)
}

func TestAReplacedHostIsRefusedAndStops(t *testing.T) { withKeysOfEachAge(t, testReplacedHostStops) }

func testReplacedHostStops(t *testing.T, first func(*node.Config), later cluster.HostID) {
	play(t, nodetest.Options{Nodes: 3, Configure: first}, func(s *stage) {
		a, replaced, b := s.roles()
		s.Run("owner put plan LONG => accepted v1")
		s.split(replaced)
		successor := s.addHost(replaced, s.copyOfDisk(replaced), withKey(later))
		s.awaitReady(a, b, successor)
		s.Net.Heal()
		s.stopsWith(replaced, hosts.ErrReplaced)

		// It stays out with no leader to ask, and though its successor is silent.
		s.Stop(successor)
		s.Crash(a, b)
		s.Restart(b)
		time.Sleep(5 * time.Second)
		s.Restart(replaced)
		s.stopsWith(replaced, hosts.ErrReplaced)

		s.Restart(a)
		time.Sleep(5 * time.Second)
		s.startHost(replaced, replaced, vfs.NewMem(), withKey(later+2)) // it has joined again
		// The others have rebooted, and cannot tell it from a second host beside a successor that is only cut off.
		s.refuse(a, b)
		for _, sound := range []int{a, b} {
			if err := s.vouch(sound, sound); err != nil {
				s.t.Fatal(err)
			}
		}
		s.AwaitReady()
		s.on(replaced, "auditor get plan => v2 LONG") // v2 is the floor
	})
}

// At first the map has no keys, as after an upgrade from format 5.
func TestAHostIsNotReplacedByItsFirstKey(t *testing.T) { withKeysOfEachAge(t, testFirstKey) }

func testFirstKey(t *testing.T, first func(*node.Config), later cluster.HostID) {
	var upgraded bool
	play(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) {
		if upgraded {
			first(cfg)
		}
	}}, func(s *stage) {
		s.Run("owner put plan LONG => accepted v1")
		for _, upgraded = range []bool{true, false, true} {
			s.Kill(s.all()...)
			s.restart(s.all()...)
		}
		s.replace(2, withKey(later))
		s.Restart(2)
		s.stopsWith(2, hosts.ErrReplaced)
		s.Run("auditor get plan => v1 LONG")
	})
}

func TestARemovedNodeLeavesAndStaysOut(t *testing.T) {
	playOn(t, []int{4}, nil, func(s *stage) {
		s.Run("owner put plan LONG => accepted v1")
		removed := s.Leader()
		if err := s.Nodes[removed].Remove(s.t.Context(), cluster.NodeID(removed)); err != nil {
			s.t.Fatal(err)
		}
		select {
		case <-s.Nodes[removed].Left():
		case <-time.After(time.Minute):
			s.t.Fatal("it has not left")
		}
		if nodes := s.Nodes[removed].Status().Nodes; len(nodes) != 3 {
			s.t.Fatalf("it lists %+v", nodes)
		}
		s.Stop(removed)
		s.Restart(removed)
		s.stopsWith(removed, hosts.ErrRemoved)
		s.Run("auditor get plan => v1 LONG")
	})
}

// No map has had the lost host's key, as if it had last run before format 6.
func TestAHostThatWasLostDuringTheUpgradeIsRefusedOnceReplaced(t *testing.T) {
	for _, role := range []string{"member", "other node"} {
		t.Run(role, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
				leader, other, lost := s.roles()
				if role != "member" {
					lost = 0 + 1 + 2 + 3 - leader - other - lost
				}
				successor := s.replace(lost, withKey(8))
				s.Crash(leader) // so the record of the successor's key must last
				s.restart(leader)
				s.startHost(lost, lost, s.Disks[lost], withKey(7))
				s.stopsWith(lost, hosts.ErrReplaced)
				s.awaitReady(successor)
			})
		})
	}
}
