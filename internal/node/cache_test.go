package node_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
)

// essay differs between shards in every line, and between editions only at its end.
func essay(shard, edition int) []byte {
	return fmt.Appendf(bytes.Repeat(fmt.Appendf(nil, "the words of shard %d\n", shard), 300), "edition %d", edition)
}

func TestEveryReplicaHasEachWriteInMemoryAndLoadsItAfterARestart(t *testing.T) {
	playOn(t, []int{3}, nil, func(s *stage) {
		check := func(when string, edition int) {
			time.Sleep(time.Second)
			for i, n := range s.Nodes {
				body, _ := n.Bodies().Get(readgate.ShardID("plan"))
				if !bytes.Equal(body.Content, essay(0, edition)) {
					s.t.Errorf("%s node %d does not have edition %d in memory", when, i, edition)
				}
				body.Release()
			}
		}
		for edition := range 30 { // a blob, its deltas, and the next blob
			put(s.t, s.Nodes[0], "writer", "plan", essay(0, edition), readgate.Accepted)
			check("after a write", edition)
		}
		s.Stop(1)
		s.Restart(1)
		check("after a restart", 29)
	})
}

// Each commit here frees memory, which the next overwrites.
func TestContentOutlivesTheBuffersOfOtherRequests(t *testing.T) {
	const shards, editions = 8, 4
	playOn(t, []int{3}, nil, func(s *stage) {
		n := s.Nodes[0]
		var held [shards][editions][]byte
		for edition := range editions {
			for i := range shards {
				put(s.t, n, fmt.Sprint("writer", i), fmt.Sprint("doc", i), essay(i, edition), readgate.Accepted)
			}
			for i := range shards {
				held[i][edition] = read(s.t, n, fmt.Sprint("reader", edition), fmt.Sprint("doc", i)).Content
			}
		}
		for i := range shards {
			for edition, content := range held[i] {
				if !bytes.Equal(content, essay(i, edition)) {
					s.t.Errorf("edition %d of doc%d is not what was written", edition, i)
				}
			}
		}
	})
}

func TestAReadGetsItsOwnVersionThoughTheArenaMovesOn(t *testing.T) {
	playOn(t, []int{3}, nil, func(s *stage) {
		for _, size := range []int{5000, 200_000} {
			g, want := s.Nodes[0].Gateway(), strings.Repeat("x", size)
			write := func(w readgate.Write) {
				w.Shard = "log"
				_, err := g.Commit(s.t.Context(), gateway.CommitRequest{Session: readgate.SystemSession("test"), Forced: true, Writes: []readgate.Write{w}})
				s.must(err)
				time.Sleep(time.Second)
			}
			write(readgate.Write{Content: []byte(want)})
			var round gateway.Round
			var reading gateway.Reading
			s.must(g.BeginRead(s.t.Context(), &round, &reading, gateway.ReadRequest{Session: "reader", Shard: "log", Head: true}))
			write(readgate.Write{Kind: readgate.Append, Content: []byte(" before")})
			round.Submit(s.t.Context(), true)
			write(readgate.Write{Kind: readgate.Append, Content: []byte(" after")})
			doc, err := g.FinishRead(s.t.Context(), &reading)
			write(readgate.Write{Kind: readgate.Edit, Edits: []readgate.Replacement{{Old: "before", New: "since"}}})
			if err != nil || string(doc.Content) != want+" before" {
				s.t.Errorf("a read of %d bytes got %d, and %v", size, len(doc.Content), err)
			}
			reading.Release()
			write(readgate.Write{Kind: readgate.Delete})
			if bodies := s.Nodes[0].Bodies(); bodies.PinnedBytes() > 0 || bodies.Bytes() >= int64(size) {
				s.t.Errorf("the arena still has %d bytes, and readers hold %d", bodies.Bytes(), bodies.PinnedBytes())
			}
		}
	})
}
