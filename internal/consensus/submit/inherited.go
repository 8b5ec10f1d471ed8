package submit

import (
	"time"

	"readgate/internal/consensus/protocol"

	"readgate"
)

func (c *Client) noteInheritance(i protocol.Inheritance) {
	if last := c.inherited.Load(); last == nil || last.Position < i.Position {
		c.inherited.Store(&protocol.Reached{Position: i.Position, By: time.Now().Add(-i.Age)})
	}
}

// ReachedBy returns a position that a later leader has shown the order to have reached by some time, or 0.
func (c *Client) ReachedBy(t time.Time) readgate.Position {
	if r := c.inherited.Load(); r != nil && !r.By.After(t) {
		return r.Position
	}
	return 0
}
