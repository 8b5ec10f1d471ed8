package node_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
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

func TestARequestThatSharesAnothersFetchKeepsItsOwnDeadline(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		s.Run("owner put plan 1 node=0 => accepted v1")
		history, err := s.Nodes[0].Gateway().History(s.t.Context(), "plan")
		if err != nil {
			s.t.Fatal(err)
		}
		defer s.lose(rpc.Revisions, anyNode, anyNode)()
		var requests sync.WaitGroup
		var refused atomic.Int32
		for _, n := range s.Nodes {
			for _, within := range []time.Duration{3 * time.Second, time.Second} {
				requests.Go(func() {
					ctx, cancel := context.WithTimeout(s.t.Context(), within)
					defer cancel()
					began := time.Now()
					if _, err := n.Gateway().Peek(ctx, "plan", history[0].Version); err != nil {
						refused.Add(1)
					}
					if took := time.Since(began); took > within {
						s.t.Errorf("a request with %v took %v", within, took)
					}
				})
				time.Sleep(10 * hop)
			}
		}
		if requests.Wait(); refused.Load() == 0 {
			s.t.Error("no node had to fetch the shard")
		}
	})
}
