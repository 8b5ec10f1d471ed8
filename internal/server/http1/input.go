package http1

import (
	"bytes"
	"errors"
	"io"
	"os"
	"time"

	"readgate/internal/net/socket"
)

// This file reads a connection, and dates its requests. A request's first byte may have come long before
// the node looks at it: it may have lain in the socket of a stalled process, or behind other requests.

// lookAheadBytes is enough to tell a request from blank lines.
const lookAheadBytes = 1024

// Arrived returns the earliest time at which the first byte of the latest request may have come.
// A request that was pipelined has the time of the one ahead of it.
func (c *Conn) Arrived() time.Time { return c.arrived }

// LastArrived returns when the bytes came that were last taken from the socket, or now if that does not date them.
func (c *Conn) LastArrived(now time.Time) time.Time {
	if dated, ok := c.socket.(socket.Dated); ok {
		return dated.Arrived()
	}
	return now
}

// Began returns when the latest request's first bytes were taken from the socket.
func (c *Conn) Began() time.Time { return c.began }

// Took returns the time from then until the end of the last write. If the request has not written since it last read, it is until now.
func (c *Conn) Took() time.Duration {
	if c.took == 0 {
		return time.Since(c.began)
	}
	return c.took
}

// QuietSince returns when the connection last had nothing to do, or the zero time if its socket does not date requests.
func (c *Conn) QuietSince() time.Time {
	if c.paced == nil {
		return time.Time{}
	}
	return c.parked
}

// Followed reports whether another request had begun to arrive at the last Request.LookBehind.
func (c *Conn) Followed() bool { return c.followed }

// dateRequest notes the arrival of the request whose first bytes have just been taken.
func (c *Conn) dateRequest() {
	switch dated, isDated := c.socket.(socket.Dated); {
	case c.followed: // it was sent before the last answer was complete, and perhaps with that request
		return
	case c.records != nil && !c.records.began.IsZero(): // a record may take several reads
		c.arrived = c.records.began
	case isDated:
		c.arrived = dated.Arrived()
		//sim:plant paused-node-stale-write insert c.arrived = time.Now()
	default:
		c.arrived = time.Now()
	}
}

// countPackets follows input that may have been several packets; see socket.Conn.
func (c *Conn) countPackets() {
	if c.paced != nil {
		c.paced.CountPackets()
	}
}

// lookForRequest notes whether the next request has begun to arrive. It then keeps the connection's date.
func (c *Conn) lookForRequest() {
	//sim:plant blank-line-hides-pipelining skip if len(c.pending) > 0
	c.LookAhead()
	// Some clients send a blank line after a body.
	c.followed = len(bytes.TrimLeft(c.pending, "\r\n")) > 0 || len(c.pending) >= lookAheadBytes || c.records.midRecord()
}

// LookAhead takes a little of what has come on the connection, for later reads. It does not wait.
func (c *Conn) LookAhead() {
	for len(c.pending) < lookAheadBytes && (c.paced == nil || c.paced.HasInput() || c.records.mayHoldInput()) {
		n, err := c.readNow(c.ahead[:]) // the next read will meet any error again
		c.pending, c.ended = append(c.pending, c.ahead[:n]...), errors.Is(err, io.EOF)
		c.searched = c.searched && n == 0
		if c.records != nil {
			c.records.drained = errors.Is(err, socket.ErrWouldWait)
		}
		if err != nil {
			return
		}
	}
}

// HungUp reports whether the kernel has seen the client close its end. It may be called from any goroutine.
func (c *Conn) HungUp() bool { return socket.HungUp(c.socket) }

// HasInput reports whether bytes lie in the socket of a client that is still there. It may be called from any goroutine.
func (c *Conn) HasInput() bool { return socket.Readable(c.socket) && !c.HungUp() }

// HasUnsearched reports whether input has been taken from the socket that Request.Followers has not seen.
func (c *Conn) HasUnsearched() bool { return !c.searched && len(c.pending) > 0 }

// Ended is socket.Ended.
func (c *Conn) Ended() bool { return socket.Ended(c.socket) }

// AfterHangUp is socket.AfterHangUp.
func (c *Conn) AfterHangUp(f func()) (stop func()) { return socket.AfterHangUp(c.socket, f) }

// HasLeft is HungUp, and also sees a client that ends TLS and keeps the socket open for a farewell.
// So it reads, and is for whoever serves the request or is being waited for by that.
func (c *Conn) HasLeft() bool {
	if c.HungUp() {
		return true
	}
	if c.records != nil {
		c.LookAhead()
	}
	return c.ended
}

// Acknowledge has TCP acknowledge at once what has come, and returns the time of a round trip.
func (c *Conn) Acknowledge() (roundTrip time.Duration) { return socket.Acknowledge(c.socket) }

// An input is a connection's stream of requests.
type input Conn

// Read reads more of the request that has begun. Between requests it does not wait.
func (in *input) Read(p []byte) (int, error) {
	c := (*Conn)(in)
	if len(c.pending) > 0 {
		n := copy(p, c.pending)
		if c.pending = c.pending[n:]; len(c.pending) == 0 {
			c.pending = nil // or an idle connection would keep an Inbox's memory
		}
		return n, nil
	}
	c.searched = false
	if !c.serving {
		return c.readNow(p)
	}
	defer c.owner.EndWait()
	c.took = 0
	if c.paced == nil && !socket.Readable(c.socket) {
		c.beginWait()
	}
	c.expectBytes()
	if c.records != nil {
		c.records.reader = c
		defer func() { c.records.reader = nil }()
	}
	n, err := take(c, p)
	if errors.Is(err, os.ErrDeadlineExceeded) && socket.Readable(c.socket) { // this node stalled, and not the client
		c.setReadDeadline(time.Now().Add(stallTimeout))
		n, err = take(c, p)
	}
	c.readFailed = err != nil
	return n, err
}

func take(c *Conn, p []byte) (int, error) {
	n, err := c.stream.Read(p)
	c.takenBytes += int64(n)
	return n, err
}

// BytesTaken returns how many bytes have been taken from a connection, and how many of those have been given to requests.
func BytesTaken(c *Conn) (all, used int64) { return c.takenBytes, c.takenBytes - int64(len(c.pending)) }

// readNow is a read of the stream that fails with socket.ErrWouldWait instead of waiting.
func (c *Conn) readNow(p []byte) (int, error) {
	if c.paced != nil {
		c.paced.SetNonBlocking(true)
		defer c.paced.SetNonBlocking(false)
		return take(c, p)
	}
	deadline := time.Now()
	if socket.Readable(c.socket) {
		deadline = deadline.Add(stallTimeout)
	}
	c.setReadDeadline(deadline)
	n, err := take(c, p)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = socket.ErrWouldWait
	}
	return n, err
}

// expectBytes gives the client its time for the next bytes of the request.
func (c *Conn) expectBytes() {
	patience := stallTimeout
	if !c.unhurried {
		patience = min(patience, receiveTimeout-time.Since(c.began))
	}
	c.setReadDeadline(time.Now().Add(patience))
}

func (c *Conn) setReadDeadline(t time.Time) {
	c.readDeadline = t
	_ = c.socket.SetReadDeadline(t) // it fails only if the next read will too
}
