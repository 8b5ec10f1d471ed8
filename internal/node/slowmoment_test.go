package node_test

import (
	"fmt"
	"testing"

	"readgate/internal/node/nodetest"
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
