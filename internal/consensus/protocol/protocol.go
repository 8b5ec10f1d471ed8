// Package protocol holds the two messages with which a gateway has operations ordered:
// its Submission to the leader, and the leader's Verdicts. Package submit is the gateway's
// end, and package consensus the leader's.
package protocol

import (
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/wire"
)

// A Stream numbers one client's submissions. A leader takes only those meant
// for its term, and only in order, so once a client has the results of one it
// knows that the earlier ones were placed before it or never will be.
type Stream struct {
	Term, Client, Number uint64
}

// Fields implements wire.Message.
func (s *Stream) Fields(c *wire.Codec) {
	wire.Int(c, &s.Term)
	wire.Int(c, &s.Client)
	wire.Int(c, &s.Number)
}

// A Submission is a client's operations since its last.
type Submission struct {
	Stream
	Ops []byte // encoded one after the other
	// Ticking is set if its node gathers requests by the tick, and so will soon send another.
	Ticking bool
}

// Fields implements wire.Message.
func (s *Submission) Fields(c *wire.Codec) {
	s.Stream.Fields(c)
	c.Bytes(&s.Ops)
	c.Bool(&s.Ticking)
}

// Verdicts answers a submission, once the batch that it went into has committed.
type Verdicts struct {
	Stream
	Tick      time.Duration // the least that the client should leave between submissions
	Stamp     cluster.Stamp
	Barrier   readgate.Position
	Horizon   readgate.Position
	Inherited Inheritance
	Results   []sequencer.Result

	SessionHorizon readgate.Position
	MaxReads       int // of the batch's header
}

// Fields implements wire.Message.
func (v *Verdicts) Fields(c *wire.Codec) {
	v.Stream.Fields(c)
	wire.Int(c, &v.Tick)
	v.Stamp.Fields(c)
	wire.Int(c, &v.Barrier)
	wire.Int(c, &v.Horizon)
	v.Inherited.Fields(c)
	wire.Int(c, &v.SessionHorizon)
	wire.Int(c, &v.MaxReads)
	wire.Slice(c, &v.Results)
}

// A gateway that has lost its leader cannot tell which operations were ordered before a commit
// arrived. The next leader can help. It holds every entry of the earlier terms, and knows how long
// ago the last of them reached it: all were proposed at least that long ago. Only lengths of time
// are compared, each from one node's monotonic clock.

// An Inheritance is the part of the order that a leader took over from earlier terms.
type Inheritance struct {
	Position readgate.Position // its end
	Age      time.Duration     // all of it was proposed at least this long before the message left
}

// Fields implements wire.Message.
func (i *Inheritance) Fields(c *wire.Codec) {
	wire.Int(c, &i.Position)
	wire.Int(c, &i.Age)
}

// A Reached is a position that the order had reached by some time, on this node's clock.
type Reached struct {
	Position readgate.Position
	By       time.Time
}
