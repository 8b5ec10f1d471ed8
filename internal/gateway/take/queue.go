package take

// A take that needs another listing of a folder waits in that folder's line, as the writers of a contended shard do.

import (
	"context"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/maker"
	"readgate/internal/gateway/queues"
)

// Folders is what a gateway's takes share. Set its exported fields before its first use.
type Folders struct {
	*maker.Node
	Sequencer *submit.Client
	Directory *cluster.Directory

	lines queues.ByShard
}

// awaitLine returns when the take is at the front of its folder's line, where it stays until it ends.
func (c *Chooser) awaitLine(ctx context.Context) error {
	if c.leaveLine == nil {
		admission.From(ctx).Rest()
		c.leaveLine = c.Folders.lines.Enter(ctx, readgate.Subject{Name: c.Intent.Take.From, Listing: true}.ID())
	}
	return ctx.Err()
}

// EndTry lets the next take go on.
func (c *Chooser) EndTry() {
	if c.leaveLine != nil {
		c.leaveLine()
		c.leaveLine = nil
	}
}
