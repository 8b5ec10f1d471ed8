package httpapi

import (
	"errors"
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
// The connection's next request ends the doubt.

const (
	// acknowledgedWithin is more than a delayed acknowledgement and one retransmission take.
	acknowledgedWithin = 500 * time.Millisecond
	// abandonedWithin is more than clients wait for an answer. Later resets are of idle connections, by firewalls.
	abandonedWithin = time.Minute
)

// A lastAnswer has the reads that a connection's last answer showed, while they can be taken back.
type lastAnswer struct {
	mu       sync.Mutex
	receipts []gateway.Receipt
	proxied  bool // a proxy resets connections that it has read to the end
	timer    *time.Timer
}

// watchAnswer is called when an answer is about to be settled.
func (x *exchange) watchAnswer() {
	c := x.conn
	if x.broken || x.last || c.followed || c.paced == nil || !x.caller.Unsettled() {
		return
	}
	a := &c.answer
	a.mu.Lock()
	defer a.mu.Unlock()
	a.receipts, a.proxied = append(a.receipts, x.caller.Receipts()...), x.proxied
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

// endWatch is called when the connection has its next request, or when reading that has failed with an error.
func (c *conn) endWatch(err error) {
	a := &c.answer
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.receipts) == 0 {
		return
	}
	a.timer.Stop()
	if err != nil && time.Since(c.parked) < abandonedWithin {
		unacknowledged, reset := socket.Ending(c.socket)
		if reset = reset || errors.Is(err, syscall.ECONNRESET); reset && !a.proxied || unacknowledged && !reset {
			c.server.cfg.Gateway.TakeBack(!reset, a.receipts...)
		}
	}
	if clear(a.receipts); cap(a.receipts) > 1 {
		a.receipts = nil
	}
	a.receipts = a.receipts[:0]
}
