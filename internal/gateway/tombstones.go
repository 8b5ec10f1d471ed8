package gateway

import (
	"context"

	"readgate"
)

// DropEpoch drops the tombstones of an epoch whose tokens no node honours any more.
func (g *Gateway) DropEpoch(ctx context.Context, epoch readgate.Epoch) error {
	return g.Partitions.DropEpoch(ctx, epoch)
}
