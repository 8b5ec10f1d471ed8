package http1

import (
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
	"time"

	"readgate/internal/core/delivery"
	"readgate/internal/net/socket"
)

// A write that succeeds shows only that this host's kernel has the answer. This file
// watches the connection afterwards, for what TCP shows of whether the client took it.

// A Fate is what became of a watched answer.
type Fate = delivery.Fate

const (
	// Taken says that the client closed in good order after the answer, or sent a later request
	// that was not pipelined. It is reported before that request is served.
	Taken = delivery.Taken
	// Reset says that the client reset the connection, as a kernel does that is told to close with
	// bytes unread. Proxies and firewalls also reset connections that have been read to the end.
	Reset = delivery.Reset
	// Lost says that the answer went unacknowledged for a while, or that the client closed without having acknowledged it.
	Lost = delivery.Lost
	// Unknown says that the connection ended on this side first.
	Unknown = delivery.Unknown
)

const (
	// usuallyAcknowledgedWithin, with a round trip, is more than Linux delays an acknowledgement.
	usuallyAcknowledgedWithin = 50 * time.Millisecond
	// acknowledgedWithin is more than a delayed acknowledgement and one retransmission take.
	acknowledgedWithin = 500 * time.Millisecond
	// progressWithin, with a round trip, is how long an answer that is slower than that may go without a further acknowledgement.
	progressWithin = 100 * time.Millisecond
	// closedWithin is how long a connection that has had its last answer is watched.
	closedWithin = 25 * time.Second
	// closedFirstWithin is how long such a connection's stream is left open, if its client owes proof. Once both streams
	// have ended, a close with bytes unread sends no reset. But some clients read until the stream ends.
	closedFirstWithin = 100 * time.Millisecond
	// closedFirstBehindBalancer takes its place behind a balancer. HAProxy turns a reset into a close once the
	// node has ended its stream, so a later close proves nothing, and the node ends the whole connection.
	closedFirstBehindBalancer = 3 * time.Second
	// resetWithin is how long after the end of its stream a client's reset is waited for. Some shut down, and then close.
	resetWithin = 10 * time.Millisecond
)

// A watch lasts from a watched answer until its fate is reported.
type watch struct {
	// Only whoever serves the connection uses these three.
	asked    bool // the client has been asked to close
	endOwed  bool // the last answer has been written, and this side's stream is still open
	keptOpen bool // it has been given time to leave a pipeline, and has not

	mu     sync.Mutex
	on     bool
	early  bool          // the next look is the first, which is too soon to find the answer lost
	landed bool          // a look has found it acknowledged
	flight socket.Flight // at the last look
	// The next look is due in one slot, and the connection is listed for that or an earlier one, or for none.
	due, listed slot
}

// Watch is called when an answer has been written whole. Owner.Learn is then told its fate, exactly once.
// The answers of a pipeline share one fate.
//
// keep is called at once, to store whatever Learn will need. The two never run at the same time.
func (c *Conn) Watch(keep func()) {
	w := &c.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	keep()
	w.on, w.early, w.landed, w.flight = true, true, false, socket.Flight{}
	c.checkAt(c.began.Add(c.Took() + usuallyAcknowledgedWithin))
}

// checkAt has checkAcknowledged called. Most answers meet their fate sooner, and touch no list. It requires the watch's lock.
func (c *Conn) checkAt(t time.Time) {
	w := &c.watch
	if w.due = c.server.checks.slotOf(t); w.listed == 0 || w.listed > w.due {
		c.listCheck()
	}
}

func (c *Conn) listCheck() {
	c.watch.listed = c.watch.due
	c.server.checks.add(c, c.watch.due)
}

func (w *watch) isOn() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.on
}

// report ends the watch, if there is one.
func (c *Conn) report(fate Fate) {
	c.watch.mu.Lock()
	defer c.watch.mu.Unlock()
	c.reportLocked(fate)
}

func (c *Conn) reportLocked(fate Fate) {
	if w := &c.watch; w.on {
		w.on = false
		//sim:plant warm-connection-hides-abandoned-download insert if fate == Reset { fate = Taken }
		c.owner.Learn(fate)
	}
}

// checkAcknowledged looks at the answer until it has been acknowledged, or is lost.
// TCP's own timeout is no measure of that by itself, since on a long link it can take seconds.
func (c *Conn) checkAcknowledged(now slot) {
	w := &c.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.listed != now {
		return
	}
	if w.listed = 0; !w.on {
		return
	}
	if w.due > now {
		c.listCheck()
		return
	}
	var flight socket.Flight
	if !w.landed {
		flight = socket.FlightOf(c.socket)
	}
	switch w.landed = !flight.Unacknowledged; {
	case w.landed:
		if rest := c.owner.Acknowledged(); rest > 0 {
			c.checkAt(time.Now().Add(rest + usuallyAcknowledgedWithin))
		}
	case w.early:
		w.early = false
		c.owner.Unacknowledged()
		c.checkAt(time.Now().Add(acknowledgedWithin - usuallyAcknowledgedWithin))
	case flight.BackingOff, flight.Sent && flight == w.flight:
		c.reportLocked(Lost)
	default:
		w.flight = flight
		c.checkAt(time.Now().Add(progressWithin + flight.RoundTrip))
	}
}

// A Link is a connection, as those see it who do not serve it.
type Link struct{ conn *Conn }

