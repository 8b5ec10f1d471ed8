package submit

import (
	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
)

// A Watcher is told of the sessions' events that a client has put in the log, on the goroutine that first asks for
// their answers, and so not always in their order. It hears of none whose result was lost. Its methods must not block.
type Watcher interface {
	// Placed must keep none of its arguments. The header has only what a session's state depends on.
	Placed(h *event.Header, e *event.Event, link sequencer.Link)
}

// Watch sets the client's one watcher. Call it before the endpoint starts.
func (c *Client) Watch(w Watcher) { c.watcher = w }

// SessionHorizon returns the sequencer's horizon for sessions, as last heard. A view from before it will be sent back.
func (c *Client) SessionHorizon() readgate.Position {
	return readgate.Position(c.sessionHorizon.Load())
}
