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

func TestStalePlanThatWasNeverRejectedDoesNotPassWhileANodeIsSilent(t *testing.T) {
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				leader, lost, next := s.roles()
				s.Run(readAndDecided)
				lose(s, lost)
				s.on(next, "other get plan => v3 2", "other put more x => accepted v4", "agent get plan => v3 2")
				s.Run("sleep 10s")
				s.on(next, "agent put plan old key=k => stale_read plan:v1>v3", "agent put plan old key=l => stale_read plan:v1>v3")
				s.on(leader, "owner put plan 3 => accepted v5")
				s.on(next, "agent get plan => v5 3", "agent put plan new key=m => accepted v6")
			})
		})
	}
}

func TestCancellationThatDiesWithItsNodeLetsNoUnrejectedPlanPass(t *testing.T) {
	playOn(t, []int{3}, nil, func(s *stage) {
		leader, lost, next := s.roles()
		s.Run(readAndDecided)
		g, receipt := s.fetch(leader, gateway.ReadRequest{Session: "agent", Shard: "plan", Call: 1})
		g.Announce(receipt)
		g.Settle(receipt, true)
		s.Kill(lost)
		s.on(next, "agent put plan old => stale_read plan:v1>v3", "agent get plan => v3 2", "agent put plan new => accepted v4")
	})
}
