package node_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
)

const batchShards = 40

// writeAll gives each shard of a batch an edition of the text.
func writeAll(s *stage, edition int) {
	for i := range batchShards {
		session, shard := fmt.Sprint("writer", edition, "-", i), fmt.Sprint("doc", i)
		read(s.t, s.Nodes[0], session, shard)
		put(s.t, s.Nodes[0], session, shard, text(edition), readgate.Accepted)
	}
	time.Sleep(time.Second)
}

// readAll reads them in one batch, and expects an edition.
func readAll(t *testing.T, n *node.Node, edition int) {
	t.Helper()
	var round gateway.Round
	g, readings := n.Gateway(), make([]gateway.Reading, batchShards)
	for i := range readings {
		if err := g.BeginRead(t.Context(), &round, &readings[i], gateway.ReadRequest{Session: "reader", Shard: fmt.Sprint("doc", i), Head: true}); err != nil {
			t.Fatalf("doc%d: %v", i, err)
		}
	}
	round.Submit(t.Context(), true)
	for i := range readings {
		if doc, err := g.FinishRead(t.Context(), &readings[i]); err != nil || !bytes.Equal(doc.Content, text(edition)) {
			t.Fatalf("doc%d is not edition %d: %v", i, edition, err)
		}
	}
}

func TestBatchFetchesItsMissesInOneCall(t *testing.T) { playOn(t, []int{6}, nil, fetchMissesInOneCall) }

func TestBatchFetchesWhatTheWindowHasForgottenInOneCall(t *testing.T) {
	playOn(t, []int{6}, tinyWindow, fetchMissesInOneCall)
}

func fetchMissesInOneCall(s *stage) {
	writeAll(s, 1)
	sent := s.measure(func() { readAll(s.t, s.Nodes[4], 1) })
	if sent[rpc.Contents].frames != 1 || sent[rpc.Revisions].frames != 0 {
		s.t.Errorf("it made %d calls for many shards, and %d for one", sent[rpc.Contents].frames, sent[rpc.Revisions].frames)
	}
	writeAll(s, 2)
	readAll(s.t, s.Nodes[4], 2)
}

func TestBatchDoesWithoutItsPrefetch(t *testing.T) {
	playOn(t, []int{6}, tinyWindow, func(s *stage) {
		writeAll(s, 1)
		defer s.lose(rpc.Contents, 4, anyNode)()
		readAll(s.t, s.Nodes[4], 1)
	})
}
