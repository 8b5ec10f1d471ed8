package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// wantMarks has another session's commits start the nodes' marks, and leaves time for those to pass all that has happened.
func (s *stage) wantMarks(node int) {
	for range 3 {
		s.begin(node, "busy get scratch")()
		time.Sleep(150 * time.Millisecond)
		s.begin(node, "busy put scratch x")()
		time.Sleep(150 * time.Millisecond)
	}
}

// askFromAll has every other node put a question to one.
func (s *stage) askFromAll(asked int) {
	s.answerFetch(asked, gateway.ReadRequest{Session: "asker", Shard: "plan"})
	version := s.shownVersion(asked, "plan")
	for node := range s.Nodes {
		_, _ = s.Nodes[node].Gateway().Holds(s.t.Context(), "asker", "plan", version, 0)
	}
}

// questions returns how many a commit at some node sends, once the marks have passed its session's last change.
func (s *stage) questions(node int, commit string) int {
	s.wantMarks(node)
	return s.measure(func() { s.on(node, commit) })[rpc.RollCall].frames
}

func TestMarksLeaveOnlyTheNodeOfTheFetchAndLateNodesToAsk(t *testing.T) {
	const nodes = 6
	for _, c := range []struct {
		name          string
		version       cluster.Version
		roams, isLate bool
		want          int
	}{
		{"at one node", cluster.NewestVersion, false, false, 0},
		{"after a fetch at another", cluster.NewestVersion, true, false, 1},
		{"beside a node whose marks are lost", cluster.NewestVersion, false, true, 1},
		{"before finalize", cluster.NewestVersion - 1, false, false, nodes - 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: nodes, Version: c.version}, func(s *stage) {
				_, other, next := s.roles()
				s.Run("owner put plan 1 => accepted v1")
				fetchAt := next
				if c.roams {
					fetchAt = other
				}
				if s.on(fetchAt, "agent get plan => v1 1"); c.isLate {
					s.lose(rpc.Report, other, anyNode)
				}
				if got := s.questions(next, "agent put plan 2 key=k => accepted v5"); got != c.want {
					s.t.Errorf("the commit sent %d questions, want %d", got, c.want)
				}
			})
		})
	}
}

func TestCommitsOfOneTickAreParkedForOneQuestion(t *testing.T) {
	const agents = 20
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, other, next := s.roles()
		for i := range agents {
			s.begin(other, fmt.Sprintf("owner%d put plan%[1]d 1", i))()
			s.begin(other, fmt.Sprintf("agent%d get plan%[1]d", i))()
		}
		s.wantMarks(next)
		s.Nodes[next].Gateway().SetTick(timing.MaxTick)
		sent := s.measure(func() {
			var answers []func() string
			for i := range agents {
				answers = append(answers, s.Go(fmt.Sprintf("agent%d put plan%[1]d 2 key=k alone=never node=%d", i, next)))
				time.Sleep(timing.MaxTick / agents)
			}
			for _, answer := range answers {
				if got := answer(); !strings.HasPrefix(got, "accepted") {
					s.t.Errorf("a commit got %s", got)
				}
			}
		})
		if got := sent[rpc.RollCall].frames; got < 1 || got > 2 {
			s.t.Errorf("the commits sent %d questions", got)
		}
	})
}

func TestCommitAsksOnlyANodeThatIsAway(t *testing.T) {
	for name, lose := range map[string]func(s *stage, node int){
		"killed":  func(s *stage, node int) { s.Kill(node) },
		"cut off": func(s *stage, node int) { s.Net.Pause(nodetest.Address(node)) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: several}, func(s *stage) {
				_, away, next := s.roles()
				s.Run("owner put plan 1 => accepted v1")
				lose(s, away)
				s.Run("sleep 3s")
				s.on(next, "agent get plan => v1 1")
				s.wantMarks(next)
				waited := s.waits(next)
				sent := s.measure(func() { s.on(next, "agent put plan 2 key=k => accepted v5") })
				if sent[rpc.RollCall].frames > 1 || s.waits(next) != waited {
					s.t.Errorf("the commit sent %+v as questions, and had %d waits for marks", sent[rpc.RollCall], s.waits(next)-waited)
				}
				s.Net.Resume(nodetest.Address(away))
			})
		})
	}
}

func TestUsualCommitAndOneWithForgivenReadsAskNobody(t *testing.T) {
	for name, before := range map[string]string{"usual": "owner put plan 1 => accepted v1", "forgiven": readAndDecided} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				_, _, next := s.roles()
				s.Run(before)
				s.begin(next, "agent get plan")()
				s.wantMarks(next)
				want := gateway.RollCallsOf(s.Nodes[next].Gateway()).Nobody + 1
				if got := s.begin(next, "agent put plan 3 key=k")(); !strings.HasPrefix(got, "accepted") {
					s.t.Errorf("the commit got %s", got)
				}
				if got := gateway.RollCallsOf(s.Nodes[next].Gateway()); got.Nobody != want {
					s.t.Errorf("the roll calls are %+v, want %d that asked nobody", got, want)
				}
			})
		})
	}
}

