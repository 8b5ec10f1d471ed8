package node_test

import (
	"fmt"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
)

// Nothing is answered before a majority has stored it, so a commit that arrives meanwhile was planned without it.
func TestCommitThatArrivesWhileAnotherRequestIsBeingStoredIsEarlierThanThat(t *testing.T) {
	for name, c := range map[string]struct{ before, other, answer string }{
		"a fetch":   {rejectedOnce, "agent get plan", "v2 2"},
		"a sibling": {"agent put plan 1 => accepted v1", "agent put plan 2 key=sibling", "accepted v2"},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				leader, a, b := s.roles()
				s.Run(c.before)
				s.on(a, "other get nothing => v0 absent")
				time.Sleep(50 * hop)
				for _, follower := range []int{a, b} { // so the commit reaches the leader only after that
					s.Net.SetPath(nodetest.Address(follower), nodetest.Address(leader), slow(20*hop))
				}
				other := s.Go(fmt.Sprint(c.other, " node=", leader))
				time.Sleep(15 * hop)
				s.on(a, "agent put plan old key=k => stale_read plan:v1>v2")
				s.expect(other, c.answer)
			})
		})
	}
}
