package node_test

import (
	"fmt"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
)

func TestARefusalOfManyShardsIsReplayedThoughTheirVersionsAreGone(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3, Configure: budgets(1, 0)}, func(s *stage) {
		leader, _, next := s.roles()
		putAll := func(session, key string, want readgate.Verdict) {
			s.t.Helper()
			request := gateway.CommitRequest{Session: session, Key: key}
			for i := range 100 {
				request.Writes = append(request.Writes, readgate.Write{Shard: fmt.Sprint("d/", i), Content: []byte(key)})
			}
			if outcome, err := s.Nodes[next].Gateway().Commit(s.t.Context(), request); err != nil || outcome.Verdict != want {
				s.t.Fatalf("%s got verdict %v, %v", session, outcome.Verdict, err)
			}
		}
		putAll("ann", "a", readgate.Accepted)
		putAll("bob", "k", readgate.UnreadTarget)
		putAll("ann", "b", readgate.Accepted)
		s.Run("sleep 70s")
		if kept := s.kept("d/0"); kept != 1 {
			s.t.Fatalf("%d versions are kept", kept)
		}
		s.Net.SetPath(nodetest.Address(next), nodetest.Address(leader), slow(50*time.Millisecond))
		began := time.Now()
		if putAll("bob", "k", readgate.UnreadTarget); time.Since(began) > time.Second {
			s.t.Errorf("the replay took %v", time.Since(began))
		}
		s.mustAccept("ann delete d/99")
		if outcome, err := s.Nodes[next].Gateway().Commit(s.t.Context(), gateway.CommitRequest{Session: "bob", Writes: []readgate.Write{{Shard: "notes"}}}); err != nil || outcome.Verdict != readgate.StaleRead {
			s.t.Fatalf("bob's notes got verdict %v, %v", outcome.Verdict, err)
		}
	})
}
