package http1

import (
	"bytes"
	"container/list"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"readgate/internal/base/assert"
	"readgate/internal/base/prefetch"
	"readgate/internal/base/timing"
	"readgate/internal/net/socket"
)

// Limits on a client's pace.
const (
	idleTimeout    = 30 * time.Minute      // between requests
	stallTimeout   = 4 * time.Second       // between two bytes of a request
	receiveTimeout = time.Minute           // for a whole request, unless it is unhurried
	SendTimeout    = time.Minute           // for a whole answer
	LingerTimeout  = 4 * time.Second       // for the rest of a refused body
	hangUpDelay    = 50 * time.Millisecond // for a client to read a refusal and close

	// Half of this outlasts any pause of the node that a command waits out.
	unhurriedSendTimeout = 2*timing.MaxSilence + time.Minute
)

// An Owner serves one connection's requests, and is told what happens on it.
type Owner interface {
	// GoAlone is called before a step of a request blocks.
	GoAlone()
	// BeginWait follows GoAlone if the step waits for the client to send a byte, or to take one.
	BeginWait()
	// EndWait follows every read or write that may have waited.
	EndWait()
	// Idle is called when no request is left in the input that has been taken, or the connection ends.
	Idle()
	// Learn is told the fate of all answers that have been watched since it was last called.
	// It may be called on any goroutine, and must not block or use the connection.
	Learn(fate Fate)
	// Unacknowledged says that the client's host is slow to acknowledge those answers.
	// The rules for Learn hold here too, and the two never run at the same time.
	Unacknowledged()
	// Acknowledged says that it has all of them, by the same rules. It is called again after the time that it returns, unless that is 0.
	Acknowledged() time.Duration
}

// The states of a Conn. Shutdown may close only an idle one.
const (
	idle int32 = iota
	busy
	closed
)

// A Conn is a client's connection, used by one goroutine at a time.
// It holds nothing large: the buffers are in a Parser and an Answer.
type Conn struct {
	server   *Server
	listed   *list.Element // in the server's conns
	owner    Owner
	socket   net.Conn
	stream   net.Conn    // the socket, or TLS over it
	records  *records    // under TLS
	paced    socket.Conn // the socket, if it needs no goroutine between requests
	client   net.Addr    // set if the connection is from a balancer
	loopback bool
	surplus  bool

	state   atomic.Int32
	serving bool // from Receive until Next
	shaking bool // during the handshake of TLS
	ending  bool // it takes no more requests, and is only being watched
	watch   watch

	onEnd     func(byClient bool) // see OnEnd
	cut       atomic.Bool         // this side has closed the socket, which HungUp cannot tell from the other
	dismissed bool                // an answer has said that it is the last

	sentAfterRefusal bool

	pending    []byte   // has been taken from the stream, and not yet used
	ended      bool     // the stream has nothing after pending
	searched   bool     // no input has come since Request.Followers
	cutShort   bool     // see Request.FollowersCutShort
	readFailed bool     // a request has waited for more in vain
	ahead      [64]byte // room for LookAhead
	takenBytes int64    // from the stream, in all

	parked    time.Time // when it last had nothing to do
	requested bool      // it has had a request since
	held      heldRequest
	arrived   time.Time
	began     time.Time
	took      time.Duration // from then until the end of the last write, or 0 if it has read since
	sentBytes int           // since it began
	followed  bool

	unhurried  bool
	writeTimed bool // the deadline of the present write has been set
	// Moving a deadline moves a timer, so that of an idle connection stays while it is at least half as far off as wanted.
	readDeadline time.Time
}

// Receive takes the first bytes of a request into an inbox, which must have room: for most, that is all of them.
// If there are none it parks or ends the connection, and reports false.
func (c *Conn) Receive(in *Inbox) bool {
	assert.That(!c.serving, "a connection has one request at a time")
	if c.ending {
		c.awaitEnd()
		return false
	}
	if c.records != nil && c.paced != nil { // or else awaitRequest has read the first bytes
		c.records.began = time.Time{}
	}
	err := c.skipBlankLines(in)
	nothingYet := errors.Is(err, socket.ErrWouldWait)
	brokeOff := err != nil && c.records.midRecord() && c.HungUp() // which is a request too, if only half a head
	switch {
	case nothingYet && !c.records.midRecord():
		c.park()
	case err != nil && !nothingYet && !brokeOff, c.state.Swap(busy) == closed:
		c.endAfterWatch(err)
	default:
		//sim:plant pipelined-answer-never-taken-back insert c.report(Taken)
		if !c.followed {
			c.noteRequest()
		}
		if c.dateRequest(); c.arrived.Before(c.held.by) {
			c.arrived = c.held.since
		}
		c.held = heldRequest{}
		c.serving, c.requested, c.began, c.took, c.sentBytes = true, true, time.Now(), 0, 0
		return true
	}
	return false
}

// Received returns what Receive has taken, until the request is read.
func (c *Conn) Received() []byte { return c.pending }

