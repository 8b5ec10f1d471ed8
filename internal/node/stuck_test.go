package node_test

import (
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/placement"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

func TestARebuildPassesOverANodeWhoseMovesAreStuck(t *testing.T) {
	const dead, walled = 3, 2
	for name, kind := range map[string]rpc.Kind{"checkpoints": rpc.Copy, "bodies": rpc.Blob} {
		t.Run("it can fetch no "+name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
				s.create(0, manyShards, 2000)
				time.Sleep(time.Second)
				mend := s.lose(kind, walled, anyNode)
				s.Crash(dead)
				s.eventually("the rebuild ended", func() bool { return s.held(dead) == 0 })

				before := s.held(walled)
				mend()
				s.eventually("the node got its share", func() bool { return s.held(walled) > before && !s.moving() })
			})
		})
	}
}

func TestMovesThatWaitForALostBodyHoldUpNoOthers(t *testing.T) {
	oneAtATime := func(cfg *node.Config) { cfg.Placement = placement.Policy{MovesPerNode: 1} }
	play(t, nodetest.Options{Nodes: 4, Configure: oneAtATime}, func(s *stage) {
		const dead = 3
		m, shard, first := s.Nodes[0].Gateway().Directory.Map(), "doc", 0
		for !m.Partitions[first].Holds(dead) {
			first++
		}
		for m.PartitionOf(readgate.ShardID(shard)) != first {
			shard += "x"
		}
		s.Run("owner put " + shard + " " + marked("body") + " => accepted v1 \n sleep 1s")
		for _, id := range m.Partitions[first].Replicas {
			if id != dead {
				s.rot(int(id), "body")
			}
		}
		s.Crash(dead)
		s.eventually("the other partitions were rebuilt", func() bool { return s.held(dead) == 1 })
		time.Sleep(10 * time.Second)
		if s.held(dead) != 1 {
			s.t.Fatal("the only copy of the body was given up")
		}
		s.restart(dead)
		s.Run("auditor get " + shard + " => v1 " + marked("body"))
	})
}
