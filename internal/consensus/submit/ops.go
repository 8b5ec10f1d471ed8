package submit

import (
	"context"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/wire"
)

// Ops is operations that are submitted together. Whoever takes it out of the
// client's lists finishes it, so its caller needs to wait on nothing else.
type Ops struct {
	encoded wire.Codec
	count   int
	// sessionEvents has those for the Watcher, each after the index of its operation.
	sessionEvents wire.Codec
	// These are nil if nobody waits.
	ctx      context.Context
	unwanted func() bool
	done     chan struct{}
	// failed, unless it is 0, is a fetch to account for once the operation is placed.
	failed event.RequestID

	results []sequencer.Result
	barrier readgate.Position
	resent  bool
	placed  time.Time
	err     error
}

// Add adds an operation, and keeps none of its memory.
func (o *Ops) Add(op *sequencer.Op) *Ops {
	op.AppendTo(&o.encoded)
	o.noteSessionEvent(op)
	o.count++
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
	*o = Ops{encoded: emptied(o.encoded), sessionEvents: emptied(o.sessionEvents), done: o.done}
}

// emptied returns a writer with the memory of another, unless that is large.
func emptied(c wire.Codec) wire.Codec {
	const maxKeptBytes = 64 << 10
	if cap(c.Buffer()) > maxKeptBytes {
		return wire.Writer(nil)
	}
	return wire.Writer(c.Buffer()[:0])
}

func (o *Ops) finish(err error) {
	if o.done != nil {
		o.err = err
		o.done <- struct{}{}
	}
}
