package node_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
)

// several is a size of cluster in which a commit waits for marks, and does not ask all.
const several = 8

// waits returns how many of a node's commits have waited for marks.
func (s *stage) waits(node int) int64 { return gateway.RollCallsOf(s.Nodes[node].Gateway()).Leader }

// byMarks plays a commit, which must wait for marks. It returns how many questions the commit has put to other nodes.
func (s *stage) byMarks(node int, commit string) (questions int) {
	s.t.Helper()
	before := s.waits(node)
	sent := s.measure(func() { s.on(node, commit) })
	if s.waits(node) == before {
		s.t.Errorf("%q did not wait for marks", commit)
	}
	return sent[rpc.RollCall].frames
}

// fetchByCall has the agent read the plan at some node, by a call that it can cancel.
func (s *stage) fetchByCall(node int) {
	g, receipt := s.fetch(node, gateway.ReadRequest{Session: "agent", Shard: "plan", Call: 1})
	g.Announce(receipt)
	g.Settle(receipt, true)
}

func TestCommitThatNeedsNewMarksAsksNoNode(t *testing.T) {
	for name, fetch := range map[string]func(s *stage, node int){
		"its fetch can be cancelled":   func(s *stage, node int) { s.fetchByCall(node); s.Run("sleep 200ms") },
		"it follows its fetch at once": func(s *stage, node int) { s.on(node, "agent get plan => v1 1") },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: several}, func(s *stage) {
				_, _, next := s.roles()
				s.Run("owner put plan 1 => accepted v1")
				s.wantMarks(next)
				fetch(s, next)
				if got := s.byMarks(next, "agent put plan 2 key=k => accepted v5"); got != 0 {
					s.t.Errorf("the commit sent %d questions", got)
				}
			})
		})
	}
}

func TestNewMarksBringANotice(t *testing.T) {
	refuse := func(s *stage, node int) {
		s.lose(rpc.Doubts, node, anyNode)
		s.lose(rpc.Submission, node, anyNode)
		ctx, cancel := context.WithTimeout(s.t.Context(), hop)
		defer cancel()
		if s.Nodes[node].Gateway().Cancel(ctx, "agent", 1) == nil {
			s.t.Error("the notice got through")
		}
	}
	for name, hide := range map[string]func(s *stage, node int){
		"that was refused":                          refuse,
		"from a node that the leader does not hear": func(s *stage, node int) { s.lose(rpc.Report, node, anyNode); refuse(s, node) },
		"from one that does not hear the leader":    func(s *stage, node int) { s.lose(rpc.Summary, anyNode, node); refuse(s, node) },
		"that is being served": func(s *stage, node int) {
			table, tag := s.Nodes[node].Gateway().Arrivals(), arrival.Tag{ID: readgate.SessionID("agent")}
			table.Flagger.SetInHand(func() []arrival.Tag { return []arrival.Tag{tag} })
			table.SetReader(func(context.Context, []arrival.Tag) []arrival.Doubt {
				return []arrival.Doubt{{Tag: tag, Call: 1, Serial: 1}}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: several}, func(s *stage) {
				_, first, next := s.roles()
				s.Run("owner put plan 1 => accepted v1")
				s.fetchByCall(next)
				s.wantMarks(next)
				hide(s, first)
				s.byMarks(next, "agent put plan blind => unread_target plan")
			})
		})
	}
}

func TestNewMarksBringAFirstCopy(t *testing.T) {
	for name, losesMarks := range map[string]bool{"by its flag": false, "from a node whose marks are lost": true} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: several}, func(s *stage) {
				_, first, next := s.roles()
				s.Run("owner put plan 1 => accepted v1")
				s.wantMarks(next)
				if s.lose(rpc.Doubts, first, anyNode); losesMarks {
					s.lose(rpc.Report, first, anyNode)
				}
				g := s.Nodes[first].Gateway()
				g.Arrivals().Add(arrival.Entry{Span: g.SpanSince(time.Now()), Session: readgate.SessionID("agent")}, "k")
				s.on(next, "agent get plan => v1 1")
				if got := s.byMarks(next, "agent put plan blind key=k => unread_target plan"); got != 1 {
					s.t.Errorf("the commit sent %d questions", got)
				}
			})
		})
	}
}

