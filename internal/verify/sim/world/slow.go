package world

import (
	"context"
	"time"

	"readgate/internal/gateway"
)

// Rule 11 is about requests that take time to come in and answers that take time to go out.
// These functions do for them what the HTTP server does, and record when each was pending.

// awaitUpload waits for the rest of a commit's body. It returns nil if there is none to wait for.
func (c *client) awaitUpload(ctx context.Context, g *gateway.Gateway, x *exchange, upload time.Duration) *gateway.Arrival {
	if upload == 0 {
		return nil
	}
	c.reach("slow upload")
	ctx, cancel := context.WithTimeout(ctx, upload)
	defer cancel()
	arrival := g.Arrive()
	arrival.Hold(x.Session)
	// Nodes share no clock, so the first byte has arrived at the cluster once the sequencer has
	// heard of it. To the client, the time until then is like any other delay on the network.
	if arrival.Await(ctx) == nil {
		x.PendingNanos = c.clock.Nanos()
	}
	<-ctx.Done()
	return arrival
}

// dawdle sometimes has the answer to a read wait for a slow client. It reports whether the answer can be completed.
func (c *client) dawdle(g *gateway.Gateway, x *exchange, receipt gateway.Receipt) bool {
	waits := c.slow || chance(0.03)
	if waits {
		c.reach("slow answer")
		time.Sleep(spread(time.Millisecond, 500*time.Millisecond))
	}
	if !waits && !receipt.Overdue() {
		return true
	}
	x.PendingNanos = c.clock.Nanos()
	ctx, cancel := context.WithTimeout(context.Background(), serverDeadline)
	defer cancel()
	return g.Late(ctx, receipt) == nil
}
