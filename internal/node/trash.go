package node

import (
	"context"

	"readgate/internal/gateway/trashcan"
)

// tendTrash does the trash's own work until ctx ends.
func (n *Node) tendTrash(ctx context.Context) {
	trashcan.Can{Gateway: n.gateway}.KeepExpiring(ctx, func() bool {
		leader, alive := n.directory.Leader()
		return alive && leader.Address == n.cfg.Address
	}, n.cfg.Logger)
}
