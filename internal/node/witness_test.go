package node_test

import (
	"fmt"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
)

func TestCommitLogsTheTakeBackThatAnotherNodeHasYetTo(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		_, a, b := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		g, receipt := s.fetch(a, agentsPlan)
		g.Announce(receipt)
		g.Settle(receipt, true)
		s.lose(rpc.Submission, a, anyNode)
		g.TakeBack(receipt)
		s.on(b, "agent put plan blind key=k => unread_target plan", "agent get plan => v1 1", "agent put plan 2 key=l => accepted v2")
	})
}

func TestFirstFetchPermitsAWriteOnlyIfItWasWrittenBeforeThatArrived(t *testing.T) {
	for _, sameNode := range []bool{true, false} {
		t.Run(fmt.Sprint("at one node: ", sameNode), func(t *testing.T) {
			playOn(t, []int{3}, nil, func(s *stage) {
				_, a, b := s.roles()
				gap := 3 * hop
				if sameNode {
					b, gap = a, time.Microsecond
				}
				s.Run("owner put plan 1 => accepted v1")
				g, receipt := s.fetch(a, agentsPlan)
				time.Sleep(10 * hop)
				early := time.Now()
				time.Sleep(gap)
				g.Announce(receipt)
				g.Settle(receipt, true)
				for i, arrived := range []time.Time{early, time.Now()} {
					outcome, err := s.Nodes[b].Gateway().Commit(s.t.Context(), gateway.CommitRequest{Session: "agent", Writes: []readgate.Write{{Shard: "plan"}}, Arrived: arrived})
					if s.must(err); outcome.Verdict != []readgate.Verdict{readgate.UnreadTarget, readgate.Accepted}[i] {
						s.t.Errorf("commit %d got %v", i, outcome.Verdict)
					}
				}
			})
		})
	}
}

func TestFirstFetchThatIsWrittenAfterACommitsRollCallPermitsItNothing(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		_, a, b := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		g, receipt := s.fetch(a, agentsPlan)
		time.Sleep(2 * hop)
		commit := s.begin(b, "agent put plan blind key=k")
		time.Sleep(20 * hop)
		g.Settle(receipt, true)
		g.Announce(receipt)
		if got := commit(); got != "unread_target plan" {
			s.t.Errorf("the blind write got %s", got)
		}
	})
}
