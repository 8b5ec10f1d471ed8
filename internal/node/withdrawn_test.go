package node_test

import (
	"log/slog"
	"testing"

	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/monitor"
)

func TestAPodThatHasFallenBehindHoldsUpARollout(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, _, behind := s.roles()
		s.create(leader, 5, 1100)
		mend := s.lose(rpc.Blob, behind, anyNode)
		s.wipe(behind)
		s.eventually("every body was counted", func() bool { return s.usage(behind).MissingBlobs == 5 })
		for _, n := range s.Nodes {
			monitor.New(n, slog.New(slog.DiscardHandler))
		}
		for i, n := range s.Nodes {
			if reasons := monitor.Check(n)(node.Withdrawn); (len(reasons) > 0) != (i == behind) {
				s.t.Errorf("node %d is behind, and node %d withdraws for %q", behind, i, reasons)
			}
		}
		mend()
		s.AwaitReady()
		if reasons := monitor.Check(s.Nodes[behind])(node.Withdrawn); len(reasons) > 0 {
			s.t.Error("it has caught up, and still withdraws:", reasons)
		}
	})
}
