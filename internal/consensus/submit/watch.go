package submit

import (
	"readgate"
	"readgate/internal/consensus/protocol"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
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

// SessionHorizon returns the sequencer's horizon for sessions, as last heard. A view from before it will be sent back.
func (c *Client) SessionHorizon() readgate.Position {
	return readgate.Position(c.sessionHorizon.Load())
}

// complete fills in the results of some operations, and tells the watcher of their events.
func (c *Client) complete(o *Ops, v *protocol.Verdicts) error {
	watched := c.watcher != nil && c.watcher.Watching()
	header := event.Header{Stamp: v.Stamp, Barrier: v.Barrier, MaxReads: v.MaxReads}
	return o.split.Complete(o.results, func(e *event.Event, r *sequencer.Result) {
		if watched {
			c.watcher.Placed(&header, e, r.Link)
		}
	})
}
