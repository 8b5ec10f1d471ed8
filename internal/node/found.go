package node

import (
	"context"

	"readgate/internal/consensus"
)

// Found passes on an operator's command to found the cluster; see consensus.Peer.Found.
func (n *Node) Found(ctx context.Context, f consensus.Founding) error { return n.peer.Found(ctx, f) }
