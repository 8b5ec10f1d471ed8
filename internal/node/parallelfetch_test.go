package node_test

import (
	"testing"
	"time"

	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

func TestAFetchHelpsACommitThoughAnEarlierOneOfItsShardIsStillInFlight(t *testing.T) {
	const rejected = "stale_read plan:v1>v2"
	for name, c := range map[string]struct {
		second          gateway.ReadRequest
		late, delivered bool
		want            string
	}{
		"answered in time": {second: agentsPlan, delivered: true, want: "accepted v3"},
		"late too":         {second: agentsPlan, late: true, delivered: true, want: rejected},
		"not delivered":    {second: agentsPlan, want: rejected},
		"of another shard": {second: gateway.ReadRequest{Session: "agent", Shard: "other"}, delivered: true, want: rejected},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				leader, a, b := s.roles()
				s.Run(rejectedOnce)
				slow, first := s.fetch(a, agentsPlan)
				quick, second := s.fetch(b, c.second)
				if c.late {
					s.on(leader, "agent arrive upload", "sleep 10ms")
				}
				quick.Announce(second)
				if quick.Settle(second, c.delivered); !c.late {
					s.on(leader, "sleep 5ms", "agent arrive upload", "sleep 10ms")
				}
				slow.Announce(first)
				slow.Settle(first, true)
				s.on(leader, "agent put plan x arrival=upload => "+c.want)
			})
		})
	}
}

func TestAFetchHelpsACommitThoughANeedlessOneOfAnotherShardIsStillInFlight(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, a, _ := s.roles()
		s.Run(rejectedOnce + `
			owner put notes 1 => accepted v3
			agent get notes   => v3 1
			agent put notes x => stale_read plan:v1>v2`)
		slow, again := s.fetch(a, gateway.ReadRequest{Session: "agent", Shard: "notes"})
		s.on(leader, "agent get plan => v2 2", "agent arrive upload", "sleep 10ms")
		slow.Announce(again)
		slow.Settle(again, true)
		got := s.begin(leader, "agent put notes x arrival=upload")()
		knownbug.Open(t, "parallel-fetch-backdates-commit", got == "accepted v4", "got %s", got)
	})
}

func TestARejectionForAFetchInFlightNamesNoShardThatWasFetchedInTime(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, a, _ := s.roles()
		s.Run(rejectedOnce + `
			owner put notes 1 => accepted v3
			agent get notes   => v3 1
			owner put notes 2 => accepted v4
			agent put other x => stale_read notes:v3>v4 plan:v1>v2`)
		slow, again := s.fetch(a, gateway.ReadRequest{Session: "agent", Shard: "notes"})
		s.on(leader, "agent get plan => v2 2", "sleep 5ms", "agent arrive upload", "sleep 10ms")
		slow.Announce(again)
		slow.Settle(again, true)
		s.on(leader, "agent put other x arrival=upload => stale_read notes:v3>v4")
	})
}

func TestAFetchFromBeforeTheRejectionDoesNotStandForOneInFlight(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, a, b := s.roles()
		s.Run("owner put plan 1 => accepted v1 \n agent get plan => v1 1 \n owner put plan 2 => accepted v2")
		early := agentsPlan
		early.Arrived = time.Now()
		s.Run("sleep 50ms \n agent put plan x => stale_read plan:v1>v2")
		slow, first := s.fetch(a, agentsPlan)
		quick, second := s.fetch(b, early)
		quick.Announce(second)
		quick.Settle(second, true)
		s.on(leader, "sleep 5ms", "agent arrive upload", "sleep 10ms")
		slow.Announce(first)
		slow.Settle(first, true)
		s.on(leader, "agent put plan x arrival=upload => stale_read plan:v1>v2")
	})
}
