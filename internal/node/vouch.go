package node

import (
	"context"

	"readgate/internal/core/cluster"
)

// GiveUpLongerLog is Vouch, and also ends the node's wait for a log that is longer than its own.
func (n *Node) GiveUpLongerLog(ctx context.Context, id cluster.NodeID) error {
	return n.peer.GiveUpLongerLog(ctx, id)
}
