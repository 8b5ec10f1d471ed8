package httpapi

import (
	"slices"
	"time"

	"readgate/internal/gateway"
	"readgate/internal/server/http1"
)

// An answer counts as delivered once it has been written, since waiting for more would reject agents
// that are quick. But its fate may show afterwards that it was never taken, and then it is taken back.

const (
	// abandonedWithin is less than balancers and firewalls let a connection idle, which is mostly 30 s or more, before they reset it.
	abandonedWithin = 25 * time.Second
	// maxWatchedReads bounds those of a pipeline. The oldest are the likeliest to have been taken.
	maxWatchedReads = 256
)

// watchedReads are those that a connection's last answers showed, while they can be taken back.
// The connection's watch guards them: see http1.Conn.Watch.
type watchedReads struct {
	receipts []gateway.Receipt
	proxied  bool // a proxy resets connections that it has read to the end
}

// watchAnswer is called when an answer is about to be settled.
func (x *exchange) watchAnswer() {
	if x.answer.Broken() || !x.caller.Unsettled() {
		return
	}
	x.conn.Watch(func() {
		w := &x.conn.watched
		w.receipts, w.proxied = append(w.receipts, x.caller.Receipts()...), x.conn.proxied
		w.receipts = slices.Delete(w.receipts, 0, max(0, len(w.receipts)-maxWatchedReads))
	})
}

// Learn implements http1.Owner.
func (c *conn) Learn(fate http1.Fate, written time.Time) {
	w := &c.watched
	if (fate == http1.Lost || fate == http1.Reset && !w.proxied) && time.Since(written) <= abandonedWithin {
		c.server.cfg.Gateway.TakeBack(fate == http1.Lost, w.receipts...)
		w.receipts = nil
	}
	if clear(w.receipts); cap(w.receipts) > 1 {
		w.receipts = nil
	}
	w.receipts = w.receipts[:0]
}
