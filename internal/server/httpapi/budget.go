package httpapi

import (
	"context"
	"time"

	"readgate/internal/gateway/turns"
	"readgate/internal/server/schedule"
)

// A budget is the time that the node has for one request. The time that the client
// takes, to send the request or to take the answer, is not charged to it.
type budget struct {
	clock   *schedule.Clock
	carrier turns.Carrier
	waited  time.Duration // for the cluster's naming, and for the table of tokens
	date    []byte        // for the answer's Date header
}

// init returns the request's context, which has whatever deadline the budget has at the time.
func (b *budget) init(clock *schedule.Clock, request turns.Requester) context.Context {
	b.clock, b.carrier = clock, turns.Carrier{Context: context.Background(), Requester: request}
	return &b.carrier
}

// start sets the deadline, once the request's head has come.
func (b *budget) start() { b.set(b.clock.At(time.Now())) }

// restart sets a new deadline after an upload. What the request has waited to be identified, and to be admitted, stays spent.
func (b *budget) restart(queued time.Duration) { b.set(b.clock.Before(queued + b.waited)) }

func (b *budget) set(moment *schedule.Moment) {
	b.carrier.Context, b.date = moment.Deadline, moment.Date
}

// charge notes a wait that restart must not forgive.
func (b *budget) charge(began time.Time) { b.waited += time.Since(began) }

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
