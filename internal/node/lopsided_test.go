package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
)

func TestFetchAfterACommitsFirstByteDoesNothingForItThoughTheWayToTheLeaderHasLongBeenSlow(t *testing.T) {
	for name, before := range map[string]string{
		"stale": rejectedOnce,
		"blind": "owner put plan 1 => accepted v1 \n owner put plan 2 => accepted v2",
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				leader, a, b := s.roles()
				s.Net.SetPath(nodetest.Address(a), nodetest.Address(leader), slow(30*hop))
				s.Run("sleep 1m \n" + before) // the measure of the clocks from before that delay wears off
				s.on(a, "other get nothing => v0 absent")
				commit := s.Go(fmt.Sprint("agent put plan x key=k node=", a))
				time.Sleep(hop)
				s.on(b, "agent get plan => v2 2")
				if got := commit(); strings.HasPrefix(got, "accepted") {
					s.t.Errorf("a write that was sent before the fetch got %s", got)
				}
			})
		})
	}
}
