package node_test

import (
	"testing"
	"time"

	"readgate/internal/core/delivery"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
)

func TestAFetchPermitsNoWriteIfItsNodeIsCutOffWhileItWritesTheAnswer(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, a, _ := s.roles()
		s.on(leader, "owner put plan 1 => accepted v1")
		g, receipt := s.fetch(a, gateway.ReadRequest{Session: "agent", Shard: "plan"})
		var d gateway.Delivery
		d.Add(receipt)
		s.must(d.Write(s.t.Context(), g, nil, delivery.Route{}, func() delivery.Write {
			time.Sleep(20 * hop)
			s.isolate(a)
			s.on(leader, "agent put plan 2 => unread_target plan")
			return delivery.Broken
		}))
	})
}