// A call to all has always rejected this, since it cannot tell that the later fetch replaces all that the earlier one does.
func TestFlagBringsARenewalThatTheSessionHasForgotten(t *testing.T) {
	playOn(t, []int{3, several}, nil, func(s *stage) {
		_, first, next := s.roles()
		s.Run(rejectedOnce)
		s.wantMarks(next)
		g, receipt := s.fetch(first, agentsPlan)
		s.on(next, "agent get plan => v2 2", "agent put plan 3 => accepted v6", "sleep 10ms", "agent arrive upload", "sleep 10ms")
		s.lose(rpc.Submission, first, anyNode)
		g.Settle(receipt, true)
		s.on(next, "agent put plan x arrival=upload => stale_read plan:v1>v6")
	})
}

func TestCommitsWaitOnlyOnceForANodeThatIsAway(t *testing.T) {
	play(t, nodetest.Options{Nodes: several}, func(s *stage) {
		_, away, next := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		s.Net.Pause(nodetest.Address(away))
		s.wantMarks(next)
		s.on(next, "agent get plan => v1 1", "sleep 100ms")
		began := time.Now()
		if s.on(next, "agent put plan 2 key=k => accepted v5"); time.Since(began) > 19*time.Millisecond {
			s.t.Errorf("the commit took %v", time.Since(began))
		}
		s.Net.Resume(nodetest.Address(away))
		s.wantMarks(next)
		s.on(next, "agent get plan => v5 2")
		if got := s.byMarks(next, "agent put plan 3 key=l => accepted v9"); got != 0 {
			s.t.Errorf("once the node is back, a commit sends %d questions", got)
		}
	})
}

func TestHolderAsksOnlyTheNodeOfItsFetch(t *testing.T) {
	play(t, nodetest.Options{Nodes: several}, func(s *stage) {
		_, first, next := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		g, receipt := s.fetch(first, agentsPlan)
		g.Announce(receipt)
		g.Settle(receipt, true)
		version := s.shownVersion(first, "plan")
		holds := func(node int, want bool, questions int) {
			s.t.Helper()
			sent := s.measure(func() {
				if held, err := s.Nodes[node].Gateway().Holds(s.t.Context(), "agent", "plan", version, 0); held != want || err != nil {
					s.t.Errorf("node %d says %v, %v", node, held, err)
				}
			})
			if sent[rpc.RollCall].frames != questions {
				s.t.Errorf("node %d sent %d questions, want %d", node, sent[rpc.RollCall].frames, questions)
			}
		}
		holds(first, true, 0)
		holds(next, true, 1)
		s.lose(rpc.Submission, first, anyNode)
		g.TakeBack(receipt)
		holds(next, false, 1)
	})
}

func TestNewMarksStandForTheNodesOfOldFetches(t *testing.T) {
	for want, isTakenBack := range map[string]bool{"accepted": false, "stale_read": true} {
		t.Run(want, func(t *testing.T) {
			playOn(t, []int{6, several}, nil, func(s *stage) {
				_, first, next := s.roles()
				var takeBack func()
				for node := range s.Nodes {
					shard := fmt.Sprint("plan", node)
					s.begin(node, "agent get "+shard)()
					s.begin(node, "owner put "+shard+" 1")()
					s.begin(node, "agent put notes x")() // which is rejected, so that no read is forgiven
					g, receipt := s.fetch(node, gateway.ReadRequest{Session: "agent", Shard: shard})
					g.Announce(receipt)
					if g.Settle(receipt, true); node == first {
						takeBack = func() { g.TakeBack(receipt) }
					}
				}
				s.wantMarks(next)
				waited := s.waits(next)
				if s.lose(rpc.Submission, first, anyNode); isTakenBack {
					takeBack()
				}
				var got string
				sent := s.measure(func() { got = s.Do(fmt.Sprint("agent put notes x node=", next)) })
				questions := sent[rpc.RollCall].frames
				if !strings.HasPrefix(got, want) || s.waits(next) == waited || questions > 2 || questions > 0 && !isTakenBack {
					s.t.Errorf("the commit got %s, after %+v as questions and %d waits", got, sent[rpc.RollCall], s.waits(next)-waited)
				}
			})
		})
	}
}
