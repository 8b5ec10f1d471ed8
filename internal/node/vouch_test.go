package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"readgate/internal/consensus"
	"readgate/internal/node/nodetest"
)

// Three of five have a commit. After a power cut one of them is gone, and one has an old disk that nobody can expose.
func TestVouchingAgainGivesUpNoLongerLog(t *testing.T) {
	for remedy, want := range map[string]string{"vouch for it": "v2 2", "give it up": "v3 1"} { // v3 is the floor
		t.Run(remedy, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 5, Replicas: 5}, func(s *stage) {
				gone := s.Leader()
				knows, forgets, a, b := (gone+1)%5, (gone+2)%5, (gone+3)%5, (gone+4)%5
				s.on(gone, "owner put plan 1 => accepted v1", "sleep 1s")
				s.Crash(a, b)
				time.Sleep(time.Second)
				old := s.copyOfDisk(forgets)
				s.on(gone, "owner put plan 2 => accepted v2")
				s.Crash(gone, knows, forgets)
				s.Disks[forgets] = old
				s.Net.Partition([]string{nodetest.Address(knows)}, []string{nodetest.Address(forgets)})
				for _, i := range []int{knows, forgets, a, b} {
					s.Restart(i)
				}
				time.Sleep(5 * time.Second)
				s.must(s.vouch(a, forgets), s.vouch(a, a), s.vouch(a, b))
				time.Sleep(5 * time.Second)
				again := []error{s.vouch(a, a), s.vouch(a, b)}
				s.refuse(a)
				for i, id := range []int{a, b} {
					w := s.Nodes[id].Status().Waiting
					if !errors.Is(again[i], consensus.ErrAwaitsLongerLog) || w.Command != fmt.Sprint("readgate cluster vouch ", knows) {
						s.t.Fatalf("a second vouch gave %v, and the node says %+v", again[i], w)
					}
				}
				if remedy == "vouch for it" {
					s.must(s.vouch(a, knows))
				} else {
					s.Crash(knows)
					for _, i := range []int{a, b} {
						s.must(s.Nodes[a].GiveUpLongerLog(s.t.Context(), s.Nodes[i].Status().Node))
					}
				}
				s.on(a, "auditor get plan within=20s => "+want)
			})
		})
	}
}
