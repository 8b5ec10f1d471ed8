package submit

import (
	"slices"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/trail"
	"readgate/internal/consensus/protocol"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/wire"
)

// Answered returns the position of the leader's latest answer.
func (c *Client) Answered() readgate.Position { return readgate.Position(c.answered.Load()) }

var spareVerdicts = sync.Pool{New: func() any { return new(protocol.Verdicts) }}

// onVerdicts gives each waiter its share of a submission's results.
func (c *Client) onVerdicts(from string, message []byte) {
	v := spareVerdicts.Get().(*protocol.Verdicts)
	defer spareVerdicts.Put(v)
	if *v = (protocol.Verdicts{Timeline: v.Timeline}); wire.Unmarshal(message, v) != nil {
		return
	}
	if v.Client == c.trialID() {
		c.steer(func(r *route) { r.pass(v.Number) })
		return
	}
	c.asked.Store(int64(v.Tick))
	c.directory.Learn(v.Stamp, nil)
	c.answered.Store(uint64(v.Stamp.Position))
	c.horizon.Store(uint64(v.Horizon))
	c.sessionHorizon.Store(uint64(v.SessionHorizon))
	if r := c.reporter.Load(); r != nil && v.HasReceipt() {
		(*r).TakeSummary(v.Receipt, v.Summary)
	}
	answered, ok := c.shareOut(from, v)
	if !ok {
		return
	}
	placed := c.dating.hear(v, answered.at)
	trip := trail.Trip{Sent: answered.at, Link: time.Since(answered.at) - (v.Released - v.Received), Gather: v.Stamp.Time - v.Received, Order: v.Released - v.Stamp.Time}
	c.noteLink(from, trip.Link)
	for _, part := range answered.shares {
		w := part.waiter
		if w == nil {
			continue
		}
		w.header, w.watcher = event.Header{Stamp: v.Stamp, Barrier: v.Barrier, MaxReads: v.MaxReads}, c.watcher
		if w.Trip = trip; w.failed != 0 {
			c.Account(w.failed)
		}
		if !w.resent {
			w.placed = placed
		}
		w.finish(nil)
	}
}

// shareOut takes the submission that some verdicts answer out of the client's lists, and divides the results among its waiters.
func (c *Client) shareOut(from string, v *protocol.Verdicts) (answered sent, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hearVerdicts(from, v)
	lost := 0
	for lost < len(c.sent) && c.sent[lost].Term == v.Term && v.Client == c.id && c.sent[lost].Number < v.Number {
		lost++
	}
	c.requeue(lost) // the leader answers in order
	if len(c.sent) == 0 || c.sent[0].Stream != v.Stream {
		return sent{}, false
	}
	answered, results := c.sent[0], sequencer.Divide(v.Results)
	for _, part := range answered.shares {
		if w := part.waiter; w != nil {
			w.encoded = results.Next(w.encoded[:0], part.count)
		} else {
			results.Next(nil, part.count)
		}
	}
	if results.Finish() != nil {
		return sent{}, false
	}
	c.sent = slices.Delete(c.sent, 0, 1)
	return answered, true
}
