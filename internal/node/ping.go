package node

import (
	"context"
	"math/rand/v2"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/net/rpc"
)

const pingInterval = 500 * time.Millisecond

func answerPing(context.Context, *rpc.None) (*rpc.None, error) { return &rpc.None{}, nil }

// PingPeers times an empty call to one other node after another, until ctx ends. It reports those that are answered.
func (n *Node) PingPeers(ctx context.Context, answered func(zone string, took time.Duration)) {
	for turn := rand.IntN(1 << 16); wait.For(ctx, pingInterval); turn++ {
		nodes := n.directory.Map().AllNodes()
		if len(nodes) == 0 {
			continue
		}
		peer, began := nodes[turn%len(nodes)], time.Now()
		if peer.ID != n.self.ID && n.endpoint.Call(ctx, 2*pingInterval, peer.Address, rpc.Ping, &rpc.None{}, &rpc.None{}) == nil {
			answered(peer.Zone, time.Since(began))
		}
	}
}
