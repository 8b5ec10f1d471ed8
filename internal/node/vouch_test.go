package node_test

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"readgate/internal/consensus"
	"readgate/internal/node/nodetest"
)

// Three of five have a commit. After a power cut one of them is gone, and one has an old disk that nobody can expose.
func TestVouchingAgainGivesUpNoLongerLog(t *testing.T) {
	for remedy, want := range map[string]string{"vouch for it": "v3 2", "give it up": "v3 1"} { // v3 is the floor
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

// The same, for an operator who talks to one node, vouches again for whichever still asks, and then runs the commands that the statuses name.
func TestDoingAsEveryStatusAsksLosesNoCommitThatARunningNodeHas(t *testing.T) {
	play(t, nodetest.Options{Nodes: 5, Replicas: 5}, func(s *stage) {
		const gone, knows, forgets, via, other, commits = 0, 1, 2, 3, 4, 20
		s.on(gone, "ann put budget 100 => accepted v1", "sleep 1s")
		old := s.copyOfDisk(forgets)
		s.Crash(via, other)
		for i := range commits {
			s.on(gone, fmt.Sprintf("ann put budget spent%d => accepted v%d", i, i+2))
		}
		s.Crash(gone, knows, forgets)
		s.Disks[forgets] = old
		s.Net.Partition([]string{nodetest.Address(knows)}, []string{nodetest.Address(forgets)})
		for _, i := range []int{knows, forgets, via, other} {
			s.Restart(i)
		}
		time.Sleep(5 * time.Second)
		asks := func(i int) string { return cmp.Or(s.Nodes[i].Status().Waiting, new(consensus.Waiting)).Command }
		behind := []int{forgets, via, other}
		for _, i := range append(behind, knows) {
			if asks(i) == "" {
				s.t.Fatalf("node %d asks for no vouch", i)
			}
		}
		for _, i := range behind {
			s.must(s.vouch(via, i))
		}
		time.Sleep(4 * time.Second)
		for _, i := range behind {
			if asks(i) != "" {
				_ = s.vouch(via, i) // it may be refused
			}
		}
		s.on(via, "bob get budget within=20s => unavailable") // only the node that has had no vouch has the commits

		for _, i := range behind {
			var named int
			if _, err := fmt.Sscanf(asks(i), "readgate cluster vouch %d", &named); err == nil {
				_ = s.vouch(via, named) // several name the same one
			}
		}
		s.on(via, fmt.Sprintf("bob get budget within=20s => v%d spent%d", commits+2, commits-1), "sleep 2s") // at the floor
		s.on(via, "ann put notes more => session_pruned", "ann reset => done", fmt.Sprintf("ann put notes more => accepted v%d", commits+3))
		s.Stop(knows) // which fails if it has stopped by itself
	})
}
