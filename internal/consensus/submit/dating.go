package submit

import (
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/consensus/protocol"
)

// A request must be placed in the order by when it arrived, and nodes share no clock. So with its
// verdicts the leader says when each position was reached, and the client translates those times to
// its own monotonic clock.
//
// Each exchange bounds the difference between the two clocks from both sides, since a message arrives after it is sent.
//
//   - By the lower bound no position seems earlier than it was. So a fetch that was sent after a
//     commit's first byte cannot pass for an earlier one.
//   - By the upper bound none seems later. So an agent that has had an answer is never told that its next request came first.
//
// Mostly the bounds differ by less than any agent takes to react, and the client takes the lower.
// Otherwise it stays near the upper, but never more than timing.MaxDatingError above the lower.
// After a slow exchange that can date positions far too late, so a quicker one dates them again.
//
// Log time never runs fast, even across a change of leader. So if it has gained on this node's clock, that clock
// has stood still, as in a suspended host, and nothing says when. The positions that the client learns of then
// are dated by the old difference, so that none of them seems earlier than a request from before the standstill.

// A dating is the order's timeline on this node's clock.
type dating struct {
	epoch time.Time // this node's times count from it

	mu        sync.RWMutex
	timeline  protocol.Timeline
	inherited readgate.Position // the last that is not dated exactly; see protocol.Verdicts
	// The clock of term's leader was ahead of this one by between least and most, at the time measured.
	term                  uint64
	least, most, measured time.Duration
	asked                 time.Time     // when the latest submission that has had its verdicts was sent
	inRaft                time.Duration // how long the last batch took from its ordering to its verdicts
	// rough is the end of the timeline on that leader's clock, from a mark that may have been dated too late.
	// None of them was dated by a smaller difference than roughAhead.
	rough      protocol.Timeline
	roughAhead time.Duration
}

// hear takes the verdicts on a submission that was sent at a given time, and returns their Answer.Placed.
func (d *dating) hear(v *protocol.Verdicts, sent time.Time) (placed time.Time) {
	now := time.Since(d.epoch)
	least, most := v.Released-now, v.Received-sent.Sub(d.epoch)
	d.mu.Lock()
	defer d.mu.Unlock()
	drift := (now - d.measured).Abs() / timing.DriftShare
	stoodStill := d.term != 0 && least > d.most+drift
	if d.term == v.Term && d.least-drift <= most && !stoodStill { // the old bounds hold unless the leader has changed, or either clock has stood still
		least, most = max(least, d.least-drift), min(most, d.most+drift)
	} else {
		d.rough = nil
	}
	ahead := min(max(least, most-timing.DatingSlack), least+timing.MaxDatingError)
	if d.inherited = max(d.inherited, v.Inherited); stoodStill {
		ahead, d.inherited = d.least, max(d.inherited, v.Timeline.End())
	}
	d.term, d.least, d.most, d.measured, d.asked = v.Term, least, most, now, sent
	marks := v.Timeline
	if !stoodStill && (d.rough != nil || ahead < most-timing.DatingSlack) {
		marks = d.withRough(v, ahead)
	}
	for _, mark := range marks {
		mark.Time = min(mark.Time-ahead, now)
		d.timeline.Add(mark)
	}
	// This leader dates the batch by when it was stored, but the next would date it by when it was ordered.
	// So the time between the two is allowed for only if it is usual, and short.
	inRaft := v.Released - v.Stamp.Time
	allowed := min(inRaft, d.inRaft, timing.PromptAnswer)
	d.inRaft = inRaft
	return d.epoch.Add(v.Stamp.Time + allowed - most)
}

// withRough returns the marks to date by a difference of the clocks. If that dates the rough ones earlier, it takes them off the timeline and returns them too.
func (d *dating) withRough(v *protocol.Verdicts, ahead time.Duration) (marks protocol.Timeline) {
	for len(d.rough) > 0 && v.Released-d.rough[0].Time > timing.AnswerWithin {
		d.rough = d.rough[1:]
	}
	if len(d.rough) == 0 || ahead < d.roughAhead {
		d.roughAhead = ahead
	}
	for _, mark := range v.Timeline {
		if mark.Position > d.timeline.End() {
			d.rough = append(d.rough, mark)
		}
	}
	if marks = v.Timeline; ahead > d.roughAhead+timing.DatingSlack {
		for len(d.timeline) > 0 && d.timeline.End() >= d.rough[0].Position {
			d.timeline = d.timeline[:len(d.timeline)-1]
		}
		marks, d.roughAhead = d.rough, ahead
	}
	if ahead >= d.most-timing.DatingSlack {
		d.rough = nil
	}
	return marks
}

func (d *dating) end() readgate.Position {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.timeline.End()
}

// DatesExactly reports whether the client knows when the positions after a given one were given out.
// Otherwise it knows only times by which they had been, and ReachedBy may have named too early a one.
func (c *Client) DatesExactly(after readgate.Position) bool {
	d := &c.dating
	d.mu.RLock()
	defer d.mu.RUnlock()
	return after >= d.inherited
}

// ReachedBy returns a position that had been given out by some time, or 0. It is the last that may have
// been answered by then, once the client has had the answer to an operation that was submitted after that time.
func (c *Client) ReachedBy(t time.Time) readgate.Position {
	d := &c.dating
	d.mu.RLock()
	defer d.mu.RUnlock()
	return max(d.timeline.ReachedBy(t.Sub(d.epoch)), c.directory.KnownBy(t))
}

// LogTime bounds what the clock of a term's leader showed at some time. That term is the last in which the client has had an answer.
func (c *Client) LogTime(t time.Time) (term uint64, earliest, latest time.Duration) {
	d := &c.dating
	d.mu.RLock()
	defer d.mu.RUnlock()
	own := t.Sub(d.epoch)
	drift := (own - d.measured).Abs() / timing.DriftShare
	return d.term, own + d.least - drift, own + d.most + drift
}

// KnowsUpTo reports whether the client has had the answer to an operation that was submitted after some time; see ReachedBy.
func (c *Client) KnowsUpTo(t time.Time) bool {
	d := &c.dating
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.asked.After(t)
}
