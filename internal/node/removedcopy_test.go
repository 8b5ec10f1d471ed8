package node_test

import (
	"testing"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

func TestRetryIsDatedByAFirstCopyAtARemovedNodeThatStillRuns(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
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
		s.on(next, "sleep 5s", "owner put plan 1 => accepted v1", "agent get plan => v1 1", "agent put notes x => accepted v2", "owner put plan 2 => accepted v3")
		s.on(lost, "agent put plan old key=k => unavailable")
		s.on(next, "agent get plan => v3 2", "agent put plan old key=k => stale_read plan:v1>v3", "agent get plan => v3 2", "agent put plan new key=l => accepted v4")
		if testing.Short() {
			return
		}
		s.on(next, "sleep 10m", "owner get plan => v4 new", "owner put plan 3 => accepted v5")
		s.on(lost, "agent put plan old key=m => unavailable")
		s.on(next, "agent get plan => v5 3")
		got := s.begin(next, "agent put plan old key=m")()
		knownbug.Open(s.t, "removed-node-forgets-first-copy", got != "accepted v6", "the retry got %s", got)
	})
}
