package node_test

import (
	"strings"
	"testing"

	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

func TestStalePartThatAWholeFetchReplacedCountsWhileANodeIsSilent(t *testing.T) {
	for name, changed := range map[string]string{"the first part": `a2\nb1\n`, "the second part": `a1\nb2\n`} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				_, lost, next := s.roles()
				s.on(next, `owner put plan a1\nb1\n => accepted v1`, `agent get plan?lines:a => v1 a1\n`, `agent get plan?lines:b => v1 b1\n`,
					"agent put notes x => accepted v2", "owner put plan "+changed+" => accepted v3")
				s.Kill(lost)
				s.on(next, "agent get plan => v3 "+changed)
				got := s.begin(next, "agent put notes old key=k")()
				knownbug.Open(s.t, "whole-fetch-forgives-part", strings.HasPrefix(got, "stale_read"), "the retry got %s", got)
			})
		})
	}
}

func TestEchoEndsAForgivenReadThoughItsCommitIsNotAccepted(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		_, lost, next := s.roles()
		s.Run(readAndDecided)
		s.Kill(lost)
		s.on(next, "agent get plan => v3 2", "agent put notes old key=k offer=o => stale_read plan:v1>v3 shows 2",
			"agent take queue/ mine/ key=m echo=o => nothing_to_take", "agent put notes new key=n => accepted v4")
	})
}

func TestForgivenReadOutlastsAnAcceptThatWasNotHeldToIt(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, lost, next := s.roles()
		s.Run(readAndDecided)
		s.Kill(lost)
		s.on(next, "agent get plan => v3 2", "agent append log x => accepted v4")
		got := s.begin(next, "agent put plan old key=k")()
		knownbug.Open(s.t, "accept-erases-forgiven-read", strings.HasPrefix(got, "stale_read"), "the retry got %s", got)
	})
}

func TestForgivenReadCountsThoughTheSilentNodeHasRestarted(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, lost, next := s.roles()
		s.Run(readAndDecided)
		s.Kill(lost)
		s.on(next, "agent get plan => v3 2")
		s.Restart(lost)
		s.AwaitReady()
		s.Run("sleep 2s")
		got := s.begin(next, "agent put plan old key=k")()
		knownbug.Open(s.t, "restart-forgets-first-copy", strings.HasPrefix(got, "stale_read"), "the retry got %s", got)
	})
}
