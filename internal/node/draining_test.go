package node_test

import (
	"testing"

	"readgate/internal/verify/knownbug"
)

// A stopping node takes no new connections, so the first copy of the commit with the key k may have been lost at its door.
func TestStalePlanThatWasNeverRejectedDoesNotPassWhileANodeDrains(t *testing.T) {
	playOn(t, []int{3}, nil, func(s *stage) {
		_, stopping, next := s.roles()
		s.Run(readAndDecided)
		s.Nodes[stopping].BeginStop()
		s.Run("sleep 2s")
		s.on(next, "agent get plan => v3 2")
		got := s.begin(next, "agent put plan old key=k")()
		knownbug.Open(s.t, "draining-node-counts-as-witness", got == "stale_read plan:v1>v3", "the stale retry got %s", got)
	})
}
