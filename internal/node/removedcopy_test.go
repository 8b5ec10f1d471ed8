package node_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// removeUnheard cuts a follower off and removes it. It returns that node, and another follower.
func (s *stage) removeUnheard() (lost, next int) {
	leader, lost, next := s.roles()
	id := s.Nodes[lost].Gateway().Self
	for i := range s.Nodes {
		if i != lost {
			s.Net.Cut(nodetest.Address(i), nodetest.Address(lost))
			s.Net.Cut(nodetest.Address(lost), nodetest.Address(i))
		}
	}
	s.must(s.Nodes[leader].Remove(s.t.Context(), id))
	for began := time.Now(); s.Nodes[next].Gateway().Directory.Map().Node(id) != nil; time.Sleep(time.Second) {
		if time.Since(began) > 5*time.Minute {
			s.t.Fatal("the node is still in the map")
		}
	}
	return lost, next
}

func TestRetryIsDatedByAFirstCopyAtARemovedNodeThatStillRuns(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		lost, next := s.removeUnheard()
		s.on(next, "sleep 5s", "owner put plan 1 => accepted v1", "agent get plan => v1 1", "agent put notes x => accepted v2", "owner put plan 2 => accepted v3")
		s.on(lost, "agent put plan old key=k => unavailable")
		s.on(next, "agent get plan => v3 2", "agent put plan old key=k => stale_read plan:v1>v3", "agent get plan => v3 2", "agent put plan new key=l => accepted v4")
		if testing.Short() {
			return
		}
		s.on(next, "sleep 10m", "owner get plan => v4 new", "owner put plan 3 => accepted v5")
		s.on(lost, "agent put plan old key=m => unavailable")
		s.on(next, "agent get plan => v5 3", "agent put plan old key=m => stale_read plan:v4>v5", "agent get plan => v5 3", "agent put plan new key=n => accepted v6")
		s.on(next, "owner get plan => v6 new", "owner put plan 4 => accepted v7") // the agent's read is now from after the ten minutes
		s.on(lost, "agent put plan old key=o => unavailable")
		s.on(next, "agent get plan => v7 4")
		got := s.begin(next, "agent put plan old key=o")()
		knownbug.Open(s.t, "removed-node-forgets-first-copy", got != "accepted v8", "the retry got %s", got)
	})
}

func TestRemovedNodeThatStillRunsIsMissedByNodesThatHaveStartedSince(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		lost, next := s.removeUnheard()
		for i := range s.Nodes {
			if i != lost {
				s.Kill(i)
				s.Restart(i)
				for s.Run("sleep 1s"); !s.Nodes[i].Ready(); {
					s.Run("sleep 1s")
				}
			}
		}
		s.on(next, "sleep 5s", "owner put plan 1 => accepted v1", "agent get plan => v1 1", "agent put notes x => accepted v2", "owner put plan 2 => accepted v3")
		s.on(lost, "agent put plan old key=k => unavailable")
		s.on(next, "agent get plan => v3 2", "agent put plan old key=k => stale_read plan:v1>v3", "agent get plan => v3 2", "agent put plan new key=l => accepted v4")
	})
}

// retryAfterACopyAt returns the outcome of a stale retry at one node, whose first copy another has refused.
func (s *stage) retryAfterACopyAt(stray, next int) string {
	s.on(next, "sleep 5s", "owner put plan 1 => accepted v1", "agent get plan => v1 1", "agent put notes x => accepted v2", "owner put plan 2 => accepted v3")
	s.on(stray, "agent put plan old key=k => unavailable")
	s.on(next, "agent get plan => v3 2")
	return s.begin(next, "agent put plan old key=k")()
}

func TestRetryIsDatedByAFirstCopyAtAHostThatHasLostItsPlace(t *testing.T) {
	for name, lose := range map[string]func(s *stage, leader, lost int){
		"it is replaced": func(s *stage, _, lost int) {
			s.split(lost)
			s.awaitReady(s.addHost(lost, vfs.NewMem()))
		},
		"it is cut off while it leaves": func(s *stage, leader, lost int) {
			id, directory := s.Nodes[lost].Gateway().Self, s.Nodes[leader].Gateway().Directory
			s.must(s.Nodes[leader].Remove(s.t.Context(), id))
			for directory.Map().Node(id).WrittenOff != 0 {
				time.Sleep(time.Millisecond)
			}
			for s.split(lost); directory.Map().Node(id) != nil; {
				time.Sleep(time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
				leader, lost, next := s.roles()
				lose(s, leader, lost)
				if got := s.retryAfterACopyAt(lost, next); got != "stale_read plan:v1>v3" {
					t.Errorf("the retry got %s", got)
				}
				s.on(next, "agent get plan => v3 2", "agent put plan new key=l => accepted v4")
			})
		})
	}
}

func TestRetryIsDatedByAFirstCopyAtANodeThatHasYetToJoin(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.split(3)
		got := s.retryAfterACopyAt(s.addHost(3, vfs.NewMem()), 0)
		knownbug.Open(t, "unjoined-node-forgets-first-copy", got != "accepted v4", "the retry got %s", got)
	})
}
