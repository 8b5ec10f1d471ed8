package gateway

import (
	"context"

	"readgate"
)

// PrefetchCommit starts to read from the disk what BeginCommit will need.
func (g *Gateway) PrefetchCommit(session, key string) {
	if !g.Partitions.ReadsTombstones() || g.Directory.Map() == nil {
		return
	}
	var keyID readgate.ID
	id := readgate.SessionID(session)
	if key != "" {
		keyID = readgate.KeyID(id, key).In(readgate.EpochOf(session))
	}
	g.Partitions.Prefetch(id, keyID)
}

// DropEpoch drops the tombstones of an epoch whose tokens no node honours any more.
func (g *Gateway) DropEpoch(ctx context.Context, epoch readgate.Epoch) error {
	return g.Partitions.DropEpoch(ctx, epoch)
}
