package httpapi

import (
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/server/api"
)

// deliver writes the end of an answer that shows reads. Afterwards the exchange is broken,
// or its reads are settled as failed, or they can be announced.
//
// Whatever may wait comes before the last look at the socket, and nothing between that and the write.
func (x *exchange) deliver() {
	if !x.req.SkipBody() { // it would hide a request behind it
		x.answer.Break()
	}
	if !x.answer.Broken() && (x.unsent.begun || x.caller.Overdue()) {
		if err := x.caller.Late(x.ctx); err != nil {
			x.abandon(err)
			return
		}
	}
	// A write to a client that has gone succeeds, so look first. Looking
	// afterwards would mistake a client that read and left for one that did not.
	looked := time.Now()
	if !x.answer.Broken() && x.conn.HasLeft() {
		x.answer.Break()
	}
	x.req.LookBehind()
	x.answer.Waited() // only this write counts
	x.transmit(x.unsent.head, x.unsent.body)
	stalled := !x.answer.Waited()
	// The write may have had to wait, or the process have stalled. A stall after it does no harm.
	if by := looked.Add(timing.MaxBlindSpell); !x.answer.Broken() && time.Now().After(by) && !x.answer.SentBy(by) {
		if x.conn.HasLeft() {
			x.answer.Break()
		}
		x.req.LookBehind()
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
	if x.unsent.begun {
		x.answer.Break()
		return
	}
	x.event.SentBytes = 0
	x.refuse(api.ProblemOf(err))
}
