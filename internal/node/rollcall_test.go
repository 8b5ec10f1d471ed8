package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
)

// readAndDecided leaves the agent with a stale read that its next fetch replaces.
const readAndDecided = `owner put plan 1 => accepted v1
	agent get plan    => v1 1
	agent put notes x => accepted v2
	owner put plan 2  => accepted v3`

// turnAway does what a node's server does when it gives 429 to the agent's commit with the key k.
func (s *stage) turnAway(node int) arrival.Entry {
	g := s.Nodes[node].Gateway()
	e := arrival.Entry{Span: g.SpanSince(time.Now()), Session: readgate.SessionID("agent")}
	g.Arrivals().Add(e, "k")
	g.Arrivals().TurnAway(e, "k")
	time.Sleep(10 * hop)
	return e
}

func TestRetryIsDatedByAFirstCopyAtAnotherNode(t *testing.T) {
	for name, hinder := range map[string]func(s *stage, first, next int){
		"all is well":             func(*stage, int, int) {},
		"the news is lost":        func(s *stage, first, _ int) { s.lose(rpc.Doubts, first, anyNode) },
		"the question is lost":    func(s *stage, _, next int) { s.lose(rpc.RollCall, next, anyNode) },
		"only a third node hears": func(s *stage, first, next int) { s.lose(rpc.Doubts, first, next); s.lose(rpc.RollCall, next, first) },
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				leader, first, next := s.roles()
				s.Run(readAndDecided)
				hinder(s, first, next)
				s.turnAway(first)
				s.on(leader, "agent get plan => v3 2")
				s.on(next, "agent put plan old key=k => stale_read plan:v1>v3", "agent get plan => v3 2", "agent put plan new key=l => accepted v4")
			})
		})
	}
}

func TestRetryAtAnotherNodeOverwritesNoSiblingThatCameAfterItsFirstCopy(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		_, first, next := s.roles()
		s.Run("owner put plan 1 => accepted v1 \n agent get plan => v1 1")
		s.turnAway(first)
		s.on(next, "agent put plan sibling => accepted v2", "agent put plan old key=k => stale_read plan:v1>v2")
	})
}

func TestFirstCopyOutlivesItsNodeAndARestartOfTheRetrys(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, first, next := s.roles()
		s.Run(readAndDecided)
		s.turnAway(first)
		for _, node := range []int{first, next} {
			s.Kill(node)
			s.Restart(node)
			s.AwaitReady()
		}
		s.on(next, "agent get plan => v3 2", "agent put plan old key=k => stale_read plan:v1>v3")
	})
}

func TestRetryThatRestsOnAFetchFromBeforeItsFirstCopyIsAccepted(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, first, next := s.roles()
		s.Run(readAndDecided + "\n sleep 1m")
		s.on(leader, "agent get plan => v3 2") // of which the first node has yet to hear
		s.turnAway(first)
		s.on(next, "agent put plan new key=k => accepted v4")
	})
}

func TestCopyThatWasWithdrawnDatesNothingAtAnotherNode(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, first, next := s.roles()
		s.Run(readAndDecided)
		s.Nodes[first].Gateway().Arrivals().Withdraw(s.turnAway(first), "k")
		s.on(next, "agent get plan => v3 2", "agent put plan new key=k => accepted v4")
	})
}

func TestAgentThatReadsAgainWaitsOnlyOnceForANodeThatIsAway(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		_, away, next := s.roles()
		s.Run(readAndDecided)
		mend, mendNews := s.lose(rpc.RollCall, anyNode, away), s.lose(rpc.Doubts, anyNode, away)
		for i, within := range []time.Duration{250 * time.Millisecond, timing.RollCallWait / 3} {
			s.on(next, fmt.Sprintf("agent get plan => v%d 2", 3+2*i))
			began := time.Now()
			if s.on(next, fmt.Sprint("agent put notes y => accepted v", 4+2*i)); time.Since(began) > within {
				s.t.Errorf("commit %d took %v", i, time.Since(began))
			}
			s.Run(fmt.Sprint("owner put plan 2 => accepted v", 5+2*i))
		}
		mend()
		mendNews()
		s.Run("sleep 1s")
		// It is waited for again, though it is slow and its own news is lost.
		s.lose(rpc.Doubts, away, anyNode)
		s.Net.SetPath(nodetest.Address(away), nodetest.Address(next), slow(timing.RollCallWait/3))
		s.turnAway(away)
		s.on(away, "auditor get plan => v7 2") // so it can place the copy, however slow its answer is
		s.on(next, "agent get plan => v7 2", "agent put plan old key=k => stale_read plan:v5>v7")
	})
}

