package edge

import (
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/gateway/turns"
)

var _ turns.Requester = (*Exchange)(nil)

// Patience implements turns.Requester. A request may not wait longer than usual if that would keep others waiting: if it
// holds a large buffer, if an earlier call of its post has a read to deliver, or if requests are pipelined behind it.
func (x *Exchange) Patience(ofCluster time.Duration) (latest time.Time, token string) {
	grant := x.Caller.Grant
	if grant == nil || x.pass.Held() > 0 || x.Caller.Delivery.Pending() || x.conn.hidden != nil || x.conn.Followed() {
		return time.Time{}, ""
	}
	patience := grant.PatienceOr(ofCluster)
	if patience <= timing.AnswerWithin {
		return time.Time{}, ""
	}
	return x.Caller.Arrived.Add(patience - timing.PatienceMargin), grant.Fingerprint()
}

// Extend implements turns.Requester.
func (x *Exchange) Extend(deadline time.Time) { x.budget.extend(deadline) }

// AfterHangUp implements turns.Requester. It comes before any long wait for the node's own sake.
func (x *Exchange) AfterHangUp(f func()) (stop func()) {
	x.conn.markBusy(x)
	return x.conn.AfterHangUp(f)
}
