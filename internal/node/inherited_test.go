package node_test

import (
	"fmt"
	"testing"
	"time"

	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

func TestAForgottenMemorysCreatesAreNotExcused(t *testing.T) {
	cramped := func(cfg *node.Config) { cfg.SessionBytes, cfg.CheckpointEvery = 16<<10, time.Second }
	play(t, nodetest.Options{Nodes: 1, Configure: cramped}, func(s *stage) {
		s.Run(`lead list g/            => none
			lead list h/              => none
			kid copy lead g/          => copied 1
			kid put g/1 x             => accepted v1
			kid reset                 => done
			tim take k/ tim/ key=take => nothing_to_take
			tim put k/1 x             => accepted v2
			tim reset                 => done`)
		for second := range 55 {
			for i := range 16 {
				s.Run(fmt.Sprintf("other%d-%d get plan => v0 absent", second, i))
			}
			s.Run("lead get plan => v0 absent\nsleep 1s")
		}
		s.Run(`kid put first x          => accepted v3
			kid copy lead g/          => copied 1
			kid put second x          => stale_read g/*>v1
			tim take k/ tim/ key=take => nothing_to_take replayed
			tim put third x           => stale_read k/*>v2

			# A new name is still excused its own creates, beneath a listing from before the cutoff.
			new copy lead h/          => copied 1
			new put h/1 x             => accepted v4
			new put h/2 x             => accepted v5`)
	})
}
