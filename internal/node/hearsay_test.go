package node_test

import (
	"slices"
	"testing"
	"time"

	"readgate/internal/core/arrival"
	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
)

// outsiders returns the members, and the other nodes.
func (s *stage) outsiders() (members, others []int) {
	leader, a, b := s.roles()
	members = []int{leader, a, b}
	return members, slices.DeleteFunc(s.all(), func(node int) bool { return slices.Contains(members, node) })
}

func TestCopyIsToldToAFewAndWithdrawn(t *testing.T) {
	play(t, nodetest.Options{Nodes: several}, func(s *stage) {
		const standbys = 2
		members, others := s.outsiders()
		s.Run("owner put plan 1 => accepted v1 \n sleep 3s")
		told := s.measure(func() {
			copied := s.turnAway(others[0])
			time.Sleep(time.Second)
			s.Nodes[others[0]].Gateway().Arrivals().Withdraw(copied, "k")
			time.Sleep(time.Second)
		})
		if got := told[rpc.Doubts].frames; got == 0 || got > 3*(len(members)+standbys) { // as refused, as lingering, and as ended
			s.t.Errorf("the copy and its end took %d messages", got)
		}
		for _, node := range s.all() {
			if heard := arrival.AllHeard(s.Nodes[node].Gateway().Arrivals(), time.Now()); len(heard) > 0 {
				s.t.Errorf("node %d still has %+v", node, heard)
			}
		}
	})
}

func TestCopyOutlivesItsNodeAndAllMembers(t *testing.T) {
	restart := func(s *stage, nodes ...int) {
		s.Kill(nodes...)
		for _, node := range nodes {
			s.Restart(node)
		}
		time.Sleep(3 * time.Second)
	}
	for name, lose := range map[string]func(s *stage, members []int){
		"together": func(s *stage, members []int) { restart(s, members...) },
		"in turn": func(s *stage, members []int) {
			for _, member := range members {
				restart(s, member)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: several}, func(s *stage) {
				members, others := s.outsiders()
				s.Run("owner put plan 1 => accepted v1")
				s.turnAway(others[0])
				s.Run("sleep 100ms")
				s.Kill(others[0])
				s.Run("sleep 100ms")
				lose(s, members)
				s.on(others[1], "agent get plan => v1 1", "agent put plan blind key=k => unread_target plan")
			})
		})
	}
}

func TestCopyOutlivesItsNodesSilenceAndARestartOfAllMembers(t *testing.T) {
	play(t, nodetest.Options{Nodes: several}, func(s *stage) {
		members, others := s.outsiders()
		first, next := others[0], others[len(others)-1]
		s.Run("owner put plan 1 => accepted v1")
		s.turnAway(first)
		s.Run("sleep 100ms")
		s.Net.PowerOff(nodetest.Address(first)) // which breaks no connection
		s.Kill(members...)
		for _, node := range members {
			s.Restart(node)
		}
		s.on(next, "sleep 3s", "agent get plan => v1 1", "agent put plan blind key=k => unread_target plan")
	})
}

func TestCopyOfANodeThatOnlyOneOutsiderHearsRejects(t *testing.T) {
	play(t, nodetest.Options{Nodes: several}, func(s *stage) {
		_, others := s.outsiders()
		first, hearer, next := others[0], others[1], others[2]
		s.Run("owner put plan 1 => accepted v1")
		for node := range s.Nodes {
			if node != first && node != hearer {
				s.Net.Cut(nodetest.Address(first), nodetest.Address(node))
			}
		}
		s.turnAway(first)
		s.on(next, "agent get plan => v1 1", "agent put plan blind key=k => unread_target plan")
	})
}

func TestNewLeaderServesInTimeThoughItMustLoadAFloodOfFlags(t *testing.T) {
	play(t, nodetest.Options{Nodes: several}, func(s *stage) {
		members, others := s.outsiders()
		first, next := others[0], others[1]
		s.Run("owner put plan 1 => accepted v1")
		s.lose(rpc.Doubts, anyNode, anyNode)
		for _, node := range others {
			s.refuseMany(node, 15_000)
		}
		s.turnAway(first)
		s.on(next, "agent get plan => v1 1", "other get plan => v1 1")
		s.Net.Pause(nodetest.Address(members[0]))
		began := time.Now()
		if s.on(next, "other put notes x key=k => accepted v2"); time.Since(began) > 700*time.Millisecond {
			s.t.Errorf("the first commit took %v", time.Since(began))
		}
		s.on(next, "agent put plan blind key=k => unread_target plan")
		s.Net.Resume(nodetest.Address(members[0]))
	})
}
