package gateway

import (
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/arrival"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
)

// Other nodes may know two things about a commit that the log does not: that it is a retry, and that its session has cancelled
// a call. Package rollcall brings both here. A retry is then dated by its first copy, and a notice is logged before the commit.

// consult comes before each judgement, since a new view may give new cause. It may take another view.
func (c *commit) consult(ctx context.Context) (err error) {
	if c.Forced || c.order != nil {
		return nil
	}
	if !c.asked && (c.view.Renewed.Position != 0 || c.hasHeardDoubts()) {
		//sim:probe commit asked the other nodes
		c.asked = true
		c.beforeWaiting()
		if c.doubts, err = c.roll.Ask(ctx, c.tags(nil, true)); err != nil {
			return err
		}
		if err := c.logNotices(ctx); err != nil {
			return err
		}
	}
	for i := range c.doubts {
		if d := &c.doubts[i]; d.Call == 0 && !c.hasOutcome() {
			if err := c.dateBy(ctx, d); err != nil {
				return err
			}
		}
	}
	return c.dateByRenewal(ctx)
}

// tags appends those that a doubt about the commit may have.
func (c *commit) tags(tags []arrival.Tag, bySender bool) []arrival.Tag {
	if tags = append(tags, arrival.Tag{ID: c.session}); c.hasCopies() {
		tags = append(tags, arrival.Tag{ID: c.keyHash})
	}
	if bySender && c.Source != (arrival.Source{}) {
		if tags = append(tags, arrival.NoticesFrom(c.Source.Sender)); c.hasCopies() {
			tags = append(tags, arrival.CopiesFrom(c.Source.Sender, c.Source.Path, c.Key))
		}
	}
	return tags
}

func (c *commit) hasHeardDoubts() bool {
	var room [4]arrival.Tag
	bySession, bySender := c.arrivals.MayHaveHeard(c.span.FirstByte())
	return (bySession || bySender) &&
		slices.ContainsFunc(c.arrivals.Heard(time.Now(), c.tags(room[:0], bySender)), func(d arrival.Doubt) bool { return !d.Logged })
}

// dateBy has the commit judged from the arrival of a copy at another node, if that may make a difference.
func (c *commit) dateBy(ctx context.Context, first *arrival.Doubt) error {
	from := func() readgate.Position {
		if first.Placed || !first.Dated {
			return first.From
		}
		return max(first.From, c.Sequencer.ReachedBy(c.arrivals.Time(first.FirstByte)))
	}
	if max(c.view.Changed, c.view.Cutoff) <= from() || first.Digest != (arrival.Digest{}) && !c.matches(&event.Outcome{Digest: first.Digest, Hash: event.Highway}) {
		return nil
	}
	if err := c.closeSpan(ctx); err != nil { // after which the node knows more of the order's past
		return err
	}
	//sim:probe retry dated by a copy at another node
	return c.widenSpan(ctx, first.FirstByte, from())
}

// closeSpan ends the commit's span at its barrier, unless it has an end.
func (c *commit) closeSpan(ctx context.Context) error {
	if c.span.Closed() {
		return nil
	}
	c.beforeWaiting()
	if err := c.barrier.Await(ctx); err != nil {
		return err
	}
	return c.fenceAt(ctx, c.barrier.span.To(), c.view.KeyAt)
}

// widenSpan has a commit whose span is closed judged from an earlier position.
func (c *commit) widenSpan(ctx context.Context, firstByte time.Duration, from readgate.Position) error {
	if from >= c.judgedFrom() || c.hasOutcome() {
		return nil
	}
	c.span.Widen(firstByte, from)
	c.dropBarrier() // any reads that it holds are for the later arrival
	return c.look(ctx, max(c.span.To(), c.view.KeyAt))
}

// logNotices puts the cancellations among the commit's doubts in the log, unless they are there.
func (c *commit) logNotices(ctx context.Context) error {
	var notices []arrival.Doubt
	var ops submit.Ops
	for _, n := range c.doubts {
		ends := func(d arrival.Doubt) bool { return d.Ends(&n) }
		switch {
		case n.Call == 0, slices.ContainsFunc(c.doubts, ends), slices.ContainsFunc(notices, ends):
		case c.view.HasNotice(n.Call, n.After):
			c.withdrawNotice(n)
		default:
			n.Logged = true
			notices = append(notices, n)
			ops.Add(noticeOp(c.session, &event.Notice{Call: n.Call}))
		}
	}
	if notices == nil {
		return nil
	}
	if err := c.Sequencer.SubmitAll(ctx, &ops, false); err != nil {
		return err
	}
	var last readgate.Position
	for i := range notices {
		if ops.Answer(i).Status == sequencer.Shed {
			return errShed
		}
		last = max(last, ops.Answer(i).Position)
	}
	for _, n := range notices {
		c.withdrawNotice(n)
	}
	if err := c.closeSpan(ctx); err != nil { // or the new view would have reads from after the commit's arrival
		return err
	}
	return c.look(ctx, max(last, c.span.To()))
}
