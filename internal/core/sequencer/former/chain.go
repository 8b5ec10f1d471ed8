package former

import (
	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A Link ties a session's event to the one before it. A gateway that knows the session up to
// Previous, and then applies this event, has missed nothing. See package views.
type Link struct {
	// Previous is a position after which the session had no other event, and was not pruned.
	Previous readgate.Position
	// Recent is set if the window had an earlier event of the session. It is only a hint.
	Recent bool
}

// Fields implements wire.Message.
func (l *Link) Fields(c *wire.Codec) {
	wire.Int(c, &l.Previous)
	c.Bool(&l.Recent)
}

// link notes that a session's event has been placed.
func (s *Sequencer) link(p *past, e *event.Event) Link {
	previous, recent := p.linked, p.recent
	p.linked, p.recent = e.Position, true
	previous = max(previous, s.pruned[e.Partition])
	return Link{previous, recent}
}

// SessionHorizon returns the oldest position from which a view of an idle session can be confirmed.
func (s *Sequencer) SessionHorizon() readgate.Position {
	return max(s.keys.horizon, s.sessions.horizon)
}
