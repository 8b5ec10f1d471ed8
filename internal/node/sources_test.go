package node_test

import (
	"fmt"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/rpc"
)

// hedge is the least that a query waits for a replica before it asks another.
const hedge = 30 * time.Millisecond

func TestQueriesSpareTheLeader(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		writeAll(s, 1)
		defer s.lose(rpc.Contents, anyNode, s.Leader())()
		for i, n := range s.Nodes {
			if sent := s.measure(func() { readAll(s.t, n, 1) }); sent[rpc.Revisions].frames != 0 {
				s.t.Errorf("node %d asked the leader", i)
			}
		}
	})
}

func TestReplicaThatDoesNotAnswerIsAskedLast(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		writeAll(s, 1)
		for silent := range s.Nodes {
			mend, slowReads := s.lose(rpc.Revisions, 4, silent), 0
			for i := range batchShards {
				began := time.Now()
				if read(s.t, s.Nodes[4], "reader", fmt.Sprint("absent", silent, "-", i)); time.Since(began) >= hedge {
					slowReads++
				}
			}
			if mend(); slowReads > 1 {
				s.t.Errorf("%d reads waited for node %d", slowReads, silent)
			}
		}
	})
}
