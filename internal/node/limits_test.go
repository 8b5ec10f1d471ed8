package node_test

import (
	"testing"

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
