package node_test

import (
	"strings"
	"testing"

	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

func TestADeleteOfNothingRejectsNoReader(t *testing.T) {
	play(t, nodetest.Options{Nodes: 1}, func(s *stage) {
		// Any fix must keep this: the deleter knows that the shard is absent, and may name the version that it was told.
		s.Run(`cat delete flag         => accepted v1
			cat put flag x version=v1 => accepted v2
			dan delete memo           => accepted v3
			eve put memo x            => accepted v4`)
		if got := s.Do("dan put plan x"); !strings.HasPrefix(got, "stale_read memo") {
			t.Fatal(got)
		}
		s.Run("bob get lock => v0 absent")
		s.mustAccept("ann delete lock")
		got := s.Do("bob put notes x")
		knownbug.Open(t, "delete-of-nothing-stales-readers", strings.HasPrefix(got, "accepted"), "the reader got %s", got)
	})
}
