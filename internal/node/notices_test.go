package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

func TestACancellationThatGot503(t *testing.T) {
	for _, dies := range []bool{false, true} {
		t.Run(fmt.Sprint("its node dies: ", dies), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				leader, a, _ := s.roles()
				s.Run(`ann put budget 900 => accepted v1
					bob get budget        => v1 900
					ann put budget 300    => accepted v2
					bob put budget 850    => stale_read budget:v1>v2`)
				g := s.Nodes[leader].Gateway()
				_, receipt, err := g.Read(s.t.Context(), gateway.ReadRequest{Session: "bob", Shard: "budget", Call: 1})
				if err != nil {
					s.t.Fatal(err)
				}
				g.Announce(receipt)
				g.Settle(receipt, true)

				mend := s.lose(rpc.Submission, a, anyNode)
				ctx, cancel := context.WithTimeout(s.t.Context(), 4*time.Second)
				defer cancel()
				if s.Nodes[a].Gateway().Cancel(ctx, "bob", 1) == nil {
					s.t.Fatal("the notice got through")
				}
				if dies {
					s.Kill(a)
				}
				mend()
				time.Sleep(5 * time.Second)
				s.Run("bob put budget 850 => stale_read budget:v1>v2")
			})
		})
	}
}

func TestACancellationOutlivesItsNodeHoweverLongItsAgentThinks(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, a, _ := s.roles()
		s.Run(rejectedOnce)
		s.answerFetch(leader, gateway.ReadRequest{Session: "agent", Shard: "plan", Call: 1})
		s.lose(rpc.Submission, a, anyNode)
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
		defer cancel()
		if s.Nodes[a].Gateway().Cancel(ctx, "agent", 1) == nil {
			s.t.Fatal("the notice got through")
		}
		s.Kill(a)
		s.on(leader, "sleep 11m", "agent put plan old => stale_read plan:v1>v2")
	})
}

func TestACancellationAtANodeThatStaysCutOff(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, a, b := s.roles()
		s.Run(rejectedOnce)
		g, receipt := s.fetch(leader, gateway.ReadRequest{Session: "agent", Shard: "plan", Call: 1})
		g.Announce(receipt)
		g.Settle(receipt, true)
		s.Net.Partition([]string{nodetest.Address(a)}, []string{nodetest.Address(leader), nodetest.Address(b)})
		ctx, cancel := context.WithTimeout(s.t.Context(), 4*time.Second)
		defer cancel()
		if s.Nodes[a].Gateway().Cancel(ctx, "agent", 1) == nil {
			s.t.Fatal("the notice got through")
		}
		got := s.Do(fmt.Sprint("agent put plan old node=", b))
		knownbug.Open(s.t, "kb11-lost-cancellation", got != "accepted v3", "the stale write got %s", got)
	})
}
