package gateway

import (
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/replica"
)

const (
	// maxCommandReads bounds what a Command keeps.
	maxCommandReads = 4096
	// maxCommandTime is less than the minute after which rclone closes an idle connection, and carries on.
	maxCommandTime = 50 * time.Second
	// maxDecidedWait bounds the look at a session's last decision.
	maxDecidedWait = 4 * time.Second
)

// A Command is the DeliveryLog of a connection from one run of a command-line tool.
//
// A model sees nothing of a run until it has ended, so no write of that run rests on what the run has read. And a run
// that writes reads for its own ends, and does not show what it finds. So a read that may replace a stale one does
// that only once the run has ended, and only if no commit of its session has been decided meanwhile, at any node.
type Command struct {
	DeliveryLog
	// Transfers is set if the run shows only what it copies. Its listing then replaces nothing unless it downloads from that folder.
	Transfers bool

	proved []Receipt
}

// Settle implements DeliveryLog.
func (c *Command) Settle(r Receipt, delivered bool) {
	if delivered && r.needsProof && len(c.proved) < maxCommandReads {
		c.proved = append(c.proved, r)
	} else {
		c.DeliveryLog.Settle(r, delivered && !r.needsProof)
	}
}

// End settles the reads. ended is false if the run may be going on without this connection. It does not block.
func (c *Command) End(ended bool) {
	var shown []Receipt
	for _, r := range c.proved {
		if ended && time.Since(r.placedAt) < maxCommandTime {
			shown = append(shown, r)
		} else {
			c.DeliveryLog.Settle(r, false)
		}
	}
	if c.proved = nil; shown != nil {
		go c.SettleUnlessDecided(shown, c.Transfers)
	}
}

// SettleUnlessDecided settles each read as delivered if its session is sure to have had no decision since, and else as failed.
// With needsFetch a listing also fails unless the session has since fetched a shard beneath it.
func (g *Gateway) SettleUnlessDecided(receipts []Receipt, needsFetch bool) {
	ctx, cancel := context.WithTimeout(g.Sequencer.Running(), maxDecidedWait)
	defer cancel()
	type past struct{ decided, asOf readgate.Position }
	pasts := map[readgate.ID]past{}
	for _, r := range receipts {
		p, known := pasts[r.session]
		if !known {
			p.decided, p.asOf = g.lastDecided(ctx, r)
			pasts[r.session] = p
		}
		g.Settle(r, p.decided < r.again.First && (!needsFetch || !r.read.Subject.Listing || g.fetchedBeneath(ctx, r, p.asOf)))
	}
}

// fetchedBeneath reports whether a listing's session is known to have fetched one of its shards since, by some position.
func (g *Gateway) fetchedBeneath(ctx context.Context, listing Receipt, by readgate.Position) bool {
	view, err := g.Partitions.View(ctx, replica.ViewRequest{Session: listing.session, AtLeast: by})
	return err == nil && slices.ContainsFunc(view.Reads, func(r session.Counted) bool {
		return r.Fetched && !r.Listing && r.AsOf > listing.again.First && strings.HasPrefix(r.Name, listing.read.Subject.Name)
	})
}

// lastDecided returns a position after which a read's session has had no decision, and the position as of which that is so. The
// sequencer tells that with every read, so this repeats the read like a HEAD, and withdraws it.
func (g *Gateway) lastDecided(ctx context.Context, read Receipt) (decided, asOf readgate.Position) {
	r := Reading{g: g, Receipt: Receipt{session: read.session, read: event.Receipt{Subject: read.read.Subject}}}
	if !r.read.Subject.Listing {
		r.found = &replica.Head{Version: read.again.Version, AsOf: read.again.First}
	}
	r.takeRequestID()
	r.record(ctx, nil)
	if g.retract(r.Receipt, event.KindWithdrawn); r.err != nil {
		return math.MaxInt64, 0
	}
	return r.decided, r.result.Position
}
