package node_test

import (
	"testing"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/delivery"
	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
)

func TestRequestWaitsForTheSlowNodeThatServedAGround(t *testing.T) {
	for name, request := range map[string]func(s *stage, node int){
		"put":  func(s *stage, node int) { s.on(node, "agent put plan blind key=k => unread_target plan") },
		"edit": func(s *stage, node int) { s.on(node, "agent edit plan 1 2 key=k => unread_target plan") },
		"conditional fetch": func(s *stage, node int) {
			held, err := s.Nodes[node].Gateway().Holds(s.t.Context(), "agent", "plan", s.shownVersion(node, "plan"), 0)
			if s.must(err); held {
				s.t.Error("the session passes for holding the plan")
			}
		},
	} {
		for _, after := range []time.Duration{timing.DroppedWithin / 2, timing.DownloadDroppedWithin / 2} {
			t.Run(name+" after "+after.String(), func(t *testing.T) {
				playOn(t, []int{3}, nil, func(s *stage) {
					_, a, b := s.roles()
					s.Run("owner put plan 1 => accepted v1")
					watch := s.watchedFetch(a, delivery.Route{Download: after > timing.DroppedWithin})
					s.on(b, "agent append plan x key=a => accepted v2")
					for range 20 {
						s.on(b, "other get nothing => v0 absent")
						time.Sleep(after / 20)
					}
					s.Net.SetPath(nodetest.Address(a), nodetest.Address(b), slow(200*hop))
					s.lose(rpc.Submission, a, anyNode)
					watch.EndAt(s.Nodes[a].Gateway(), delivery.Reset, time.Now())
					request(s, b)
				})
			})
		}
	}
}

func TestAppendWaitsForNoNodeThatServedAGround(t *testing.T) {
	playOn(t, []int{3}, nil, func(s *stage) {
		_, a, b := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		s.answerFetch(a, agentsPlan)
		s.on(b, "agent append plan x key=a => accepted v2")
		s.Net.Pause(nodetest.Address(a))
		began := time.Now()
		if s.on(b, "agent append plan y key=b => accepted v3"); time.Since(began) > 2*timing.BriefRollCall {
			s.t.Errorf("it took %v", time.Since(began))
		}
	})
}
