package world

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/gateway"
	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
)

// Rule 11 is about requests that take time to come in and answers that take time to go out.
// These functions do for them what the HTTP server does, and record when each was pending.
// They excuse the two windows that docs/guarantees.md states, and nothing that the product says of itself.

// checkOptions allows a rejection for the span in which a commit may have arrived, if there are faults.
// A gateway is told the exact time here. The span may then begin too early by the length of
// the request, and of an outage before it, whose end is all that restarted nodes can date.
func (w *world) checkOptions() check.Options {
	if w.faults == nil {
		return check.Options{Strict: true, Evicts: w.config.MemoryBytes <= 4<<20 || w.grown}
	}
	var outage, last int64
	for _, op := range w.ops { // in the order of their ends
		if op.Status == http.StatusOK && !op.Replayed {
			outage, last = max(outage, op.EndNanos-cmp.Or(last, op.EndNanos)), op.EndNanos
		}
	}
	return check.Options{Doubt: clientTimeout + time.Duration(outage)}
}

// notePending records by when a commit has to count as arrived.
func notePending(op *history.Op) {
	if by := op.StartNanos + int64(timing.MaxDatingError); op.Kind == history.Commit && by < op.EndNanos {
		op.PendingNanos = by
	}
}

// awaitUpload waits for the rest of a commit's body. It returns nil if there is none to wait for.
func (c *client) awaitUpload(ctx context.Context, g *gateway.Gateway, x *exchange, upload time.Duration) *gateway.Arrival {
	if upload == 0 {
		return nil
	}
	c.reach("slow upload")
	ctx, cancel := context.WithTimeout(ctx, upload)
	defer cancel()
	arrival := g.Arrive(x.arrived)
	arrival.Hold(x.Session)
	<-ctx.Done()
	return arrival
}

// dawdle sometimes has the answer to a read wait for a slow client. It fails if the answer must be withheld.
func (c *client) dawdle(g *gateway.Gateway, x *exchange, receipt gateway.Receipt) error {
	waits := c.slow || chance(0.03)
	if waits {
		c.reach("slow answer")
		time.Sleep(spread(time.Millisecond, 500*time.Millisecond))
	}
	x.PendingNanos = c.clock.Nanos()
	if !waits && !receipt.Overdue() {
		x.PendingNanos = max(x.StartNanos, x.PendingNanos-int64(timing.PromptAnswer))
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), serverDeadline)
	defer cancel()
	return g.Late(ctx, receipt)
}
