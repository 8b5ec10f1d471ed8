package node_test

import (
	"fmt"
	"testing"

	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// Node 0 hears nothing from the leader between the agent's read and its reset, as in a pause.
func TestAResetThatWaitsAtANodeOfABusyClusterEndsEarlierReads(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		const agents = 10
		for i := range agents {
			s.on(1, fmt.Sprint("agent", i, " get plan => v0 absent"), "sleep 2ms")
			s.on(0, fmt.Sprint("agent", i, " send early", i), "sleep 2ms")
		}
		for range 1000 {
			s.on(1, "other get plan => v0 absent", "sleep 1ms")
		}
		for i := range agents {
			s.on(0, fmt.Sprint("agent", i, " reset sent=early", i, " => done"), fmt.Sprint("agent", i, " reads => none"))
		}
	})
}

func TestACommitThatWaitsForSecondsBesideItsSiblingsIsAccepted(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.on(1, "agent put plan abcd => accepted v1", "sleep 200ms")
		s.on(0, "agent send edit", "agent send append", "sleep 200ms")
		s.on(1, "agent edit plan a A => accepted v2", "sleep 900ms", "agent edit plan b B => accepted v3", "sleep 900ms", "agent edit plan c C => accepted v4")
		s.on(0, "agent append log x sent=append => accepted v5", "agent edit plan d D sent=edit => accepted v6", "other get plan => v6 ABCD")
	})
}

// Every exchange of the new term is slow. The node cannot tell which way is, so it dates the fetch 40 ms late.
func TestAFetchPermitsAWriteAtANodeThatHasHeardItsLeaderOnlySlowly(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		old, a, b := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		s.Net.SetConditions(slow(60 * hop))
		s.Kill(old)
		s.Run("sleep 5s")
		leader := s.Leader()
		other := a + b - leader
		s.on(leader, "agent get plan => v1 1", "sleep 20ms")
		got := s.begin(other, "agent put plan 2")()
		knownbug.Open(s.t, "unread-target-in-a-slow-moment", got != "unread_target plan", "the commit got %s", got)
		s.on(other, "agent get plan => v1 1", "agent put plan 2 => accepted v2")
	})
}

// The first copy's node knows the order only as it was before the cut, so the retry's span begins before the read that rejects it.
func TestOneFetchMendsTheRejectionOfARetryWhoseFirstNodeWasCutOff(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		first, next := s.deafenOne()
		s.on(next, "agent get plan => v1 1", "owner put plan 2 => accepted v2", "sleep 300ms")
		s.turnAway(first)
		s.on(next, "agent put notes old key=k => stale_read plan:v1>v2", "agent get plan => v2 2", "sleep 300ms")
		got := s.begin(next, "agent put notes new key=l")()
		knownbug.Open(s.t, "unread-target-in-a-slow-moment", got != "stale_read plan:v1>v2", "the new plan got %s", got)
		s.on(next, "agent get plan => v2 2", "agent put notes new key=m => accepted v3")
	})
}

func TestAFetchPermitsAWriteThatIsAlsoSentToANodeThatIsCutOff(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		first, next := s.deafenOne()
		s.on(next, "agent get plan => v1 1", "sleep 20ms")
		s.turnAway(first)
		got := s.begin(next, "agent put plan 2 key=k")()
		knownbug.Open(s.t, "unread-target-in-a-slow-moment", got != "unread_target plan", "the commit got %s", got)
		s.on(next, "agent get plan => v1 1", "agent put plan 2 key=l => accepted v2")
	})
}

// deafenOne writes the plan, and then has one follower hear nothing for a second and more.
func (s *stage) deafenOne() (deaf, other int) {
	leader, deaf, other := s.roles()
	s.Run("owner put plan 1 => accepted v1")
	s.Net.Cut(nodetest.Address(leader), nodetest.Address(deaf))
	s.Net.Cut(nodetest.Address(other), nodetest.Address(deaf))
	s.on(other, "sleep 1s")
	return deaf, other
}
