package world

import (
	"context"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/gateway"
	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
)

// Rule 11 is about requests that take time to come in and answers that take time to go out.
// These functions do for them what the HTTP server does, and record when each was pending.
// They excuse the two windows that docs/guarantees.md states, and nothing that the product says of itself.

// checkOptions is strict if there are no faults.
func (w *world) checkOptions() check.Options {
	if w.faults == nil {
		prunes := w.settings.MaxReads < 10_000 || w.config.SessionBytes < 1<<30
		return check.Options{Strict: true, Evicts: w.config.MemoryBytes <= 4<<20 || w.grown, Prunes: prunes}
	}
	return check.Options{Evicts: true}
}

// noteDoubt records how early a host may take a request to have arrived. A gateway is told the exact time here.
// It may not know how far the order had come by then, but knows of all that came before a read that it has answered.
func (h *host) noteDoubt(op *history.Op) {
	if l := h.incarnation; l != nil && op.Kind >= history.Commit {
		op.NotBeforeNanos = max(h.began.UnixNano(), l.lastReadNanos)
	}
}

// notePending records by when a commit or a reset has to count as arrived.
func notePending(op *history.Op) {
	if by := op.StartNanos + int64(timing.MaxDatingError); op.Kind >= history.Commit && by < op.EndNanos {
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
