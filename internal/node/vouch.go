package node

import (
	"context"

	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
)

// GiveWord passes on an operator's word for a node's disk; see consensus.Peer.GiveWord.
func (n *Node) GiveWord(ctx context.Context, id cluster.NodeID, giveUp bool) (consensus.Vouched, error) {
	return n.peer.GiveWord(ctx, id, giveUp)
}

// Vouch gives an operator's word for the disk of a node that is waiting to prove it.
func (n *Node) Vouch(ctx context.Context, id cluster.NodeID) error {
	_, err := n.GiveWord(ctx, id, false)
	return err
}

// GiveUpLongerLog is Vouch, and also ends the node's wait for a log that is longer than its own.
func (n *Node) GiveUpLongerLog(ctx context.Context, id cluster.NodeID) error {
	_, err := n.GiveWord(ctx, id, true)
	return err
}

// GiveUpBundles has the cluster go on from before a bundle that every holder has lost.
func (n *Node) GiveUpBundles(ctx context.Context) error { return n.peer.GiveUpBundles(ctx) }
