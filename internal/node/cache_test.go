package node_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"readgate"
)

// essay differs between shards in every line, and between editions only at its end.
func essay(shard, edition int) []byte {
	return fmt.Appendf(bytes.Repeat(fmt.Appendf(nil, "the words of shard %d\n", shard), 300), "edition %d", edition)
}

func TestReplicaCachesOnlyWhatIsReadOften(t *testing.T) {
	playOn(t, []int{3}, nil, func(s *stage) {
		n := s.Nodes[0]
		cached := func() int64 {
			time.Sleep(time.Second)
			return n.Gateway().Cache().Bytes()
		}
		put(s.t, n, "writer", "plan", essay(0, 0), readgate.Accepted)
		before := cached()
		read(s.t, n, "reader", "plan")
		if after := cached(); before >= int64(len(essay(0, 0))) || after != before {
			s.t.Errorf("the cache held %d bytes after a write, and %d after one read", before, after)
		}
		for range 10 {
			read(s.t, n, "reader", "plan")
		}
		if after := cached(); after < before+int64(len(essay(0, 0))) {
			s.t.Errorf("the cache grew from %d bytes to only %d over ten reads", before, after)
		}
	})
}

// Each commit here borrows a buffer and gives it back, and so the next overwrites it.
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
