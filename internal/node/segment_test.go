package node_test

import (
	"fmt"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/record"
	"readgate/internal/gateway"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
)

// A follower leaves a node that is silent for two seconds, so it would never get a segment that takes longer.
func TestASegmentIsCutShortIfItsVersionsAreFarAway(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		g := s.Nodes[0].Gateway()
		for i := range 100 {
			var writes []readgate.Write
			for j := range 50 {
				writes = append(writes, readgate.Write{Shard: fmt.Sprint(i, "-", j), Content: []byte("x")})
			}
			_, err := g.Commit(s.t.Context(), gateway.CommitRequest{Session: "importer", Scope: readgate.ScopeCommit, Forced: true, Writes: writes})
			s.must(err)
		}
		page, err := g.Commits(s.t.Context(), record.Query{})
		s.must(err)
		s.Net.SetConditions(memnet.Conditions{Delay: 100 * time.Millisecond})
		for commits := page.Commits; len(commits) > 0; {
			began := time.Now()
			versions, err := g.VersionsOf(s.t.Context(), commits, 32<<20)
			if s.must(err); len(versions) == 0 || time.Since(began) > 1500*time.Millisecond {
				t.Fatalf("the versions of %d commits took %v", len(versions), time.Since(began))
			}
			commits = commits[len(versions):]
		}
	})
}
