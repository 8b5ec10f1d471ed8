package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
)

func TestReadsOfAllNodesShareRoundsOfRaft(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		const reads = 3000 // over 30 ms
		sent := s.measure(func() {
			var answers []func() string
			for i := range reads {
				answers = append(answers, s.Go(fmt.Sprintf("agent%d get plan", i)))
				time.Sleep(10 * time.Microsecond)
			}
			for _, answer := range answers {
				s.expect(answer, "v0 absent")
			}
		})
		if sent[rpc.Raft].frames > reads/10 {
			s.t.Errorf("%d reads took %d messages of Raft", reads, sent[rpc.Raft].frames)
		}
	})
}

func TestFeedCarriesOnlyANodesOwnPartitions(t *testing.T) {
	const nodes, members, shards, contentBytes = 12, 3, 100, 1000
	play(t, nodetest.Options{Nodes: nodes}, func(s *stage) {
		sent := s.measure(func() {
			var writes []string
			for i := range shards {
				writes = append(writes, fmt.Sprintf("put note%d %s", i, strings.Repeat("x", contentBytes)))
			}
			s.Run("agent " + strings.Join(writes, " + ") + " => accepted v1 \n sleep 50ms")
		})
		// The feed comes in replies and pushes. Each node holds a third of the partitions.
		fed := sent[replies].bytes + sent[rpc.Push].bytes
		if whole := (nodes - members) * shards * contentBytes; fed > whole/2 || fed < whole/20 {
			s.t.Errorf("%d bytes were sent, and the whole log to every node would be %d", fed, whole)
		}
	})
}
