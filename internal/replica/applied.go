package replica

import (
	"context"
	"time"

	"readgate/internal/base/watermark"
	"readgate/internal/consensus"
)

// An appliedMark is the position up to which a node has applied the log. Waiting for it hurries the node's feed.
type appliedMark struct {
	watermark.Mark
	peer *consensus.Peer
}

func (m *appliedMark) Await(ctx context.Context, position uint64, timeout time.Duration) uint64 {
	if m.Get() < position {
		m.peer.Feeds().Hurry()
	}
	return m.Mark.Await(ctx, position, timeout)
}