// refuseMany leaves a node with the first copies of so many other sessions.
func (s *stage) refuseMany(node, sessions int) {
	g := s.Nodes[node].Gateway()
	for i := range sessions {
		e := arrival.Entry{Span: g.SpanSince(time.Now()), Session: readgate.SessionID(fmt.Sprint("other", i))}
		g.Arrivals().Add(e, "k")
		g.Arrivals().TurnAway(e, "k")
	}
}

func TestFlagBringsAFirstCopyWhoseNewsIsLost(t *testing.T) {
	for _, others := range []int{0, 300, 10000} {
		t.Run(fmt.Sprint("beside ", others), func(t *testing.T) {
			playOn(t, []int{3, 6, 24}, nil, func(s *stage) {
				_, first, next := s.roles()
				s.Run(readAndDecided)
				s.lose(rpc.Doubts, first, anyNode)
				s.turnAway(first)
				s.refuseMany(first, others)
				s.on(next, "agent get plan => v3 2")
				s.questions(next, "agent put plan old key=k => stale_read plan:v1>v3")
			})
		})
	}
}

func TestFlagBringsAFirstCopyThatOnlyAThirdNodeHasHeardOf(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		_, first, next := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		s.lose(rpc.Doubts, first, next)
		s.turnAway(first)
		s.Run("sleep 100ms")
		s.Kill(first)
		s.Run("sleep 3s")
		s.on(next, "agent get plan => v1 1")
		s.questions(next, "agent put plan blind key=k => unread_target plan")
	})
}

// retryPastLateNews returns the verdict on a blind write's retry, whose first node is cut off from next, and has only just told the others.
func (s *stage) retryPastLateNews(first, next int) string {
	s.Run("owner put plan 1 => accepted v1")
	s.lose(rpc.Doubts, first, next)
	s.lose(rpc.Doubts, next, first)
	s.lose(rpc.RollCall, next, first)
	g, firstByte := s.Nodes[first].Gateway(), time.Now()
	g.Arrivals().Flagger.SetFiled(func() time.Time { return firstByte }) // half a head lies there
	copied := arrival.Entry{Span: g.SpanSince(firstByte), Session: readgate.SessionID("agent")}
	s.Run("sleep 100ms")
	s.on(next, "agent get plan => v1 1")
	s.wantMarks(next)
	s.wantMarks(next)
	s.lose(rpc.Summary, anyNode, anyNode) // so no later call wins the race by chance
	g.Arrivals().Add(copied, "k")
	g.Arrivals().TurnAway(copied, "k")
	time.Sleep(2 * hop)
	return s.Do(fmt.Sprint("agent put plan blind key=k node=", next))
}

func TestCopyThatOnlyAThirdNodeHasJustHeardOfRejects(t *testing.T) {
	for name, losesMarks := range map[string]bool{"its node's mark is held back": false, "its node's marks are lost": true} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{6, several}, nil, func(s *stage) {
				_, first, next := s.roles()
				if losesMarks {
					s.lose(rpc.Report, first, anyNode)
				}
				if got := s.retryPastLateNews(first, next); got != "unread_target plan" {
					s.t.Errorf("the retry got %q", got)
				}
			})
		})
	}
}

func TestCopyOfANodeThatIsJustBackForOnlySomeRejects(t *testing.T) {
	playOn(t, []int{6, several}, nil, func(s *stage) {
		_, first, next := s.roles()
		s.lose(rpc.Report, first, anyNode)
		s.lose(rpc.Doubts, anyNode, first)
		if got := s.retryPastLateNews(first, next); got != "unread_target plan" {
			s.t.Errorf("the retry got %q", got)
		}
	})
}

func TestCommitsSkipAgainOnceAnOverloadIsOver(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, _, next := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		for node := range s.Nodes {
			s.refuseMany(node, 10000)
		}
		s.Run("sleep 5s")
		s.on(next, "agent get plan => v1 1")
		if got := s.questions(next, "agent put plan 2 key=k => accepted v5"); got != 0 {
			s.t.Errorf("the commit sent %d questions", got)
		}
	})
}

func TestFlagEndsWithItsCopy(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, first, next := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		s.lose(rpc.Doubts, first, anyNode)
		s.on(next, "agent get plan => v1 1")
		copied := s.turnAway(first)
		s.wantMarks(next)
		s.Nodes[first].Gateway().Arrivals().Withdraw(copied, "k")
		if got := s.questions(next, "agent put plan 2 key=k => accepted v8"); got != 0 {
			s.t.Errorf("the commit still sent %d questions", got)
		}
	})
}

