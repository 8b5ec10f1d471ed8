package node_test

import (
	"fmt"
	"testing"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/delivery"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
)

// answerFetch has a node write the answer to a fetch.
func (s *stage) answerFetch(node int, request gateway.ReadRequest) (*gateway.Gateway, gateway.Receipt) {
	g, receipt := s.fetch(node, request)
	g.Announce(receipt)
	g.Settle(receipt, true)
	return g, receipt
}

func TestCommitWaitsForTheSlowNodeThatServedItsFetch(t *testing.T) {
	for _, delay := range []time.Duration{80 * hop, 200 * hop, 400 * hop} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			playOn(t, []int{3}, nil, func(s *stage) {
				_, a, b := s.roles()
				s.Run("owner put plan 1 => accepted v1")
				s.Net.SetPath(nodetest.Address(a), nodetest.Address(b), slow(delay))
				for _, agent := range []string{"first", "second"} { // for the second, the node is known to be slow
					g, receipt := s.answerFetch(a, gateway.ReadRequest{Session: agent, Shard: "plan"})
					time.Sleep(timing.DroppedWithin / 2)
					mend := s.lose(rpc.Submission, a, anyNode)
					g.TakeBack(receipt)
					s.on(b, agent+" put plan blind key=k => unread_target plan")
					mend()
				}
				s.on(a, "second get plan => v1 1")
				s.on(b, "second put plan 2 key=l => accepted v2")
			})
		})
	}
}

func TestCommitHeedsATakeBackThatIsLoggedDuringItsRollCall(t *testing.T) {
	for name, before := range map[string]string{
		"first fetch":   "owner put other 1 => accepted v2",
		"after a write": "agent head plan => v1 \n agent put other 1 => accepted v2",
	} {
		for _, early := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", with a read after its arrival: ", early), func(t *testing.T) {
				playOn(t, []int{3}, nil, func(s *stage) {
					_, a, b := s.roles()
					s.Run("owner put plan 1 => accepted v1 \n" + before)
					s.Net.SetPath(nodetest.Address(b), nodetest.Address(a), slow(100*hop))
					g, receipt := s.answerFetch(a, agentsPlan)
					time.Sleep(timing.DroppedWithin / 2)
					request := gateway.CommitRequest{Session: "agent", Writes: []readgate.Write{{Shard: "plan"}}, Arrived: time.Now()}
					if early {
						s.on(b, "agent get nothing => v0 absent")
					}
					time.AfterFunc(30*hop, func() { g.TakeBack(receipt) })
					outcome, err := s.Nodes[b].Gateway().Commit(s.t.Context(), request)
					if s.must(err); outcome.Verdict == readgate.Accepted {
						s.t.Error("the blind write was accepted")
					}
				})
			})
		}
	}
}

func TestSlowNodeHoldsUpNoCommitThatRestsOnAnotherNodesFetch(t *testing.T) {
	playOn(t, []int{3}, nil, func(s *stage) {
		leader, a, b := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		s.answerFetch(leader, agentsPlan)
		time.Sleep(time.Minute)
		s.Net.Pause(nodetest.Address(a))
		began := time.Now()
		if s.on(b, "agent put plan 2 key=k => accepted v2"); time.Since(began) > 2*timing.BriefRollCall {
			s.t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestCommitHeedsTheTakeBackOfAnOldDownload(t *testing.T) {
	playOn(t, []int{3}, nil, func(s *stage) {
		_, a, b := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		watch := s.watchedFetch(a, delivery.Route{Download: true})
		for range 20 {
			s.on(b, "other get nothing => v0 absent")
			time.Sleep(time.Second)
		}
		s.lose(rpc.Submission, a, anyNode)
		watch.EndAt(s.Nodes[a].Gateway(), delivery.Reset, time.Now())
		s.on(b, "agent put plan blind key=k => unread_target plan")
	})
}

func TestCommitHeedsANoticeAtASlowNodeThatDidNotServeItsFetch(t *testing.T) {
	playOn(t, []int{3}, nil, func(s *stage) {
		leader, a, b := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		s.answerFetch(b, gateway.ReadRequest{Session: "agent", Shard: "plan", Call: 1})
		time.Sleep(time.Second)
		for _, to := range []int{leader, b} {
			s.Net.SetPath(nodetest.Address(a), nodetest.Address(to), slow(130*hop))
		}
		s.lose(rpc.Submission, a, anyNode)
		go func() { _ = s.Nodes[a].Gateway().Cancel(s.t.Context(), "agent", 1) }()
		time.Sleep(timing.PromptAnswer + hop)
		s.on(b, "agent put plan blind key=k => unread_target plan")
	})
}

func TestConditionalFetchDoesNotOvertakeATakeBack(t *testing.T) {
	for _, delay := range []time.Duration{hop, 200 * hop} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			playOn(t, []int{3}, nil, func(s *stage) {
				_, a, b := s.roles()
				s.Run("owner put plan 1 => accepted v1")
				version := s.shownVersion(b, "plan")
				s.Net.SetPath(nodetest.Address(a), nodetest.Address(b), slow(delay))
				g, receipt := s.answerFetch(a, agentsPlan)
				for _, dropped := range []bool{false, true} {
					if dropped {
						s.lose(rpc.Submission, a, anyNode)
						g.TakeBack(receipt)
					}
					held, err := s.Nodes[b].Gateway().Holds(s.t.Context(), "agent", "plan", version, 0)
					if s.must(err); held == dropped {
						s.t.Errorf("it is dropped: %t, and held: %t", dropped, held)
					}
				}
			})
		})
	}
}

func TestCommitAfterAForgivenReadIsAnsweredInTimeBesideAStalledNode(t *testing.T) {
	playOn(t, []int{3}, nil, func(s *stage) {
		_, a, b := s.roles()
		s.Run(readAndDecided)
		s.on(b, "agent get plan => v3 2")
		s.Net.Pause(nodetest.Address(a))
		for _, key := range []string{"k", "l"} { // for the second, the node is known to be slow
			began := time.Now()
			if s.on(b, "agent put plan old key="+key+" => stale_read plan:v1>v3"); time.Since(began) > 200*time.Millisecond {
				s.t.Errorf("it took %v", time.Since(began))
			}
		}
	})
}

func TestFetchThatIsRecordedAgainAndWrittenAfterARollCallPermitsNothing(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1")
		for node := range s.Nodes { // some have no replica of the session
			g, receipt := s.fetch(0, gateway.ReadRequest{Session: fmt.Sprint("agent", node), Shard: "plan"})
			for range 5 {
				s.on(node, "other get nothing => v0 absent")
				time.Sleep(timing.PromptAnswer)
			}
			s.must(g.Late(s.t.Context(), receipt))
			time.Sleep(2 * hop)
			commit := s.begin(node, fmt.Sprint("agent", node, " put plan blind key=k"))
			g.Settle(receipt, true)
			g.Announce(receipt)
			s.expect(commit, "unread_target plan")
		}
	})
}
