package http1

// A balancer that relays bytes acknowledges an answer itself, and passes on its client's close whether or not that had the answer.
// A client that has given up does reset its connection once the answer comes. HAProxy passes no reset on after a close,
// but finds it with its next write, and then resets this connection too. So the node gives it a blank line to write.
//
//	the client             the first blank line            a second one
//	read the answer        is written, and draws a reset   fails
//	had given up           fails
//	is yet to be reached   waits behind the answer         waits too
//
// See journal/bugs/haproxy-proves-lost-answer.md.

import (
	"time"

	"readgate/internal/net/socket"
)

const (
	// crossedWithin is the longest round trip between a balancer and its client on which a close that crosses the answer is noticed.
	crossedWithin = 30 * time.Millisecond
	// relayedWithin is how long a balancer may take to try a write.
	relayedWithin = 20 * time.Millisecond
	// TCP sends a lost answer again within as long as it has been trying, and resentWithin more.
	resentWithin = 400 * time.Millisecond
	maxRoundTrip = time.Second
)

// judgeRelayedEnd reports what a close shows that came from a balancer, and ends the connection. It waits.
func (c *Conn) judgeRelayedEnd(written time.Time) {
	defer c.end()
	if fate := c.relayedFate(min(time.Since(written), closedWithin)); c.state.Load() != closed && !c.cut.Load() {
		c.report(fate)
	}
}

// relayedFate is given how long after the answer the close came. A client that closes late may
// be far away, or may have waited in vain for an answer that the network was losing.
func (c *Conn) relayedFate(after time.Duration) Fate {
	isLate, resetBy, roundTrip := after > closedFirstWithin, crossedWithin, time.Duration(0)
	if isLate {
		resetBy, roundTrip = after+resentWithin, min(after, maxRoundTrip)
	}
	time.Sleep(resetBy)
	if _, reset := socket.Ending(c.socket); reset {
		return Reset
	}
	before := socket.AcknowledgedBytes(c.socket)
	switch fails := c.blankLineFails(roundTrip); {
	case fails && socket.AcknowledgedBytes(c.socket) > before:
		return Reset
	case fails: // that reset is the client's own, as behind a balancer that forwards packets
		return Taken
	case isLate && !c.blankLineFails(roundTrip):
		return Lost
	}
	return Taken
}

// blankLineFails sends one, and reports whether a reset follows within some more than the usual time.
// It is a single byte, so that a balancer cannot make two writes of it.
func (c *Conn) blankLineFails(more time.Duration) bool {
	_ = c.socket.SetWriteDeadline(time.Now().Add(SendTimeout)) // if it fails, so does the write
	if _, err := c.socket.Write([]byte("\n")); err != nil {
		return true
	}
	time.Sleep(socket.Acknowledge(c.socket) + relayedWithin + more)
	_, reset := socket.Ending(c.socket)
	return reset
}
