package httpapi

import (
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/net/socket"
	"readgate/internal/server/api"
	"readgate/internal/storage/delta"
)

// deliver writes the end of an answer that shows reads. Afterwards the exchange is broken,
// or its reads are settled as failed, or they can be announced.
//
// Whatever may wait comes before the last look at the socket, and nothing between that and the write.
func (x *exchange) deliver() {
	if x.unread && !x.last && !x.skipBody() { // it would hide a request behind it
		x.broken = true
	}
	if !x.broken && (x.begunToSend || x.caller.Overdue()) {
		if err := x.caller.Late(x.ctx); err != nil {
			x.abandon(err)
			return
		}
	}
	// A write to a client that has gone succeeds, so look first. Looking
	// afterwards would mistake a client that read and left for one that did not.
	looked := time.Now()
	x.broken = x.broken || x.conn.hasLeft()
	x.lookBehind()
	x.conn.waited = x.conn.paced == nil // such a socket gives no notice of a wait
	x.transmit(x.head, x.content)
	stalled := !x.conn.waited
	// The write may have had to wait, or the process have stalled. A stall after it does no harm.
	if by := looked.Add(timing.MaxBlindSpell); !x.broken && time.Now().After(by) && !socket.SentBy(x.conn.socket, by) {
		x.broken = x.conn.hasLeft()
		x.lookBehind()
		// The agent's next commit may come before this record, and so not retire it. The read must then permit
		// nothing. A slow client is spared that, since its write may wait every time.
		if x.caller.Late(x.ctx) != nil || stalled {
			x.caller.Settle(false)
		}
	}
}

// abandon withholds an answer whose reads may no longer count, as they could not be recorded again.
func (x *exchange) abandon(err error) {
	x.caller.Settle(false)
	if x.broken = x.begunToSend; !x.broken {
		x.content, x.event.SentBytes = delta.Body{}, 0
		x.refuse(api.ProblemOf(err))
	}
}
