package consensus

import (
	"time"

	"readgate"
	"readgate/internal/net/wire"
)

// A gateway that has lost its leader cannot tell which operations were ordered before a commit
// arrived. The next leader can help. It holds every entry of the earlier terms, and knows how long
// ago the last of them reached it: all were proposed at least that long ago. Only lengths of time
// are compared, each from one node's monotonic clock.

// An inheritance is the part of the order that a leader took over from earlier terms.
type inheritance struct {
	position readgate.Position // its end
	age      time.Duration     // all of it was proposed at least this long before the message left
}

func (i *inheritance) Fields(c *wire.Codec) {
	wire.Int(c, &i.position)
	wire.Int(c, &i.age)
}

// A reached is a position that the order had reached by some time, on this node's clock.
type reached struct {
	position readgate.Position
	by       time.Time
}

func (c *Client) noteInheritance(i inheritance) {
	if last := c.inherited.Load(); last == nil || last.position < i.position {
		c.inherited.Store(&reached{i.position, time.Now().Add(-i.age)})
	}
}

// ReachedBy returns a position that a later leader has shown the order to have reached by some time, or 0.
func (c *Client) ReachedBy(t time.Time) readgate.Position {
	if r := c.inherited.Load(); r != nil && !r.by.After(t) {
		return r.position
	}
	return 0
}
