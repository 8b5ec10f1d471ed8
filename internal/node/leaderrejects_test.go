package node_test

import (
	"testing"
	"time"

	"readgate/internal/node/nodetest"
)

// The follower has yet to hear of the write, so it judges that there is nothing to take.
func TestOneFetchMendsAnEmptyTakeThatOnlyTheLeaderFindsStale(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, lost, next := s.roles()
		s.Kill(lost)
		s.on(leader, "sleep 2s", "owner put plan 1 => accepted v1", "agent get plan => v1 1", "sleep 5s")
		s.Net.SetPath(nodetest.Address(next), nodetest.Address(leader), slow(20*time.Millisecond))
		write := s.begin(leader, "owner put plan 2")
		take := s.begin(next, "agent take queue/ mine/ key=k")
		if written, taken := write(), take(); written != "accepted v2" || taken != "stale_read plan:v1>v2" {
			s.t.Fatalf("the write got %s, and the take %s", written, taken)
		}
		s.on(leader, "sleep 1s", "agent get plan => v2 2", "sleep 1s", "agent take queue/ mine/ key=l => nothing_to_take")
	})
}
