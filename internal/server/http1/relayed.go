package http1

// A balancer that relays bytes acknowledges an answer itself, and passes on its client's close whether or not that had the answer.
// So such a close is proof only if it passes two tests; see journal/bugs/haproxy-proves-lost-answer.md.
//
//  1. It comes sooner after the answer than a client would give up waiting for one that is lost.
//  2. The client has not refused the answer, as its kernel does once it has given up. HAProxy passes no reset on after
//     a close, but finds it with its next write, and then resets this connection too. So the node gives it a blank line to write.

import (
	"time"

	"readgate/internal/net/socket"
)

const (
	// A client has readWithin for a short answer, and a second more for each leastBytesPerSecond that may be on their way
	// when the node's write ends. A balancer's small buffers and the node's own keep those to onTheWayBytes.
	readWithin          = 750 * time.Millisecond
	leastBytesPerSecond = 256 << 10
	onTheWayBytes       = 256 << 10
	// A close within farRoundTrip is not held up for a retransmission, or a distant agent would lose every contended shard.
	farRoundTrip = 300 * time.Millisecond
	// crossedWithin is the longest round trip between a balancer and its client on which a close that crosses the answer is noticed.
	crossedWithin = 30 * time.Millisecond
	// relayedWithin is how long a balancer may take to try a write.
	relayedWithin = 20 * time.Millisecond
	// TCP sends a lost answer again within as long as it has been trying, and resentWithin more.
	resentWithin = 400 * time.Millisecond
)

// Relayed reports whether the connection is from a listed balancer.
func (c *Conn) Relayed() bool { return c.client != nil }

// judgeRelayedEnd reports what a close shows that came from a balancer, some time after the answer, and ends the connection. It waits.
func (c *Conn) judgeRelayedEnd(after time.Duration) {
	defer c.end()
	switch {
	case after > readWithin+time.Duration(min(c.sentBytes, onTheWayBytes))*time.Second/leastBytesPerSecond:
		return
	case after > farRoundTrip:
		time.Sleep(min(after, readWithin) + resentWithin)
	default:
		time.Sleep(crossedWithin)
	}
	switch refused := c.answerWasRefused(); {
	case c.state.Load() == closed || c.cut.Load(): // a closed socket shows nothing
	case refused:
		c.report(Reset)
	default:
		c.report(Taken)
	}
}

// answerWasRefused writes a single byte, of which a balancer cannot make two writes. A reset that does not
// acknowledge it is the client's own, as behind a balancer that forwards packets, and says only that the client has closed.
func (c *Conn) answerWasRefused() bool {
	before := socket.AcknowledgedBytes(c.socket)
	_ = c.socket.SetWriteDeadline(time.Now().Add(SendTimeout)) // if it fails, so does the write
	if _, err := c.socket.Write([]byte("\n")); err != nil {
		return true
	}
	time.Sleep(socket.Acknowledge(c.socket) + relayedWithin)
	_, reset := socket.Ending(c.socket)
	return reset && socket.AcknowledgedBytes(c.socket) > before
}
