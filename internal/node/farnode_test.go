package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"readgate/internal/net/rpc"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
)

// moveAway puts a round trip between one node and all the others.
func (s *stage) moveAway(far int, roundTrip time.Duration) {
	for _, node := range s.all() {
		if node != far {
			s.Net.SetPath(nodetest.Address(far), nodetest.Address(node), memnet.Conditions{Delay: roundTrip / 2})
			s.Net.SetPath(nodetest.Address(node), nodetest.Address(far), memnet.Conditions{Delay: roundTrip / 2})
		}
	}
}

func TestRetryAtAFarNodeIsDatedByItsFirstCopy(t *testing.T) {
	const stale = "stale_read plan:v1>v3"
	for _, c := range []struct {
		roundTrip time.Duration
		key       string
		want      []string
	}{
		{200 * time.Millisecond, "k", []string{stale}},
		{200 * time.Millisecond, "another", []string{"accepted v4"}},
		{400 * time.Millisecond, "k", []string{stale, "unavailable"}}, // its trips may outlast the request
		{400 * time.Millisecond, "another", []string{"accepted v4"}},
	} {
		t.Run(fmt.Sprint(c.roundTrip, " ", c.key), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: several}, func(s *stage) {
				members, others := s.outsiders()
				first, far := others[0], others[len(others)-1] // which is no standby of the first
				s.Run(readAndDecided)
				s.turnAway(first)
				s.moveAway(far, c.roundTrip)
				s.on(members[0], "sleep 1s", "agent put order x => "+stale)
				s.on(far, "agent get plan => v3 2", "sleep 500ms")
				if got := s.Do(fmt.Sprint("agent put plan old key=", c.key, " node=", far)); !slices.Contains(c.want, got) {
					s.t.Errorf("the commit got %s", got)
				}
			})
		})
	}
}

func TestMemberThatHearsNoOtherDoesNotTakeItsOwnWord(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, next, _ := s.roles()
		s.Run(readAndDecided)
		s.lose(rpc.Doubts, anyNode, next)
		s.lose(rpc.RollCall, next, anyNode)
		s.turnAway(leader)
		s.on(leader, "sleep 1s", "agent put order x => stale_read plan:v1>v3")
		s.on(next, "agent get plan => v3 2", "sleep 500ms", "agent put plan old key=k => unavailable", "agent put plan new key=l => accepted v4")
	})
}
