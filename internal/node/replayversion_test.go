package node_test

import (
	"fmt"
	"testing"

	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
)

// withRefusedVersionGone plays the rest once bob's refusal is of a version that is no longer kept.
func withRefusedVersionGone(t *testing.T, version cluster.Version, rest func(s *stage)) {
	play(t, nodetest.Options{Nodes: 1, Version: version, Configure: budgets(1, 0)}, func(s *stage) {
		s.on(0, "ann put lock a => accepted v1", "bob put lock bob key=k => unread_target lock", "bob reset => done",
			"ann put lock b => accepted v2", "sleep 70s")
		if kept := s.kept("lock"); kept != 1 {
			s.t.Fatalf("%d versions are kept", kept)
		}
		rest(s)
	})
}

func TestAReplayedRefusalWhoseVersionIsGoneNamesARealOne(t *testing.T) {
	for _, version := range []cluster.Version{cluster.OldestVersion, cluster.NewestVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			withRefusedVersionGone(t, version, func(s *stage) {
				s.on(0, "bob put lock bob key=k => unread_target lock replayed", "ann put lock c => accepted v3", "bob put log x => accepted v4",
					"ann delete lock => accepted v5", "bob put notes taken => stale_read lock?exists:v1>v5")
			})
		})
	}
}

func TestAReplayedRefusalNamesAVersionThoughItsShardHasGoneToo(t *testing.T) {
	withRefusedVersionGone(t, 9, func(s *stage) {
		s.on(0, "ann delete lock => accepted v3", "bob put lock bob key=k => unread_target lock replayed",
			"bob put notes taken => stale_read lock?exists:v1>v3")
	})
}
