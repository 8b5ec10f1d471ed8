package node_test

import (
	"testing"
	"time"

	"readgate/internal/net/rpc"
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