// LinkOf returns that of a connection, and how many bytes have been written to it. It is for whoever serves it.
func LinkOf(c *Conn) (_ Link, writtenBytes uint64) { return Link{c}, socket.WrittenBytes(c.socket) }

// HasAcknowledged reports whether the client's host has acknowledged so many of those, or all. It may be called from any goroutine.
func (l Link) HasAcknowledged(bytes uint64) bool {
	flight := socket.FlightOf(l.conn.socket)
	return !flight.Unacknowledged || flight.AcknowledgedBytes >= bytes
}

// CheckReset reports the fate of the watched answers at once, if the client has reset the connection.
// While a pipelined request is being served, nothing else looks for that. It may be called from any goroutine.
func (c *Conn) CheckReset() {
	c.watch.mu.Lock()
	defer c.watch.mu.Unlock()
	if _, reset := socket.Ending(c.socket); reset {
		c.reportLocked(Reset)
	}
}

// LastSeenOpen returns a time before which the client had not reset the connection. A node that stalls notices a reset much later.
func (c *Conn) LastSeenOpen() time.Time { return socket.LastSeenOpen(c.socket) }

// noteRequest is called when a request begins that was not seen to be pipelined. If it had followed the answer,
// it would have acknowledged all of it. Otherwise it is pipelined after all, and the watch goes on.
func (c *Conn) noteRequest() {
	if !c.watch.asked && !c.watch.isOn() || !socket.FlightOf(c.socket).Unacknowledged {
		c.report(Taken)
		c.watch.asked = false
	}
}

// endAfterWatch ends a connection on which reading the next request has failed with an error, or with none if it is being closed.
func (c *Conn) endAfterWatch(err error) {
	if err == nil || !c.watch.isOn() {
		c.end()
		return
	}
	c.ended = errors.Is(err, io.EOF)
	switch unacknowledged, reset := socket.Ending(c.socket); {
	case c.ended && unacknowledged: // the end of a stream acknowledges all that has come
		c.report(Lost)
	case reset || errors.Is(err, syscall.ECONNRESET):
		c.report(Reset)
	case c.ended:
		//sim:plant shutdown-hides-unread-answer insert c.report(Taken)
		c.setReadDeadline(time.Now().Add(resetWithin))
		c.awaitEnd()
		return
	}
	c.end()
}

// endAfterAnswer ends a connection that has had its last answer. To watch it, the node ends only TCP's stream:
// clients leave TLS's farewell unread, and so would all reset the connection. But some take the lack of a
// farewell for an error. So under TLS it is watched only if its client was asked to close.
func (c *Conn) endAfterAnswer() {
	usual := c.paced != nil && c.records == nil && !c.surplus && !c.server.draining.Load()
	half, ok := c.socket.(interface{ CloseWrite() error })
	if !ok || !usual && !c.watch.asked || !c.watch.isOn() || !c.rest(time.Now()) {
		c.end()
		return
	}
	c.ended = false // what counts is an end that follows the answer
	switch c.watch.endOwed = c.watch.asked && c.paced != nil; {
	case c.watch.asked && c.client != nil:
		c.setReadDeadline(time.Now().Add(closedFirstBehindBalancer))
	case c.watch.endOwed:
		c.setReadDeadline(time.Now().Add(closedFirstWithin))
	default:
		_ = half.CloseWrite() // it fails if the connection is over
		c.setReadDeadline(time.Now().Add(closedWithin))
	}
	c.awaitEnd()
}

// awaitEnd leaves a connection to wait for a reset, which the poller then reports ahead
// of any request that the client sends afterwards. It is called again after each event.
func (c *Conn) awaitEnd() {
	c.ending = true
	if c.paced == nil {
		go func() {
			_, err := io.Copy(io.Discard, c.socket)
			c.judgeEnd(err)
		}()
		return
	}
	if c.watch.endOwed && c.HungUp() {
		c.watch.endOwed, c.ended = false, true
		c.setReadDeadline(time.Now().Add(resetWithin))
	}
	switch err := c.paced.ParkUntilOver(c.owner); {
	case err == nil:
	case c.watch.endOwed && c.client == nil && errors.Is(err, os.ErrDeadlineExceeded):
		c.watch.endOwed = false
		_ = c.paced.CloseWrite() // it fails if the connection is over
		c.setReadDeadline(time.Now().Add(closedWithin))
		c.awaitEnd()
	case errors.Is(err, syscall.ENOTCONN):
		c.judgeEnd(nil)
	default:
		c.judgeEnd(err)
	}
}

// judgeEnd reports the fate that the end of a connection shows. err is nil if the client has ended it.
func (c *Conn) judgeEnd(err error) {
	if c.ended && errors.Is(err, os.ErrDeadlineExceeded) { // that was only the wait for a reset
		err = nil
	}
	switch unacknowledged, reset := socket.Ending(c.socket); {
	case reset || errors.Is(err, syscall.ECONNRESET):
		c.report(Reset)
	case err != nil || c.state.Load() == closed: // a closed socket shows nothing
	case unacknowledged: // the end of a stream acknowledges all that has come
		//sim:plant lost-last-answer-stands skip
		c.report(Lost)
	case c.Relayed() && c.paced != nil && c.watch.asked && c.watch.isOn():
		go c.judgeRelayedEnd(time.Since(c.began) - c.Took())
		return
	default:
		c.report(Taken)
	}
	c.end()
}
