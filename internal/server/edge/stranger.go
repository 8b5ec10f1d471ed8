package edge

import (
	"context"
	"time"

	"readgate"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
)

// A request has no pass until its sender is known, and finding that out may mean a wait for the cluster or for an issuer.
// It keeps a goroutine and a parser meanwhile. This file bounds the number of those waits.

// A stranger is such a request.
type stranger struct {
	identifying bool
	wait        *strangersWait // nil until it waits
}

type strangersWait struct {
	stall    admission.Stall
	deadline context.Context // the request's own
	cancel   context.CancelFunc
}

// Close ends the wait, to make room for a later one.
func (w *strangersWait) Close() error {
	w.cancel()
	return nil
}

var tooManyStrangers = api.Problemf(readgate.Unavailable,
	"Too many requests are waiting for this node to check their tokens: wait, and send the same request again, with the same Idempotency-Key if it had one.")

// dismissalDelay holds that refusal back, with no goroutine. A client that ignores Retry-After would otherwise keep a core busy, and cut others' waits ever shorter.
const dismissalDelay = time.Second

func sendTooManyStrangers(x *Exchange) *api.Problem {
	x.Refuse(tooManyStrangers)
	return nil
}

// asStranger takes a step whose waits for the sender's identity may be cut short.
func asStranger(x *Exchange, step func() *api.Problem) *api.Problem {
	x.stranger.identifying = true
	p := step()
	w := x.stranger.wait
	if x.stranger = (stranger{}); w == nil {
		return p
	}
	w.stall.End()
	wasCut := x.Ctx.Err() != nil && w.deadline.Err() == nil
	x.budget.endWith(w.deadline)
	if w.cancel(); wasCut && p != nil && Retryable(p.Status) {
		x.pass.Dismiss(x.server.clock.Timeout)
		return tooManyStrangers
	}
	return p
}

// beforeWait takes a place among the strangers that wait, if the request is one and has none.
func (s *stranger) beforeWait(x *Exchange) {
	if !s.identifying || s.wait != nil {
		return
	}
	ctx, cancel := context.WithCancel(x.budget.bare())
	s.wait = &strangersWait{deadline: x.budget.bare(), cancel: cancel}
	x.budget.endWith(ctx)
	x.server.admission.BeginUnidentified(&s.wait.stall, s.wait)
}
