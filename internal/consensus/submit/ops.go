package submit

import (
	"context"
	"time"

	"readgate"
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

	results []sequencer.Result
	barrier readgate.Position
	resent  bool
	placed  time.Time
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
	if o.err != nil {
		return Answer{}
	}
	return Answer{o.results[i], o.barrier, o.resent, o.placed}
}

// Reset readies o for other operations.
func (o *Ops) Reset() {
	const maxKeptBytes = 64 << 10
	if *o = (Ops{split: o.split, done: o.done}); cap(o.split.Claims)+cap(o.split.Payload) > maxKeptBytes {
		o.split = sequencer.Split{}
	}
	o.split.Reset()
}

func (o *Ops) finish(err error) {
	if o.then != nil {
		o.err = err
		o.then()
	} else if o.done != nil {
		o.err = err
		o.done <- struct{}{}
	}
}

// Start is SubmitAll, but calls then in place of returning. That must not block. Err has the error.
func (c *Client) Start(ctx context.Context, ops *Ops, urgent bool, then func()) {
	if ops.ctx, ops.then = ctx, then; !c.enqueue(ops, urgent) {
		ops.finish(ErrFull)
	}
}

// Err returns why the operations have no answers, or nil.
func (o *Ops) Err() error { return o.err }
