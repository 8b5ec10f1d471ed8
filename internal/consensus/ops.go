package consensus

import (
	"context"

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
	// These are nil if nobody waits.
	ctx      context.Context
	unwanted func() bool
	done     chan struct{}
	// failed, unless it is 0, is a fetch to account for once the operation is placed.
	failed event.Ticket

	results []sequencer.Result
	barrier readgate.Position
	resent  bool
	err     error
}

// Add adds an operation, and keeps none of its memory.
func (o *Ops) Add(op *sequencer.Op) *Ops {
	op.Fields(&o.encoded)
	o.count++
	return o
}

// Answer returns the answer to the operation that was added after i others.
func (o *Ops) Answer(i int) Answer {
	if o.err != nil {
		return Answer{}
	}
	return Answer{o.results[i], o.barrier, o.resent}
}

// Reset readies o for other operations.
func (o *Ops) Reset() {
	const maxKeptBytes = 64 << 10
	room := o.encoded.Buffer()[:0]
	if cap(room) > maxKeptBytes {
		room = nil
	}
	*o = Ops{encoded: wire.Writer(room), done: o.done}
}

func (o *Ops) finish(err error) {
	if o.done != nil {
		o.err = err
		o.done <- struct{}{}
	}
}
