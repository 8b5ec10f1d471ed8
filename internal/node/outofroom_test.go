package node_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

func TestCommitsAreRefusedBeforeTheDisksThatAreNeededFill(t *testing.T) {
	var full [3]atomic.Bool
	play(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) { cfg.FS = filling{cfg.FS, &full[cfg.ID]} }}, func(s *stage) {
		fill := func(id int, isFull bool) {
			full[id].Store(isFull)
			time.Sleep(10 * time.Second)
		}
		refusedAt := func(id int) {
			_, err := s.Nodes[id].Gateway().Commit(s.t.Context(), gateway.CommitRequest{Session: "bob", Key: "k", Writes: []readgate.Write{{Shard: "note", Content: []byte("x")}}})
			if err == nil || !strings.Contains(err.Error(), "is about to fill") {
				s.t.Fatalf("a small commit at node %d gave %v", id, err)
			}
		}
		fill(0, true)
		s.Run("ann put a one => accepted v1\nann put b one => accepted v2") // the others are a majority
		fill(1, true)
		for id := range 3 {
			refusedAt(id)
		}
		s.Run("ann get a => v1 one\nann delete a => unavailable")
		fill(1, false)
		s.Run("ann put c one => accepted v3")
		s.Crash(1)
		time.Sleep(10 * time.Second)
		refusedAt(2)
		fill(0, false)
		outcome, err := s.Nodes[2].Gateway().Commit(s.t.Context(), gateway.CommitRequest{Session: "bob", Key: "k", Writes: []readgate.Write{{Shard: "note", Content: []byte("x")}}})
		if err != nil || outcome.Verdict != readgate.Accepted {
			s.t.Fatalf("once there was room, its retry gave %+v and %v", outcome, err)
		}
	})
}
