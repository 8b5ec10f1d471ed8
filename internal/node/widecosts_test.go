package node_test

import (
	"slices"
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
		var waited time.Duration
		for range 4 {
			s.wantMarks(next)
			_, _ = s.Nodes[next].Gateway().Sightings(s.t.Context()) // a call to all, which the node answers promptly
			s.begin(next, "agent get plan")()
			s.Net.Pause(nodetest.Address(stalling))
			time.AfterFunc(stall, func() { s.Net.Resume(nodetest.Address(stalling)) })
			began := time.Now()
			s.begin(next, "agent put plan x")()
			waited = time.Since(began)
			time.Sleep(stall)
		}
		knownbug.Open(s.t, "quick-commits-wait-for-slowest", waited < stall/3, "in the node's fourth stall the commit took %v", waited)
	})
}

func TestNewsOfABrokenUploadSpreadsInTimeAmongManyNodes(t *testing.T) {
	const window = 50 * time.Millisecond
	play(t, nodetest.Options{Nodes: 32}, func(s *stage) {
		leader, first, other := s.roles()
		next := slices.IndexFunc(s.all(), func(n int) bool { return n != leader && n != first && n != other })
		s.Run("sleep 1s")
		breakOff := func(session uint64, wait time.Duration) (heard bool) {
			tag := arrival.Upload.Tag(session, 1)
			s.Nodes[first].Gateway().Arrivals().SightAndShare(time.Now(), tag, arrival.Sighting{Kind: arrival.Upload, Serial: session, Stage: arrival.Stopped})
			time.Sleep(wait)
			return len(s.Nodes[next].Gateway().Arrivals().Heard(time.Now(), []arrival.Tag{tag})) > 0
		}
		if !breakOff(1, 5*hop) {
			s.t.Fatal("the first upload has not been heard of")
		}
		knownbug.Open(s.t, "many-nodes-widen-rest-of-stream", breakOff(2, window), "the second has not been heard of within %v", window)
	})
}
