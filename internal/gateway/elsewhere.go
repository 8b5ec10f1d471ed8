package gateway

import (
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/arrival"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/gateway/rollcall"
)

// A node may know things about a commit that the log does not: that it is a retry, that its session has cancelled a call or dropped
// an answer, and when an answer was written. Package rollcall brings those here. A retry is then dated by its first copy, and
// a notice or a take-back is logged before the commit.

// consult comes before each judgement, since a new view may give new cause. It may take another view.
func (c *commit) consult(ctx context.Context) error {
	if c.Forced {
		return nil
	}
	for c.asked.IsZero() && (c.isSuspect() || c.mayOvertake()) || c.awaitsAnswer() || c.awaitsLateAnswer() {
		//sim:probe commit asked the other nodes
		if err := c.ask(ctx); err != nil {
			return err
		}
	}
	for i := range c.found.Doubts {
		if d := &c.found.Doubts[i]; d.Call == 0 && !c.hasOutcome() {
			if err := c.dateBy(ctx, d); err != nil {
				return err
			}
		}
	}
	for i := range c.found.Answers {
		if err := c.dateByAnswer(ctx, &c.found.Answers[i]); err != nil {
			return err
		}
	}
	return c.dateByRenewal(ctx)
}

func (c *commit) ask(ctx context.Context) (err error) {
	if c.beforeWaiting(); !c.asked.IsZero() {
		if err := pause(ctx); err != nil {
			return err
		}
	}
	c.asked = time.Now()
	q := rollcall.Inquiry{Session: c.session, FirstByte: c.firstByte(&c.span), Tags: c.tags(nil, true), Brief: !c.isSuspect() && !c.view.Cancellable}
	for {
		if c.found, err = c.roll.AskFor(ctx, q); err != nil {
			return err
		}
		if !c.doubtsForgiven() || !c.found.Missing || c.found.Silent || time.Since(c.asked) >= timing.RollCallWait { // a node's slow moment should reject nobody
			break
		} else if !wait.For(ctx, timing.MaxDatingError) {
			return ctx.Err()
		}
	}
	if c.found.Slow && !c.hasOutcome() {
		if err := c.roll.Trace(ctx, q, c.asked, c.restsOn(), &c.found); err != nil {
			return err
		}
	}
	if err := c.logNotices(ctx); err != nil || !c.doubtsForgiven() {
		return err
	}
	if err := c.closeSpan(ctx); err != nil {
		return err
	}
	return c.look(ctx, max(c.span.To(), c.view.KeyAt))
}

// awaitsLateAnswer is awaitsAnswer for a fetch that is recent only by its second record.
func (c *commit) awaitsLateAnswer() bool {
	firstByte := c.firstByte(&c.span)
	if len(c.view.Late) == 0 || c.asked.IsZero() || c.hasOutcome() || c.asked.Sub(firstByte) > timing.UnwrittenFor {
		return false
	}
	recent := c.Sequencer.ReachedBy(firstByte.Add(-timing.UnwrittenFor))
	return slices.ContainsFunc(c.view.Late, func(f session.LateFetch) bool {
		return f.Last > recent && !c.found.Names(f.First) && slices.Contains(c.restsOn(), f.First)
	})
}

// restsOn returns the positions of the fetches that help the commit, and whose nodes may know that they must not.
func (c *commit) restsOn() []readgate.Position {
	fetches := append(answeredAmong(c.view.Reads, c.permits), c.grounds()...)
	if c.view.Cancellable && c.view.Renewed.Position != 0 {
		fetches = append(fetches, c.view.Renewed.Position)
	}
	return fetches
}

// answeredAmong returns the positions of the reads that are no writes of the session, and were not shown by a rejection. wanted may be nil.
func answeredAmong(reads []session.Counted, wanted func(*session.Counted) bool) (fetches []readgate.Position) {
	for i := range reads {
		if r := &reads[i]; r.AsOf != r.Version && !r.IsOffered() && (wanted == nil || wanted(r)) {
			fetches = append(fetches, r.AsOf)
		}
	}
	return fetches
}

// doubtsForgiven reports whether the commit may have been planned on its session's forgiven reads, though no node has said so.
func (c *commit) doubtsForgiven() bool { return c.mayRestOnForgiven() && c.lacksWitness() }

// lacksWitness reports whether the roll call has missed a process that has run since the first of the forgiven reads.
func (c *commit) lacksWitness() bool { return c.found.Missing || c.view.Forgiven.From < c.found.Since }

// KnowsItsStart reports whether the node is sure to count as a witness of what is ordered from now on.
func (g *Gateway) KnowsItsStart() bool { return g.roll.KnowsItsStart() }

// mayRestOnForgiven reports whether the session has forgiven reads, and the commit may be a retry or follow a cancellation.
func (c *commit) mayRestOnForgiven() bool {
	return c.view.Forgiven != nil && (c.hasCopies() || c.view.Cancellable) && (c.Echo == 0 || c.Echo != c.view.Offer)
}

// isSuspect reports whether there is a sign that the commit may have been planned on a stale read.
func (c *commit) isSuspect() bool {
	return c.view.Renewed.Position != 0 || c.mayRestOnForgiven() || c.hasHeardDoubts()
}

// mayOvertake reports whether some node may know of something that bears on the commit, and that has yet to reach the log or this node.
func (c *commit) mayOvertake() bool {
	changed := c.view.Changed
	if len(c.view.Reads)+len(c.searches) == 0 && c.scope() != readgate.ScopeCommit { // it has written only blindly since its last reset
		changed = c.view.Reset
	}
	return c.view.Cancellable || changed != 0 && c.hasCopies() && c.arrivals.HasForgotten() || changed > c.Sequencer.ReachedBy(c.firstByte(&c.span).Add(-timing.NewsWithin)) ||
		slices.ContainsFunc(c.view.Reads, func(r session.Counted) bool { return c.permits(&r) }) || len(c.grounds()) > 0 // a download can be dropped much later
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

// logNotices puts the cancellations among the commit's doubts in the log, unless they are there, and the take-backs too.
func (c *commit) logNotices(ctx context.Context) error {
	var notices []arrival.Doubt
	var ops submit.Ops
	for _, n := range c.found.Doubts {
		ends := func(d arrival.Doubt) bool { return d.Ends(&n) }
		switch {
		case n.Call == 0, slices.ContainsFunc(c.found.Doubts, ends), slices.ContainsFunc(notices, ends):
		case c.view.HasNotice(n.Call, n.After):
			c.withdrawNotice(n)
		default:
			n.Logged = true
			notices = append(notices, n)
			ops.Add(noticeOp(c.session, &event.Notice{Call: n.Call}))
		}
	}
	for i := range c.found.TakeBacks {
		ops.Add(Receipt{session: c.session, read: c.found.TakeBacks[i].Receipt}.op(event.KindBroken))
	}
	count := len(notices) + len(c.found.TakeBacks)
	if count == 0 {
		return nil
	}
	if err := c.Sequencer.SubmitAll(ctx, &ops, false); err != nil {
		return err
	}
	var last readgate.Position
	for i := range count {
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
