package node_test

import (
	"testing"

	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

func TestRetryThatAStalledNodeTakesUpFirstIsDatedByItsFirstCopy(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run(rejectedOnce + `
			agent send first
			sleep 200ms
			agent get plan => v2 2
			agent send second
			sleep 200ms`)
		retry := s.begin(0, "agent put plan old key=k sent=second")
		first := s.begin(0, "agent put plan old key=k sent=first")
		retry()
		first()
		s.Run("agent put plan old key=k => stale_read plan:v1>v2 replayed")
	})
}

func TestRetryThatHasLookedAtItsTokenStillWaitsForItsFirstCopy(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run(rejectedOnce + `
			agent send first
			sleep 200ms
			agent get plan => v2 2
			agent send second
			agent arrive second node=0
			sleep 200ms`)
		retry := s.begin(0, "agent put plan old key=k sent=second arrival=second")
		first := s.begin(0, "agent put plan old key=k sent=first")
		retry()
		first()
		s.Run("agent put plan old key=k => stale_read plan:v1>v2 replayed")
	})
}

func TestRetryThatCameAtTheEndOfAStallIsDatedByItsFirstCopy(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run(rejectedOnce + `
			agent send first
			sleep 200ms
			agent get plan => v2 2
			sleep 200ms`)
		retry := s.begin(0, "agent put plan old key=k")
		first := s.begin(0, "agent put plan old key=k sent=first")
		got := retry()
		first()
		knownbug.Open(s.t, "late-retry-overtakes-first-copy", got != "accepted v3", "the stale plan got %q", got)
	})
}
