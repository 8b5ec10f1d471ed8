package edge

import (
	"cmp"

	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
)

// This file charges a request for the memory that serving it takes. The gateway finds the
// same pass in the request's context, and charges it for the work.

func (x *Exchange) needsSession() bool { return x.Event.Kind != KindAdmin && x.Event.Kind != KindOther }

// admit finds out who sent the request, and starts its pass.
func (x *Exchange) admit() *api.Problem {
	// A connection past the node's limit is refused, unless it asks about health: an operator has to see why the node is full.
	surplus := x.conn.Surplus() && !x.Target.ShowsHealth
	if surplus && !x.mayBeNotice() {
		return overloaded
	}
	if p := asStranger(x, func() *api.Problem { return recognize(x) }); p != nil {
		if asksAgain(x, p) {
			Post{x}.readUnidentified()
		}
		return p
	}
	if isBlamed(x) {
		return blamed
	}
	if x.needsSession() && !x.Caller.Grant.HasSessions() {
		return api.Problemf(api.Forbidden, "Your token is only for /metrics: use one that may read or write shards.")
	}
	entered := x.server.admission.Enter(&x.pass, x.Caller.Grant.Holder, x.Caller.Session)
	if x.conn.account = x.pass.Account(); !entered || surplus {
		return overloaded
	}
	if within, holder := x.server.cfg.WithinRate, x.Caller.Grant.Holder; within != nil && holder != "" && x.needsSession() && !within(holder) {
		x.overRate = true
		return overRate
	}
	return nil
}

func recognize(x *Exchange) (p *api.Problem) {
	if x.Caller.Grant == nil { // or else it repeats a precedent
		p = x.identify()
	}
	if p == nil || !Retryable(p.Status) {
		p = cmp.Or(x.remember(), p)
	}
	return p
}

// remember tells a quarantine of the request's session, whatever the answer will be.
func (x *Exchange) remember() *api.Problem {
	if !x.needsSession() || sessionOf(x) == "" {
		return nil
	}
	if err := x.Caller.Gateway.Remember(x.Ctx, sessionOf(x), identifying{x}); err != nil {
		return api.ProblemOf(err)
	}
	return nil
}

// watchTransfer lets the connection be cut if it keeps memory from others, and does not move.
func (c *conn) watchTransfer() *admission.Transfer {
	return c.server.admission.Transfer(func() { _ = c.Close() })
}
