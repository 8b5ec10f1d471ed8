package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// In these a host runs Raft on an operator's word, with no proof that shuts another host out.

// staysOneCluster commits through a node, and then reads through one that is cut off from it.
func (s *stage) staysOneCluster(commits, reads int) {
	s.t.Helper()
	time.Sleep(20 * time.Second)
	s.on(commits, "ann get plan => v1 1", "ann put plan 2 => accepted v2")
	got := s.Do(fmt.Sprint("bob get plan node=", reads))
	knownbug.Open(s.t, "vouch-or-founder-beside-another-host", got == "unavailable", "the other side answered %s", got)
}

func TestACopyOnAnotherHostMustProveItsDisk(t *testing.T) {
	for name, c := range map[string]struct {
		key   func(*node.Config)
		moved bool
	}{
		"at another address": {keyed, true},
		"with another key":   {withKey(7), false},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3, Configure: keyed}, func(s *stage) {
				knows, original, misses := s.roles()
				s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
				s.split(knows, original)
				copied := s.copyOfDisk(original)
				s.on(knows, "owner put plan 2 => accepted v2")
				twin := original
				if c.moved {
					twin = s.addHost(original, copied, c.key)
				} else { // the original's name now leads to the copy
					s.Crash(original)
					s.split(knows)
					s.startHost(original, original, copied, c.key)
				}
				s.refuse(twin, misses)
				if w := s.Nodes[twin].Status().Waiting; w == nil || !strings.Contains(w.Reason, "make sure that no other host") {
					s.t.Errorf("it says %+v", w)
				}
				s.Stop(original)
				s.Net.Heal()
				s.on(misses, "sleep 10s", "auditor get plan => v2 2")
			})
		})
	}
}

func TestSoundDisksServeOnceAllHaveNewAddresses(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.Crash(s.all()...)
		seeds := func(cfg *node.Config) {
			cfg.Seeds = []string{nodetest.Address(3), nodetest.Address(4), nodetest.Address(5)}
		}
		for id, disk := range s.Disks {
			s.addHost(id, disk, seeds)
		}
		s.AwaitReady()
		s.on(3, "auditor get plan => v1 1")
	})
}

// A host that has only been given up makes a majority with the second voter that is away.
func TestAVouchForANewHostBesideTheOldOneLeavesOneCluster(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		away, replaced, stays := s.roles()
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.split(away, replaced)
		successor := s.addHost(replaced, vfs.NewMem())
		time.Sleep(5 * time.Second)
		if w := s.Nodes[successor].Status().Waiting; w == nil || !strings.Contains(w.Reason, "make sure that no other host") {
			s.t.Errorf("it says %+v", w)
		}
		if err := s.vouch(successor, replaced); err != nil {
			s.t.Fatal(err)
		}
		s.staysOneCluster(away, stays)
	})
}

// The clone has the original's key, and its side of the network reaches it by the original's name.
func TestACloneAtItsOriginalsAddressLosesNoCommit(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		knows, original, misses := s.roles()
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.split(knows, original)
		copied := s.copyOfDisk(original)
		s.on(knows, "owner put plan 2 => accepted v2")
		s.Crash(original)
		s.split(knows)
		s.startHost(original, original, copied)
		s.on(misses, "bob get plan within=20s => unavailable")
	})
}
