package http1

import (
	"bufio"
	"bytes"
	"errors"
	"os"
	"time"

	"readgate/internal/net/socket"
)

// A client that obeys "Connection: close" reads no further answer, and sends the rest of its pipeline again on a new
// connection. Were the node to answer that rest, the close would become a reset, and the client could never give proof.
// So the node first gives it time to close. It does not if the rest may have a commit: that was planned without
// the answer, and its second copy must not pass on the proof.

// mayLeavePipeline reports whether the client owes proof, and is to be given that time.
func (c *Conn) mayLeavePipeline() bool {
	return c.watch.asked && c.followed && !c.watch.keptOpen && c.watch.isOn() && onlyReads(c.pending)
}

// awaitLeaving ends the connection if its client closes it soon. Otherwise it leaves it to its next request.
func (c *Conn) awaitLeaving() {
	c.setReadDeadline(time.Now().Add(closedFirstWithin + socket.FlightOf(c.socket).RoundTrip))
	for more := make([]byte, MaxHeadBytes); len(c.pending) < MaxHeadBytes && onlyReads(c.pending); {
		n, err := take(c, more)
		if n > 0 {
			c.pending, c.searched = append(c.pending, more[:n]...), false
			continue
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
		c.endAfterWatch(err)
		return
	}
	c.watch.keptOpen = true
	c.setReadDeadline(time.Now().Add(idleTimeout))
	c.park()
}

// onlyReads reports whether some input is whole GETs and HEADs, with no bodies.
func onlyReads(input []byte) bool {
	in, h := bufio.NewReaderSize(bytes.NewReader(input), len(input)), new(Header)
	for h.Read(in) == nil && (h.IsGet() || h.IsHead()) && h.ContentLength() <= 0 && h.ContentLength() != Chunked {
		if in.Buffered() == 0 {
			return true
		}
	}
	return false
}
