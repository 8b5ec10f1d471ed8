// Package protocol holds the messages with which a gateway has operations ordered:
// its Submission to the leader, and the leader's Verdicts, which may also travel in bulk. Package submit is the gateway's
// end, and package consensus the leader's.
package protocol

import (
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/register"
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
	Ops sequencer.Split
	// Ticking is set if its node gathers requests by the tick, and so will soon send another.
	Ticking bool
	// Dated is the position up to which its node has the order's Timeline.
	Dated readgate.Position
	// Held is how long it lay at a relay, at least. Verdicts lie nowhere, so without
	// this the way out would seem longer than the way back, and the two clocks further apart.
	Held time.Duration
	// Report is empty, or a register.Report. It needs version 10.
	Report []byte
}

// Fields implements wire.Message.
func (s *Submission) Fields(c *wire.Codec) {
	s.Stream.Fields(c)
	s.Ops.Fields(c)
	var flags uint8
	if s.Ticking {
		flags |= isTicking
	}
	if len(s.Report) > 0 {
		flags |= hasReport
	}
	if wire.Int(c, &flags); c.Reading() {
		s.Ticking, s.Report = flags&isTicking != 0, nil
	}
	wire.Int(c, &s.Dated)
	if wire.Int(c, &s.Held); flags&hasReport != 0 {
		c.Bytes(&s.Report)
	}
}

// The flags of a submission.
const (
	isTicking = 1 << iota
	hasReport
)

// Verdicts answers a submission, once the batch that it went into has committed.
type Verdicts struct {
	Stream
	Tick    time.Duration // the least that the client should leave between submissions
	Stamp   cluster.Stamp
	Barrier readgate.Position
	Horizon readgate.Position
	Results []byte // see sequencer.DecodeResults

	SessionHorizon readgate.Position
	MaxReads       int // of the batch's header

	// These are on the leader's clock: when the submission reached it, less its Held, when this message was
	// ready to leave, and when the positions after the submission's Dated were reached.
	Received, Released time.Duration
	Timeline           Timeline
	// Inherited is the last position of earlier terms. Of those it knows only times by which they had been given out.
	Inherited readgate.Position

	// These are set if the submission's report has asked for them. Summary is a register.Summary.
	Receipt register.Receipt
	Summary []byte
}

// HasReceipt reports whether the verdicts bring a summary.
func (v *Verdicts) HasReceipt() bool { return v.Receipt != register.Receipt{} }

// Fields implements wire.Message.
func (v *Verdicts) Fields(c *wire.Codec) {
	if v.ownFields(c); c.Added(1, v.HasReceipt()) {
		v.Receipt.Fields(c)
		c.Bytes(&v.Summary)
	}
}

// ownFields leaves out the summary, which those of one parcel share.
func (v *Verdicts) ownFields(c *wire.Codec) {
	v.Stream.Fields(c)
	wire.Int(c, &v.Tick)
	v.Stamp.Fields(c)
	wire.Int(c, &v.Barrier)
	wire.Int(c, &v.Horizon)
	wire.Int(c, &v.Inherited)
	wire.Int(c, &v.Received)
	wire.Int(c, &v.Released)
	wire.Slice(c, (*[]cluster.Stamp)(&v.Timeline))
	wire.Int(c, &v.SessionHorizon)
	wire.Int(c, &v.MaxReads)
	c.Bytes(&v.Results)
}
