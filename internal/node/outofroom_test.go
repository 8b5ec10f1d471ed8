package node_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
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

func TestAClusterThatIsOutOfRoomSaysSoAndWritesNothingForRefusals(t *testing.T) {
	var full atomic.Bool
	var frames atomic.Int64
	play(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) {
		cfg.FS, cfg.Network = filling{cfg.FS, &full}, countedNetwork{cfg.Network, &frames}
	}}, func(s *stage) {
		_, follower, _ := s.roles()
		g := s.Nodes[follower].Gateway()
		s.Run("ann put a one => accepted v1\nbob get a => v1 one")
		full.Store(true)
		time.Sleep(10 * time.Second)
		const commits, gap = 500, 10 * time.Millisecond
		frames.Store(0)
		time.Sleep(commits * gap)
		idle := frames.Swap(0)
		for i := range commits {
			defer g.Arrive(time.Now()).Close() // as for a body that follows its head
			s.on(follower, fmt.Sprintf("bob put a two key=%d => unavailable", i))
			time.Sleep(gap)
		}
		// Each of the two other nodes is told of a refused commit, and answers. A round of the log takes at least as many frames again.
		if each := float64(frames.Load()-idle) / commits; each > 7 {
			s.t.Errorf("a refused commit took %.1f frames", each)
		}
		if reasons := s.Nodes[follower].Reasons(); !reasons.Has(node.OutOfRoom) {
			s.t.Errorf("the reasons are: %v", reasons)
		}
		ctx, cancel := context.WithTimeout(s.t.Context(), 4*time.Second)
		defer cancel()
		_, err := g.Commit(ctx, gateway.CommitRequest{Session: readgate.SystemSession("operator"), Forced: true, Writes: []readgate.Write{{Shard: "a", Content: make([]byte, 5000)}}})
		if err == nil || !strings.Contains(err.Error(), "nodes [0 1 2] are nearly full") {
			s.t.Errorf("an operator's write gave %v", err)
		}
		s.Run("bob reset => done\nbob reads => none")
	})
}

func TestReadsTakeNoMoreRoomOnDisksThatAreAboutToFill(t *testing.T) {
	var full atomic.Bool
	play(t, nodetest.Options{Configure: func(cfg *node.Config) { cfg.FS = filling{cfg.FS, &full} }}, func(s *stage) {
		full.Store(true) // which leaves 1 MiB
		time.Sleep(10 * time.Second)
		for i := range 3000 {
			s.Do(fmt.Sprintf("task%d get %x", i, noise(200)))
		}
		time.Sleep(time.Minute)
		taken := s.usage(0).SessionBytes
		knownbug.Open(s.t, "reads-fill-the-last-room", taken < 1<<20, "new sessions have taken %d bytes", taken)
	})
}
