package node

import (
	"context"
	"maps"
	"slices"

	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway/quota"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// A demand is a node's on its way to the leader, and the cluster's on its way back.
type demand struct {
	node cluster.NodeID
	quota.Demand
}

func (d *demand) Fields(c *wire.Codec) {
	wire.Int(c, &d.node)
	holders := slices.Sorted(maps.Keys(d.Demand))
	if c.Strings(&holders); c.Reading() {
		d.Demand = quota.Demand{}
	}
	for _, holder := range holders {
		asked := d.Demand[holder]
		if wire.Int(c, &asked); c.Reading() {
			d.Demand[holder] = asked
		}
	}
}

func serveDemands(endpoint *rpc.Endpoint) {
	var totals quota.Totals
	rpc.OnCall(endpoint, rpc.Demand, func(_ context.Context, own *demand) (*demand, error) {
		return &demand{Demand: totals.Add(own.node, own.Demand)}, nil
	})
}

// ShareRates keeps the node's share of each holder's rate up to date, until ctx ends.
func (n *Node) ShareRates(ctx context.Context) {
	for wait.For(ctx, quota.ShareInterval) {
		n.gateway.Rates.Share(func(own quota.Demand) quota.Demand {
			var total demand
			if leader, led := n.directory.Leader(); !led || n.endpoint.Call(ctx, quota.ShareInterval/4, leader.Address, rpc.Demand, &demand{n.self.ID, own}, &total) != nil {
				return nil
			}
			return total.Demand
		})
	}
}
