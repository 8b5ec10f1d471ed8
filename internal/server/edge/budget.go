package edge

import (
	"context"
	"time"

	"readgate/internal/gateway/turns"
	"readgate/internal/server/http1"
	"readgate/internal/server/schedule"
)

// A budget is the time that the node has for one request. The time that the client
// takes, to send the request or to take the answer, is not charged to it. All other time is.
type budget struct {
	clock   *schedule.Clock
	carrier turns.Carrier
	conn    *http1.Conn
	began   time.Time // its arrival, moved on by the time that the client has taken to send it
	paused  time.Time
	date    []byte // for the answer's Date header
	// reserve is the time that it gets however long it has lain in the socket, so that the work can be done.
	reserve time.Duration
}

// A holdUp is what a connection remembers of a request that ran out of time. Those behind it have waited as long, and no reserve would help them.
type holdUp struct {
	lasts bool // the last request was such a one
	// through counts the bytes that had been taken by then. The socket's date may be that of later ones.
	through int64
}

// init returns the request's context, which has whatever deadline the budget has at the time.
func (b *budget) init(clock *schedule.Clock, request turns.Requester) context.Context {
	b.clock, b.carrier = clock, turns.Carrier{Context: context.Background(), Requester: request}
	return &b.carrier
}

// open begins the budget of the request that has come on a connection, paused until start.
func (b *budget) open(conn *http1.Conn, ahead holdUp) {
	b.conn, b.began, b.reserve = conn, conn.Arrived(), b.clock.Timeout/4
	if conn.Followed() { // the connection's date may be much older
		b.began = conn.LastArrived(conn.Began())
	}
	if b.paused = b.began; !conn.Followed() || !ahead.lasts {
		return
	}
	b.reserve = 0
	if _, used := http1.BytesTaken(conn); used < ahead.through {
		b.began = b.paused.Add(-b.clock.Timeout)
	}
}

// close ends the budget of a request that has been answered.
func (b *budget) close(status int, h *holdUp) {
	if h.lasts = Retryable(status) && time.Until(b.deadline()) < b.clock.Timeout/4; !h.lasts {
		return
	}
	if all, used := http1.BytesTaken(b.conn); used > h.through { // or it was only refused with an earlier one
		h.through = all
	}
}

// pause comes before reading from the client.
func (b *budget) pause() { b.paused = time.Now() }

// start sets the deadline after a pause. That was the client's time until its last bytes came, and then the node's:
// they may have lain in the socket of a stalled process. But no stall takes the reserve.
func (b *budget) start() { b.startAt(time.Now()) }

func (b *budget) startAt(now time.Time) {
	used, lain := b.paused.Sub(b.began), min(now.Sub(b.conn.LastArrived(now)), now.Sub(b.paused))
	b.began = now.Add(-max(used, min(used+lain, b.clock.Timeout-b.reserve)))
	b.set(b.clock.At(b.began))
}

func (b *budget) set(moment *schedule.Moment) {
	b.carrier.Context, b.date = moment.Deadline, moment.Date
}

// exclude calls f, which waits for the client, and moves the deadline by the time that it took.
func (b *budget) exclude(f func()) {
	used := b.clock.Timeout - time.Until(b.deadline())
	f()
	b.endWith(b.clock.Before(used).Deadline)
}

// extend sets a later deadline, after a hold for a turn.
func (b *budget) extend(deadline time.Time) {
	b.set(b.clock.Before(b.clock.Timeout - time.Until(deadline)))
}

// endWith replaces the deadline by that of ctx.
func (b *budget) endWith(ctx context.Context) { b.carrier.Context = ctx }

// bare returns a context that has only the deadline, and so may outlive the request.
func (b *budget) bare() context.Context { return b.carrier.Context }

func (b *budget) deadline() time.Time {
	deadline, _ := b.carrier.Deadline()
	return deadline
}
