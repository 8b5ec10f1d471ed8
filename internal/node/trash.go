package node

import (
	"context"

	"readgate/internal/gateway/trashcan"
)

// tendTrash starts the trash's own work, which goes on until ctx ends.
func (n *Node) tendTrash(ctx context.Context) {
	can := trashcan.Can{Gateway: n.gateway}
	leads := func() bool {
		leader, alive := n.directory.Leader()
		return alive && leader.Address == n.cfg.Address
	}
	n.watchers.Go(func() { can.KeepExpiring(ctx, leads, n.cfg.Logger) })
	n.watchers.Go(func() { can.KeepCounting(ctx) })
}
