package gateway

import (
	"context"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/gateway/rollcall"
)

// A fetch counts as answered at its record's position, though the answer may leave up to timing.PromptAnswer later. A commit
// that arrives between the two was planned without it (rule 11), and no position need lie between them. So the receipt
// of a fetch that may replace a stale read says when it was written, and the commit compares times, on the leader's clock.
// Of any other fetch only its node knows that time, and a roll call brings it.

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

// noteAnswer keeps the time at which a delivered fetch was written.
func (g *Gateway) noteAnswer(r *Receipt) {
	if r.again.Fetch {
		g.roll.NoteAnswer(rollcall.Answer{
			Session: r.session, First: r.again.First, Last: max(r.again.First, r.lastRecord), Renews: r.renews, Written: g.arrivals.Since(orNow(r.writeBegan)),
		})
	}
}

// dateByAnswer has the commit judged from before a fetch that was written after it arrived, if that could help it.
// Another is left alone, since a later record may be of a fetch that the agent did have.
func (c *commit) dateByAnswer(ctx context.Context, a *rollcall.Answer) error {
	permits := func(r session.Counted) bool {
		return r.AsOf == a.First && r.Fetched && slices.ContainsFunc(c.Writes, func(w readgate.Write) bool { return w.Shard == r.Name || w.From == r.Name })
	}
	if a.Written <= c.span.FirstByte() || c.hasOutcome() || !a.Renews && !slices.ContainsFunc(c.view.Reads, permits) {
		return nil
	}
	if err := c.closeSpan(ctx); err != nil {
		return err
	}
	return c.widenSpan(ctx, c.span.FirstByte(), a.Last-1)
}
