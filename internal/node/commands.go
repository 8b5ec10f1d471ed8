package node

import (
	"context"

	"readgate/internal/core/cluster"
)

// SetDrained has the cluster move all work off a node, which stays in it, or give the node work again.
func (n *Node) SetDrained(ctx context.Context, id cluster.NodeID, drained bool) error {
	return n.peer.SetDrained(ctx, id, drained)
}

// MoveLead returns once a member of the sequencer leads.
func (n *Node) MoveLead(ctx context.Context, id cluster.NodeID) error {
	return n.peer.MoveLead(ctx, id)
}

// GiveUpVersions has the cluster do without the old versions that only a node which is down may have.
func (n *Node) GiveUpVersions(ctx context.Context, id cluster.NodeID) error {
	return n.peer.GiveUpVersions(ctx, id)
}
