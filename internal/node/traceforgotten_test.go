package node_test

import (
	"testing"

	"readgate/internal/core/delivery"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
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
		s.on(b, "agent put plan blind key=k => unread_target plan")
	})
}
