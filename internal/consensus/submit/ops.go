package submit

import (
	"context"
	"time"

	"readgate/internal/base/trail"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
)

// Ops is operations that are submitted together. Whoever takes it out of the
// client's lists finishes it, so its caller needs to wait on nothing else.
type Ops struct {
	split sequencer.Split
	// These are nil if nobody waits.
	ctx      context.Context
	unwanted func() bool
	done     chan struct{}
	then     func() // is called in place of a signal on done
	posted   bool   // see Client.Post
	// failed, unless it is 0, is a fetch to account for once the operation is placed.
	failed event.RequestID

	outcome
}

// An outcome is what has become of some operations. The connection's reader leaves their results encoded, and so gets to the
// next waiter sooner. Whoever asks for an answer decodes them, on the core that will use them.
type outcome struct {
	encoded []byte // until then
	header  event.Header
	watcher Watcher

	results []sequencer.Result
	resent  bool
	placed  time.Time
	Trip    trail.Trip
	err     error
}

// Add adds an operation, whose memory may then be used again.
func (o *Ops) Add(op *sequencer.Op) *Ops {
	o.split.Add(op)
	return o
}

// Unless has all the operations withheld if unwanted reports true; see Client.Submit.
func (o *Ops) Unless(unwanted func() bool) { o.unwanted = unwanted }

// Answer returns the answer to the operation that was added after i others.
func (o *Ops) Answer(i int) Answer {
	if o.Err() != nil {
		return Answer{}
	}
	return Answer{o.results[i], o.header.Barrier, o.resent, o.placed}
}

// Err returns why the operations have no answers, or nil.
func (o *Ops) Err() error {
	if len(o.encoded) > 0 && o.err == nil {
		o.err = o.complete()
	}
	return o.err
}

// complete decodes the results, and tells the watcher of their events.
func (o *Ops) complete() (err error) {
	if o.results, err = sequencer.DecodeResults(o.encoded, o.results); err != nil {
		return err
	}
	o.encoded = o.encoded[:0]
	return o.split.Complete(o.results, func(e *event.Event, r *sequencer.Result) {
		if o.watcher != nil {
			o.watcher.Placed(&o.header, e, r.Link)
		}
	})
}

// Reset readies o for other operations.
func (o *Ops) Reset() {
	const maxKeptBytes = 64 << 10
	*o = Ops{split: o.split, done: o.done, outcome: outcome{encoded: o.encoded[:0], results: o.results[:0]}}
	if cap(o.split.Claims)+cap(o.split.Payload) > maxKeptBytes {
		o.split, o.outcome = sequencer.Split{}, outcome{}
	}
	o.split.Reset()
}

func (o *Ops) finish(err error) {
	if o.err = err; o.ctx == nil {
		_ = o.Err() // nobody else will tell the watcher
	}
	if o.then != nil {
		o.then()
	} else if o.done != nil {
		o.done <- struct{}{}
	}
}

// Start is SubmitAll, but calls then in place of returning. That must not block. Err has the error.
func (c *Client) Start(ctx context.Context, ops *Ops, urgent bool, then func()) {
	if ops.ctx, ops.then = ctx, then; !c.enqueue(ops, urgent) {
		ops.finish(ErrFull)
	}
}