func TestNodeThatIsJustBackIsHeardThoughItAloneIsAsked(t *testing.T) {
	playOn(t, []int{6, several}, nil, func(s *stage) {
		_, first, next := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		s.lose(rpc.Report, first, anyNode)
		s.lose(rpc.Doubts, anyNode, anyNode) // so it still counts as absent afterwards
		mend := s.lose(rpc.RollCall, anyNode, first)
		s.turnAway(first)
		s.on(next, "agent get plan => v1 1")
		s.wantMarks(next)
		mend()
		s.Net.SetPath(nodetest.Address(first), nodetest.Address(next), slow(7*hop)) // so that all the others answer first
		s.on(next, "agent put plan blind key=k => unread_target plan")
	})
}

func TestIdleNodesSendNoMarks(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		if s.measure(func() { s.wantMarks(0) })[rpc.Report].frames == 0 {
			s.t.Error("no marks were sent beside commits")
		}
		s.Run("sleep 5s")
		if sent := s.measure(func() { s.Run("sleep 5s") }); sent[rpc.Report].frames+sent[rpc.Summary].frames+sent[rpc.Doubts].frames > 0 {
			s.t.Errorf("idle nodes sent %+v", sent)
		}
	})
}

func TestMarkDoesNotHideThatItsNodeIsNoWitness(t *testing.T) {
	cut := func(s *stage, node int) { s.Net.Pause(nodetest.Address(node)) }
	for name, c := range map[string]struct{ beforeFetch, beforeCommit func(s *stage, node int) }{
		"it is cut off before the fetch": {beforeFetch: cut},
		"it has restarted":               {beforeFetch: func(s *stage, node int) { s.Kill(node); s.Restart(node); s.AwaitReady() }},
		"it has begun to stop":           {beforeFetch: func(s *stage, node int) { s.Nodes[node].BeginStop() }},
		"its connections have broken":    {beforeCommit: func(s *stage, node int) { s.Kill(node); time.Sleep(2 * hop) }},
		"it dies as the commit comes":    {beforeCommit: func(s *stage, node int) { s.Kill(node) }},
		"its mark has grown old":         {beforeCommit: func(s *stage, node int) { cut(s, node); time.Sleep(250 * time.Millisecond) }},
		"it has failed to answer this node": {beforeFetch: func(s *stage, node int) {
			s.lose(rpc.RollCall, anyNode, node)
			s.lose(rpc.Doubts, anyNode, node)
			s.askFromAll(node)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{6, several}, nil, func(s *stage) {
				_, lost, next := s.roles()
				if s.Run(readAndDecided); c.beforeFetch != nil {
					c.beforeFetch(s, lost)
				}
				s.on(next, "agent get plan => v3 2")
				if s.wantMarks(next); c.beforeCommit != nil {
					c.beforeCommit(s, lost)
				}
				s.on(next, "agent put plan old key=k => stale_read plan:v1>v3")
				s.Net.Resume(nodetest.Address(lost))
			})
		})
	}
}

func TestMarkDoesNotHideTheCopyOfAnotherCommit(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, first, next := s.roles()
		s.Run(readAndDecided)
		s.lose(rpc.Doubts, first, anyNode)
		s.turnAway(first)
		s.on(next, "agent get plan => v3 2")
		s.questions(next, "agent put notes y key=other => accepted v7")
		s.Kill(first)
		s.on(next, "agent put plan old key=k => stale_read plan:v1>v3")
	})
}

func TestNodeSaysWhatAnotherOnesLossCosts(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, lost, next := s.roles()
		s.Run(readAndDecided)
		s.Kill(lost)
		s.Run("sleep 3s")
		says := func() string {
			return slices.DeleteFunc(s.Nodes[next].Reasons(), func(r node.Reason) bool { return r.Code != node.WitnessDown }).String()
		}
		if s.on(next, "other get plan => v3 2", "other put notes y => unread_target notes"); says() != "" {
			s.t.Errorf("before any such rejection it says: %s", says())
		}
		s.on(next, "agent get plan => v3 2", "agent put plan new key=k => stale_read plan:v1>v3")
		for _, want := range []string{"rejected 1 of", fmt.Sprintf("[%d] are down", lost), "readgate cluster remove"} {
			if !strings.Contains(says(), want) {
				s.t.Errorf("%q is not in %q", want, says())
			}
		}
		if s.Run("sleep 61s"); says() != "" {
			s.t.Errorf("a minute later it says: %s", says())
		}
	})
}

func TestNodeOfAListingIsAskedForItsTakeBack(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		_, first, next := s.roles()
		s.Run("agent list locks/ => none \n owner put locks/owner 1 => accepted v1 \n agent put notes x => stale_read locks/*>v1")
		g := s.Nodes[first].Gateway()
		_, receipt, err := g.List(s.t.Context(), gateway.ListRequest{Session: "agent", Prefix: "locks/", Limit: 10})
		s.must(err)
		g.Announce(receipt)
		g.Settle(receipt, true)
		s.wantMarks(next)
		s.lose(rpc.Submission, first, anyNode)
		s.lose(rpc.Report, first, anyNode)
		g.TakeBack(receipt)
		if got := s.Do(fmt.Sprint("agent put locks/agent x node=", next)); !strings.HasPrefix(got, "stale_read") {
			s.t.Errorf("the commit got %s", got)
		}
	})
}