func TestOnlyCommitsThatMayOvertakeNewsAsk(t *testing.T) {
	const peers = 2
	for _, version := range []cluster.Version{cluster.OldestVersion, cluster.NewestVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3, Version: version}, func(s *stage) {
				s.Run(readAndDecided)
				told := s.measure(func() {
					s.turnAway(0)
					s.Run("agent get plan => v3 2\nsleep 5s")
				})
				if told[rpc.Doubts].frames == 0 || told[rpc.RollCall].frames > 0 {
					s.t.Errorf("the nodes sent %+v as questions, and %+v as news", told[rpc.RollCall], told[rpc.Doubts])
				}
				for _, step := range []struct {
					script string
					calls  int
				}{
					{"agent put plan 3 key=l => accepted v4", 1},
					{"agent get plan => v4 3\nagent put plan 4 key=m => accepted v5", 1},
					{"agent get plan => v5 4\nsleep 5s\nagent put plan 5 key=n => accepted v6", map[bool]int{true: 1}[version < 10]}, // the last commit's marks have passed that fetch
					{"agent get plan => v6 5\nsleep 5s\nagent put notes y key=o => accepted v7\nsleep 5s", 0},
				} {
					sent := s.measure(func() { s.Run(step.script) })
					if sent[rpc.RollCall].frames != step.calls*peers {
						s.t.Errorf("for %q the nodes sent %+v as questions, and %+v as news", step.script, sent[rpc.RollCall], sent[rpc.Doubts])
					}
				}
			})
		})
	}
}

func TestCommitLogsTheNoticeThatAnotherNodeCannot(t *testing.T) {
	for name, told := range map[string]bool{"it was told": true, "it has to ask": false} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				leader, first, next := s.roles()
				s.Run(readAndDecided)
				read := func() {
					g, receipt := s.fetch(leader, gateway.ReadRequest{Session: "agent", Shard: "plan", Call: 1})
					g.Announce(receipt)
					g.Settle(receipt, true)
				}
				if read(); !told {
					s.lose(rpc.Doubts, first, anyNode)
				}
				s.lose(rpc.Submission, first, anyNode)
				ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
				defer cancel()
				if s.Nodes[first].Gateway().Cancel(ctx, "agent", 1) == nil {
					s.t.Fatal("the notice got through")
				}
				s.on(next, "agent put plan old => stale_read plan:v1>v3")
				read() // which spends the notice
				s.Run("sleep 10ms")
				read()
				s.on(leader, "agent put plan new => accepted v4")
			})
		})
	}
}

func TestFetchHelpsACommitAtAnotherNodeOnlyIfItWasWrittenFirst(t *testing.T) {
	for want, before := range map[string]bool{"accepted v3": false, "stale_read plan:v1>v2": true} {
		t.Run(want, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				_, a, b := s.roles()
				s.Run(rejectedOnce)
				g, receipt := s.fetch(a, agentsPlan)
				if s.Run("sleep 10ms"); before {
					s.on(b, "agent arrive upload", "sleep 10ms")
				}
				g.Announce(receipt)
				if g.Settle(receipt, true); !before {
					s.on(b, "agent arrive upload")
				}
				s.on(b, "agent put plan x arrival=upload => "+want)
			})
		})
	}
}

func TestFetchThatIsAnsweredJustAfterACommitArrivedDoesNothingForIt(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run(rejectedOnce)
		g, receipt := s.fetch(0, agentsPlan)
		s.Run("agent arrive upload")
		time.Sleep(10 * time.Millisecond)
		if receipt.Overdue() {
			s.answerLate(g, receipt)
		} else {
			g.Announce(receipt)
			g.Settle(receipt, true)
		}
		s.Run("agent put plan old arrival=upload => stale_read plan:v1>v2")
	})
}

func TestSpentNoticeDoesNotComeBack(t *testing.T) {
	for _, refused := range []bool{false, true} {
		t.Run(fmt.Sprint("refused: ", refused), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				leader, first, next := s.roles()
				s.Run("owner put plan 1 => accepted v1 \n agent get plan => v1 1")
				read := func() {
					g, receipt := s.fetch(leader, gateway.ReadRequest{Session: "agent", Shard: "other", Call: 1})
					g.Announce(receipt)
					g.Settle(receipt, true)
				}
				s.Net.SetPath(nodetest.Address(first), nodetest.Address(leader), slow(2*timing.PromptAnswer))
				patience, writer := time.Second, "owner"
				if refused { // its node never learns that it is logged, but the session's next commit does
					patience, writer = timing.PromptAnswer/2, "agent"
				}
				ctx, cancel := context.WithTimeout(s.t.Context(), patience)
				defer cancel()
				if err := s.Nodes[first].Gateway().Cancel(ctx, "agent", 1); (err != nil) != refused {
					s.t.Fatalf("the notice got %v", err)
				}
				s.on(leader, "sleep 1s", writer+" put notes x => accepted v2", "owner put other 1 => accepted v3")
				read() // which spends the notice
				for range 10 + timing.KeepNotices/time.Second {
					s.Run("sleep 1s \n auditor get plan => v1 1")
				}
				read()
				read()
				s.on(next, "agent put other 2 => accepted v4")
			})
		})
	}
}

func TestNodeThatIsTooSlowForARollCallIsWaitedForOnlyOnce(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, far, next := s.roles()
		s.Run(readAndDecided)
		s.Net.SetPath(nodetest.Address(far), nodetest.Address(next), slow(2*timing.RollCallWait))
		s.on(next, "agent get plan => v3 2", "agent put notes y => accepted v4", "owner put plan 3 => accepted v5", "sleep 1s", "agent get plan => v5 3")
		began := time.Now()
		if s.on(next, "agent put notes z => accepted v6"); time.Since(began) > timing.RollCallWait/3 {
			s.t.Errorf("the second commit took %v", time.Since(began))
		}
	})
}
