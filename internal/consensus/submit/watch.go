package submit

import (
	"readgate"
	"readgate/internal/consensus/protocol"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/wire"
)

// A Watcher is told of the sessions' events that a client has put in the log, before whoever
// waits for them is. It hears of none whose result was lost. Its methods must not block.
type Watcher interface {
	// Watching reports whether it wants to be told at present.
	Watching() bool
	// Placed must keep none of its arguments. The header has only what a session's state depends on.
	Placed(h *event.Header, e *event.Event, link sequencer.Link)
}

// Watch sets the client's one watcher. Call it before the endpoint starts.
func (c *Client) Watch(w Watcher) { c.watcher = w }

// SessionHorizon returns the sequencer's as last heard. A view from before it will be sent back.
func (c *Client) SessionHorizon() readgate.Position {
	return readgate.Position(c.sessionHorizon.Load())
}

// noteSessionEvent keeps an operation's event of a session. It has one at most, which is its last.
func (o *Ops) noteSessionEvent(op *sequencer.Op) {
	if n := len(op.Events); n > 0 && op.Events[n-1].Kind.OfSession() {
		wire.Int(&o.sessionEvents, &o.count)
		op.Events[n-1].Fields(&o.sessionEvents)
	}
}

// tellWatcher passes on the events of some operations that have their results.
func (c *Client) tellWatcher(o *Ops, v *protocol.Verdicts) {
	if c.watcher == nil || !c.watcher.Watching() {
		return
	}
	header := event.Header{Stamp: v.Stamp, Barrier: v.Barrier, MaxReads: v.MaxReads}
	var e event.Event
	for events := wire.Reader(o.sessionEvents.Buffer()); len(events.Buffer()) > 0; {
		var index int
		wire.Int(&events, &index)
		e.Fields(&events)
		if r := &o.results[index]; r.Status == sequencer.Placed {
			e.Position, e.Version = r.Position, r.Version
			if len(r.Rejection) > 0 {
				//sim:plant kept-view-ignores-rejection skip
				e.Body = r.Rejection
			}
			c.watcher.Placed(&header, &e, r.Link)
		}
	}
}
