package node_test

import (
	"testing"

	"readgate"
	"readgate/internal/gateway"
)

// Looking for a hang-up polls the sockets, and a poll that finds many requests announces their batches.
func TestBatchesMayBeAnnouncedWhileACommitLooksForAHangUp(t *testing.T) {
	playOn(t, []int{3}, nil, func(s *stage) {
		g, looks := s.Nodes[0].Gateway(), 0
		outcome, err := g.Commit(s.t.Context(), gateway.CommitRequest{
			Session: "writer", Writes: []readgate.Write{{Shard: "plan"}},
			HungUp: func() bool {
				looks++
				g.Expect(2)
				return false
			},
		})
		if err != nil || outcome.Verdict != readgate.Accepted || looks == 0 {
			s.t.Errorf("got %+v and %v, after %d looks", outcome, err, looks)
		}
	})
}
