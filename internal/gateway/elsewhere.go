package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/recent"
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
		senders := c.Source.Senders
		for _, sender := range slices.Compact(senders[:]) {
			if tags = append(tags, arrival.NoticesFrom(sender)); c.hasCopies() {
				tags = append(tags, arrival.CopiesFrom(sender, c.Source.Path, c.Key))
			}
		}
	}
	return tags
}

func (c *commit) hasHeardDoubts() bool {
	var room [6]arrival.Tag
	bySession, bySender := c.arrivals.MayHaveHeard(c.span.FirstByte())
	return (bySession || bySender) && c.arrivals.Heard(time.Now(), c.tags(room[:0], bySender)) != nil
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

// passedOn has the notices that this node has logged for commits. A client may use a call's ID again, so each is logged once.
type passedOn struct {
	mu      sync.Mutex
	notices recent.Map[passedNotice, struct{}]
}

type passedNotice struct {
	session readgate.ID
	call    event.CallID
	after   time.Duration
}

// logNotices puts the cancellations among the commit's doubts in the log, unless they are there.
func (c *commit) logNotices(ctx context.Context) error {
	var notices []passedNotice
	var ops submit.Ops
	c.passed.mu.Lock()
	for i := range c.doubts {
		n := passedNotice{c.session, c.doubts[i].Call, c.doubts[i].After}
		if _, passed := c.passed.notices.Get(n); n.call != 0 && !passed && !c.view.HasNotice(n.call, n.after) && !slices.Contains(notices, n) {
			notices = append(notices, n)
			ops.Add(noticeOp(c.session, &event.Notice{Call: n.call}))
		}
	}
	if c.passed.mu.Unlock(); notices == nil {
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
	c.passed.mu.Lock()
	for _, n := range notices {
		c.passed.notices.Put(n, struct{}{})
	}
	c.passed.mu.Unlock()
	if err := c.closeSpan(ctx); err != nil { // or the new view would have reads from after the commit's arrival
		return err
	}
	return c.look(ctx, max(last, c.span.To()))
}
