package node_test

import (
	"testing"

	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// withRefusedVersionGone plays the rest once bob's refusal is of a version that is no longer kept.
func withRefusedVersionGone(t *testing.T, rest func(s *stage)) {
	play(t, nodetest.Options{Nodes: 1, Configure: budgets(1, 0)}, func(s *stage) {
		s.on(0, "ann put lock a => accepted v1", "bob put lock bob key=k => unread_target lock", "bob reset => done",
			"ann put lock b => accepted v2", "sleep 70s")
		if kept := s.kept("lock"); kept != 1 {
			s.t.Fatalf("%d versions are kept", kept)
		}
		rest(s)
	})
}

func TestAReplayedRefusalWhoseVersionIsGoneTellsOfThePresentOne(t *testing.T) {
	withRefusedVersionGone(t, func(s *stage) {
		s.on(0, "bob put lock bob key=k => unread_target lock replayed", "ann put lock c => accepted v3", "bob put log x => accepted v4",
			"ann delete lock => accepted v5", "bob put notes taken => stale_read lock?exists:v2>v5")
	})
}

func TestAReplayedRefusalNamesAVersionThoughItsShardHasGoneToo(t *testing.T) {
	withRefusedVersionGone(t, func(s *stage) {
		s.on(0, "ann delete lock => accepted v3", "bob put lock bob key=k => unread_target lock replayed")
		got := s.Do("bob put notes taken")
		knownbug.Open(s.t, "replay-names-no-version", got == "stale_read lock?exists:v1>v3" || got == "stale_read lock?exists:v2>v3", "the commit got %s", got)
	})
}
