package httpapi

import (
	"errors"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	"readgate/internal/gateway"
	"readgate/internal/net/socket"
)

// An answer counts as delivered once it has been written, since waiting for more would reject agents
// that are quick. But TCP may show afterwards that it was never taken, and then it is taken back:
//
//   - It is still being retransmitted after a while, or the client closes without having acknowledged it.
//   - The client resets the connection, as a kernel does that is told to close with bytes unread.
//
// The connection's next request ends the doubt, unless it was pipelined.

const (
	// acknowledgedWithin is more than a delayed acknowledgement and one retransmission take.
	acknowledgedWithin = 500 * time.Millisecond
	// abandonedWithin is less than balancers and firewalls let a connection idle, which is mostly 30 s or more, before they reset it.
	abandonedWithin = 25 * time.Second
	// resetWithin is how long after the end of its stream a client's reset is waited for. Some shut down, and then close.
	resetWithin = 10 * time.Millisecond
	// maxWatchedReads bounds those of a pipeline. The oldest are the likeliest to have been taken.
	maxWatchedReads = 256
)

// A lastAnswer has the reads that a connection's last answers showed, while they can be taken back.
type lastAnswer struct {
	mu       sync.Mutex
	receipts []gateway.Receipt
	proxied  bool // a proxy resets connections that it has read to the end
	written  time.Time
	timer    *time.Timer
}

// watchAnswer is called when an answer is about to be settled.
func (x *exchange) watchAnswer() {
	c := x.conn
	if x.broken {
		c.endWatch(syscall.ECONNRESET) // of the answers ahead of it
	}
	if x.broken || c.paced == nil || !x.caller.Unsettled() {
		return
	}
	a := &c.answer
	a.mu.Lock()
	defer a.mu.Unlock()
	a.receipts, a.proxied, a.written = append(a.receipts, x.caller.Receipts()...), x.proxied, time.Now()
	a.receipts = slices.Delete(a.receipts, 0, max(0, len(a.receipts)-maxWatchedReads))
	if a.timer == nil {
		a.timer = time.AfterFunc(acknowledgedWithin, c.checkAcknowledged)
	} else {
		a.timer.Reset(acknowledgedWithin)
	}
}

func (c *conn) checkAcknowledged() {
	a := &c.answer
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.receipts) > 0 && socket.BackingOff(c.socket) {
		c.server.cfg.Gateway.TakeBack(true, a.receipts...)
		a.receipts = nil
	}
}

// endAfterWatch ends a connection on which reading the next request has failed with an error, or with none if it is being closed.
func (c *conn) endAfterWatch(err error) {
	if c.takeBackIfUntaken(err) || !errors.Is(err, io.EOF) {
		c.endWatch(nil)
		c.end()
		return
	}
	c.setReadDeadline(time.Now().Add(resetWithin))
	c.awaitEnd()
}

// endAfterAnswer ends a connection that has had its last answer. TLS cannot be watched then:
// clients leave its farewell unread, and so all reset the connection.
func (c *conn) endAfterAnswer() {
	if !c.answer.watched() || c.records != nil || c.surplus || c.server.draining.Load() || !c.rest() {
		c.endWatch(nil)
		c.end()
		return
	}
	_ = c.paced.CloseWrite() // it fails if the connection is over
	c.setReadDeadline(time.Now().Add(abandonedWithin))
	c.awaitEnd()
}

// awaitEnd leaves a connection to wait for a reset, which the poller then reports ahead
// of any request that the client sends afterwards. It is called again after each event.
func (c *conn) awaitEnd() {
	c.ending = true
	if err := c.paced.ParkUntilOver(c); err != nil {
		c.endWatch(err)
		c.end()
	}
}

func (a *lastAnswer) watched() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.receipts) > 0
}

// takeBackIfUntaken looks at a connection that has ended with an error. It reports whether nothing is left to watch.
func (c *conn) takeBackIfUntaken(err error) (settled bool) {
	a := &c.answer
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.receipts) == 0 || err == nil || time.Since(a.written) > abandonedWithin {
		return true
	}
	unacknowledged, reset := socket.Ending(c.socket)
	proved := unacknowledged && errors.Is(err, io.EOF) // the end of a stream acknowledges all that has come
	if proved || (reset || errors.Is(err, syscall.ECONNRESET)) && !a.proxied {
		c.server.cfg.Gateway.TakeBack(proved, a.receipts...)
		a.receipts = nil
	}
	return a.receipts == nil
}

// endWatch is called when the connection has its next request, or has ended with an error.
func (c *conn) endWatch(err error) {
	if err != nil {
		c.takeBackIfUntaken(err)
	}
	a := &c.answer
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.receipts) == 0 {
		return
	}
	a.timer.Stop()
	if clear(a.receipts); cap(a.receipts) > 1 {
		a.receipts = nil
	}
	a.receipts = a.receipts[:0]
}
