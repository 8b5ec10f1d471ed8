package node_test

import (
	"fmt"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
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
		{"before finalize", cluster.OldestVersion, false, false, nodes - 1},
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
					s.lose(rpc.Tally, other, anyNode)
				}
				if got := s.questions(next, "agent put plan 2 key=k => accepted v5"); got != c.want {
					s.t.Errorf("the commit sent %d questions, want %d", got, c.want)
				}
			})
		})
	}
}

func TestFlagBringsAFirstCopyWhoseNewsIsLost(t *testing.T) {
	for _, others := range []int{0, 3000, 10000} { // with so many the node has no mark
		t.Run(fmt.Sprint("beside ", others), func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				_, first, next := s.roles()
				s.Run(readAndDecided)
				s.lose(rpc.Doubts, first, anyNode)
				g := s.Nodes[first].Gateway()
				for i := range others {
					g.Arrivals().Add(arrival.Entry{Span: g.SpanSince(time.Now()), Session: readgate.SessionID(fmt.Sprint("other", i))}, "k")
				}
				s.turnAway(first)
				s.on(next, "agent get plan => v3 2")
				s.questions(next, "agent put plan old key=k => stale_read plan:v1>v3")
			})
		})
	}
}

func TestFlagEndsWithItsCopy(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, first, next := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		s.lose(rpc.Doubts, first, anyNode)
		copied := s.turnAway(first)
		s.on(next, "agent get plan => v1 1")
		if got := s.questions(next, "agent put plan 2 key=l => accepted v5"); got != 2 {
			s.t.Errorf("the flagged session's commit sent %d questions, want one to each other node", got)
		}
		s.Nodes[first].Gateway().Arrivals().Withdraw(copied, "k")
		if got := s.questions(next, "agent put plan 3 key=m => accepted v9"); got != 0 {
			s.t.Errorf("its commit still sent %d questions", got)
		}
	})
}

func TestIdleNodesSendNoMarks(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		if s.measure(func() { s.wantMarks(0) })[rpc.Tally].frames == 0 {
			s.t.Error("no marks were sent beside commits")
		}
		s.Run("sleep 5s")
		if sent := s.measure(func() { s.Run("sleep 5s") })[rpc.Tally]; sent.frames > 0 {
			s.t.Errorf("idle nodes sent %+v", sent)
		}
	})
}

func TestMarkDoesNotHideThatItsNodeIsLost(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, lost, next := s.roles()
		s.Run(readAndDecided)
		s.on(next, "agent get plan => v3 2")
		s.wantMarks(next)
		s.Kill(lost)
		s.on(next, "agent put plan old key=k => stale_read plan:v1>v3")
	})
}
