package node_test

import (
	"testing"

	"readgate/internal/node/nodetest"
)

func TestARefetchedShardStaysSoThroughCheckpointsAndRestarts(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run(`owner put left 1000 + put other 0              => accepted v1
			long get left                                 => v1 1000
			long get left                                 => v1 1000
			long put left 600 version=v1                  => accepted v2
			short get other                               => v1 0
			short get other                               => v1 0
			short put other 1 version=v1 scope=commit     => accepted v3
			once get left                                 => v2 600
			sleep 1m`)
		for node := range 3 {
			s.Stop(node)
			s.Run("long put left 600 mcp=yes => version_needed")
			s.Restart(node)
			s.AwaitReady()
		}
		s.Run(`long put left 600 mcp=yes              => version_needed
			short get other                        => v3 1
			short put other 1 mcp=yes scope=commit => version_needed
			once get left                          => v2 600
			once put left 200 mcp=yes              => version_needed`)
	})
}
