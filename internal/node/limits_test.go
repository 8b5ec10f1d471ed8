package node_test

import (
	"testing"

	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// Two agents under one name each fetch a counter, and each write it one higher.
func TestAgentsThatShareANameLoseNoUpdate(t *testing.T) {
	play(t, nodetest.Options{}, func(s *stage) {
		s.Run(`owner put counter 0 => accepted v1
			fleet get counter      => v1 0
			fleet get counter      => v1 0
			fleet put counter 1    => accepted v2`)
		got := s.Do("fleet put counter 1")
		knownbug.Open(s.t, "KB13", got == "stale_read counter:v1>v2", "the second write got %s", got)
	})
}

func TestTheObservedCountsOutliveARestart(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.choose(0, cluster.Observe, "true")
		s.Run("agent put plan x node=1 => accepted v1 would_be=accepted")
		counted := func() int {
			s.restart(1)
			return s.Nodes[0].Observed(s.t.Context()).ScopeSession.Commits
		}
		s.Stop(1)
		if got := counted(); got != 1 {
			s.t.Fatalf("after a stop, %d of 1 commits are counted", got)
		}
		s.Run("agent put plan y node=1 => accepted v2 would_be=accepted \n sleep 2s")
		s.Crash(1)
		if got := counted(); got != 2 {
			s.t.Fatalf("after a loss of power, %d of 2 commits are counted", got)
		}
		s.Run("agent put plan z node=1 => accepted v3 would_be=accepted")
		s.Kill(1)
		got := counted()
		knownbug.ByChance(s.t, "KB17", got == 3, "after a kill in the same second, %d of 3 commits are counted", got)
	})
}
