package node_test

import (
	"fmt"
	"testing"

	"readgate/internal/core/delivery"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

func TestCommitWaitsForItsFetchsNodeThoughAnotherHasForgottenItsAnswers(t *testing.T) {
	const rememberedAnswers = 1 << 15
	playOn(t, []int{3}, nil, func(s *stage) {
		leader, a, b := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		g, receipt := s.answerFetch(a, agentsPlan)
		busy, another := s.fetch(leader, gateway.ReadRequest{Session: "other", Shard: "plan"})
		for range rememberedAnswers + 1 {
			var d gateway.Delivery
			d.Add(another)
			s.must(d.Write(s.t.Context(), busy, nil, delivery.Route{}, func() delivery.Write { return delivery.Whole }))
		}
		s.Net.SetPath(nodetest.Address(a), nodetest.Address(b), slow(300*hop))
		s.lose(rpc.Submission, a, anyNode)
		g.TakeBack(receipt)
		got := s.Do(fmt.Sprintf("node=%d agent put plan blind key=k", b))
		knownbug.Open(s.t, "forgotten-answers-cut-trace-short", got == "unread_target plan", "the blind write got %s", got)
	})
}
