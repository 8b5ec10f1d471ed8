package gateway

import (
	"context"
	"math"
	"time"

	"readgate"
	"readgate/internal/core/event"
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
		go c.SettleUnlessDecided(shown)
	}
}

// SettleUnlessDecided settles each read as delivered if its session is sure to have had no decision since, and else as failed.
func (g *Gateway) SettleUnlessDecided(receipts []Receipt) {
	decided := map[readgate.ID]readgate.Position{}
	for _, r := range receipts {
		if _, known := decided[r.session]; !known {
			decided[r.session] = g.lastDecided(r)
		}
		g.Settle(r, decided[r.session] < r.again.First)
	}
}

// lastDecided returns a position after which a read's session has had no decision. The
// sequencer tells that with every read, so this repeats the read like a HEAD, and withdraws it.
func (g *Gateway) lastDecided(read Receipt) readgate.Position {
	ctx, cancel := context.WithTimeout(g.Sequencer.Running(), maxDecidedWait)
	defer cancel()
	r := Reading{g: g, Receipt: Receipt{session: read.session, read: event.Receipt{Subject: read.read.Subject}}}
	if !r.read.Subject.Listing {
		r.found = &replica.Head{Version: read.again.Version, AsOf: read.again.First}
	}
	r.takeRequestID()
	r.record(ctx, nil)
	if g.retract(r.Receipt, event.KindWithdrawn); r.err != nil {
		return math.MaxInt64
	}
	return r.decided
}
