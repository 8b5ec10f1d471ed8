package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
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
				s.on(1, "auditor get plan => v1 1")
			})
		})
	}
}

func TestOneOfTwoThatKeepsItsKeyAndNameLosesItsDiskUnaided(t *testing.T) {
	play(t, nodetest.Options{Nodes: 2, Configure: keyed}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.Crash(1)
		s.startHost(1, 1, vfs.NewMem(), keyed)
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
		s.awaitReady(0, 1)
		s.on(0, "owner put plan 2 => accepted v2")
		s.Stop(1)
		s.Crash(0)
		s.Restart(1)
		s.startHost(0, 0, vfs.NewMem(), keyed)
		got := s.Do("bob get plan within=20s node=1")
		knownbug.Open(s.t, "vouch-or-founder-beside-another-host", got == "unavailable", "the other side answered %s", got)
	})
}