// skipBlankLines leaves a request's first bytes pending. Some clients send a blank line after a body.
func (c *Conn) skipBlankLines(in *Inbox) error {
	for skipped := 0; skipped <= MaxHeadBytes; {
		if len(c.pending) == 0 {
			if skipped > 0 && c.records == nil {
				return socket.ErrWouldWait // a stream of them must not hold up other connections
			}
			var err error
			if c.pending, err = in.take((*input)(c)); len(c.pending) == 0 {
				return err
			}
		}
		rest := bytes.TrimLeft(c.pending, "\r\n")
		if skipped, c.pending = skipped+len(c.pending)-len(rest), rest; len(rest) > 0 && skipped <= MaxHeadBytes {
			return nil
		}
	}
	return io.ErrNoProgress // TLS may hold more of them, so the connection cannot be parked
}

// Next follows Answer.Finish, and is given its result. It leaves the connection to its next
// request, or ends it. The caller may not use the connection again until its owner is ready.
func (c *Conn) Next(keep bool) {
	assert.That(c.serving, "a request ends once")
	switch c.serving = false; {
	case !keep:
		c.dismissed = true
		c.endAfterAnswer()
	case c.mayLeavePipeline():
		go c.awaitLeaving()
	default:
		c.park()
	}
}

// park leaves the connection to wait for its next request.
func (c *Conn) park() {
	if len(c.pending) > 0 || c.records.midRecord() {
		c.yield()
		return
	}
	c.owner.Idle()
	var now time.Time
	if c.requested {
		now = c.began.Add(c.Took())
		c.parked, c.requested = now, false
	} else if now = time.Now(); c.parked.IsZero() {
		c.parked = now
	}
	switch {
	case !c.rest(now):
		c.end()
	case c.paced != nil:
		c.filed()
		c.paced.Park(c.owner)
	default:
		go c.awaitRequest()
	}
}

// yield has a request that was pipelined take its turn with those of other connections.
func (c *Conn) yield() {
	if c.paced != nil {
		c.paced.Yield(c.owner, c.arrived)
	} else {
		c.server.cfg.Pacing.Ready([]any{c.owner}, c.arrived)
	}
}

// awaitRequest stands in for the poller, on a connection that has none.
func (c *Conn) awaitRequest() {
	if c.records != nil {
		c.records.began = time.Time{}
	}
	first := make([]byte, lookAheadBytes)
	n, err := take(c, first)
	if n == 0 {
		c.endAfterWatch(err)
		return
	}
	c.pending, c.searched = first[:n], false
	c.dateRequest()
	c.server.cfg.Pacing.Ready([]any{c.owner}, c.arrived)
}

// rest makes the connection idle, and reports whether it may have another request.
func (c *Conn) rest(now time.Time) bool {
	// Shutdown sets closing and then looks for idle connections. This does the
	// reverse, so one of the two sees the other.
	c.state.Store(idle)
	if c.server.closing.Load() {
		return false
	}
	if c.surplus {
		c.setReadDeadline(now.Add(stallTimeout))
	} else if c.readDeadline.Sub(now) < idleTimeout/2 {
		c.setReadDeadline(now.Add(idleTimeout))
	}
	return true
}

func (c *Conn) end() {
	c.report(Unknown)
	if c.onEnd != nil {
		c.onEnd(!c.dismissed && c.HungUp() && !c.cut.Load())
	}
	c.owner.Idle()
	finish := func(closed net.Conn) {
		_ = closed.Close()
		c.server.forget(c)
	}
	if c.records == nil || c.watch.asked && c.HungUp() { // a client that has closed as it was asked to reads no farewell
		finish(c.socket)
	} else {
		go finish(c.stream) // TLS's farewell may have to wait
	}
}

// OnEnd has f told whether the client ended the connection of its own accord, after the last call of Owner.Learn.
// From now on the client is never asked to close. f must not block.
func (c *Conn) OnEnd(f func(byClient bool)) { c.onEnd = f }

// closeIfIdle spares a connection whose request has arrived, and is yet to be read.
func (c *Conn) closeIfIdle() {
	if !socket.Readable(c.socket) && c.state.CompareAndSwap(idle, closed) {
		_ = c.Close()
	}
}

// Prefetch begins to load into the processor's cache what the connection points to. It is for whoever serves that.
func (c *Conn) Prefetch() {
	if c.paced != nil {
		c.paced.Prefetch()
	}
	if c.records != nil {
		prefetch.Object(c.records)
		prefetch.Object(c.stream.(*tls.Conn))
	}
}

// Close cuts the connection, so that its request fails. It may be called from any goroutine.
func (c *Conn) Close() error {
	c.cut.Store(true)
	return c.socket.Close()
}

// SetUnhurried lifts the limit on the time for a whole request, and lengthens that for its answer, or undoes that.
func (c *Conn) SetUnhurried(unhurried bool) { c.unhurried = unhurried }

// beginWait is called when the socket has no bytes to read, or no room to write.
func (c *Conn) beginWait() {
	if c.serving {
		c.timeWrite()
		c.owner.GoAlone()
		c.owner.BeginWait()
	} else if c.shaking { // no request can have begun
		c.filed()
	}
}

// filed is for a connection whose owner has taken note of all that it has been given.
func (c *Conn) filed() {
	if c.paced != nil && !c.records.mayHoldInput() && !c.records.midRecord() {
		c.paced.Filed()
	}
}
