package gateway

import (
	"context"

	"readgate/internal/core/event"
	"readgate/internal/gateway/rollcall"
)

// A fetch counts as answered at its record's position, though the answer may leave up to timing.PromptAnswer later. A commit
// that arrives between the two was planned without it (rule 11), and no position need lie between them. So the receipt
// of a fetch that may replace a stale read says when it was written, and the commit compares times, on the leader's clock.

// renewal returns what the receipt of a delivered read says of that.
func (g *Gateway) renewal(r *Receipt) event.Renewal {
	if !r.renews || g.Directory.Version() < rollcall.Version {
		return event.Renewal{}
	}
	term, written, _ := g.Sequencer.LogTime(orNow(r.writeBegan))
	return event.Renewal{Position: max(r.again.First, r.lastRecord), Term: term, Written: written}
}

// dateByRenewal has the commit judged from before its session's renewal, if it is sure to have arrived before that was written.
func (c *commit) dateByRenewal(ctx context.Context) error {
	renewed := c.view.Renewed
	if renewed.Position == 0 || c.hasOutcome() {
		return nil
	}
	term, earliest, _ := c.Sequencer.LogTime(c.firstByte(&c.span))
	if term > renewed.Term || term == renewed.Term && earliest >= renewed.Written {
		return nil
	}
	if err := c.closeSpan(ctx); err != nil { // its barrier measures the leader's clock afresh
		return err
	}
	term, _, latest := c.Sequencer.LogTime(c.firstByte(&c.span))
	if renewed = c.view.Renewed; term != renewed.Term || latest >= renewed.Written {
		return nil
	}
	return c.widenSpan(ctx, c.span.FirstByte(), renewed.Position-1)
}
