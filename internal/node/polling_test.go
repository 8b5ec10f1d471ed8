package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate/internal/core/delivery"
	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
)

// Each 304 or diff rests on all the fetches before it. Past eight of those, one ground stands for the fetches of several nodes.
const manyPolls = 12

func TestAgentCanPollAtTwoNodesByTurns(t *testing.T) {
	for _, option := range []string{"if-none-match=v1", "diff-from=v1"} {
		t.Run(option, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				s.on(0, "owner put plan 1 => accepted v1", "agent get plan => v1 1")
				for i := range manyPolls {
					s.on(i%2, "agent get plan "+option+" => v1 1", "sleep 20ms")
				}
				s.on(0, "agent put plan 2 key=k => accepted v2")
			})
		})
	}
}

func TestCommitHearsOfADropThoughOneGroundStandsForSeveralNodes(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		_, first, next := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		watch := s.watchedFetch(first, delivery.Route{Download: true})
		for i := range manyPolls {
			s.on(next, fmt.Sprintf("agent put notes x => accepted v%d", i+2), "agent get plan if-none-match=v1 => v1 1", "sleep 20ms")
		}
		s.wantMarks(next)
		s.wantMarks(next)
		s.lose(rpc.Submission, first, anyNode)
		s.lose(rpc.Report, first, anyNode)
		watch.EndAt(s.Nodes[first].Gateway(), delivery.Reset, time.Now())
		if got := s.Do(fmt.Sprint("agent put plan 2 key=k node=", next)); strings.HasPrefix(got, "accepted") {
			s.t.Errorf("the commit got %s", got)
		}
	})
}
