package node_test

import (
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

func TestSlowUploadThatIsNoRetryAsksFewNodes(t *testing.T) {
	const nodes = 24
	play(t, nodetest.Options{Nodes: nodes}, func(s *stage) {
		_, _, next := s.roles()
		s.on(next, "agent get plan => v0 absent")
		if prompt := s.questions(next, "agent put plan 1 key=j => accepted v4"); prompt > 2 {
			s.t.Fatalf("a prompt commit sent %d questions", prompt)
		}
		g := s.Nodes[next].Gateway()
		g.Arrivals().Add(arrival.Entry{Span: g.SpanSince(time.Now()), Session: readgate.SessionID("agent")}, "k") // its head has come
		if slow := s.questions(next, "agent put plan 2 key=k => accepted v8"); slow > 0 {
			s.t.Errorf("the commit sent %d questions", slow)
		}
	})
}

func TestQuickCommitLeavesOutANodeThatKeepsStalling(t *testing.T) {
	const stall = 100 * time.Millisecond
	play(t, nodetest.Options{Nodes: several}, func(s *stage) {
		_, stalling, next := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		var waited time.Duration
		for range 4 {
			s.wantMarks(next)
			s.askFromAll(stalling) // which it answers promptly
			s.Net.Pause(nodetest.Address(stalling))
			time.AfterFunc(stall, func() { s.Net.Resume(nodetest.Address(stalling)) })
			s.begin(next, "agent get plan")()
			began := time.Now()
			s.begin(next, "agent put plan x")()
			waited = time.Since(began)
			time.Sleep(stall)
		}
		knownbug.Open(s.t, "quick-commits-wait-for-slowest", waited < stall/3, "in the node's fourth stall the commit took %v", waited)
	})
}
