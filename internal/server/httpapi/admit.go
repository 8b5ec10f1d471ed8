package httpapi

import (
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
)

// This file charges a request for the memory that serving it takes. The gateway finds the
// same pass in the request's context, and charges it for the work.

func (x *exchange) needsSession() bool { return x.event.Kind != KindAdmin && x.event.Kind != KindOther }

// admit finds out who sent the request, and starts its pass.
func (x *exchange) admit() *api.Problem {
	if x.conn.surplus && !x.mayBeNotice() {
		return overloaded
	}
	if p := x.checkOrigin(); p != nil {
		return p
	}
	if p := x.identify(); p != nil {
		if retryable(p.Status) {
			x.readUnidentified()
		}
		return p
	}
	if x.needsSession() && !x.caller.Grant.HasSessions() {
		return api.Problemf(api.Forbidden, "Your token is only for /metrics: use one that may read or write shards.")
	}
	entered := x.server.admission.Enter(&x.pass, x.caller.Grant.Holder, x.caller.Session)
	x.setDeadline(x.shared.Context)
	if !entered || x.conn.surplus {
		return overloaded
	}
	return nil
}

// dismiss gives back all that the request has been charged.
func (x *exchange) dismiss() { x.pass.Leave() }

// watchTransfer lets the connection be cut if it keeps memory from others, and does not move.
func (x *exchange) watchTransfer() *admission.Transfer {
	socket := x.conn.socket
	return x.server.admission.Transfer(func() { _ = socket.Close() })
}

// sendParts writes parts, of which bodyBytes are the body, and notes if the client cannot have
// them. The node's work on the request is done, and what is left depends on the client.
func (x *exchange) sendParts(parts [][]byte, bodyBytes int) {
	x.pass.Rest()
	if bodyBytes <= admission.SmallBytes {
		x.broken = x.conn.send(parts) != nil || x.broken
		return
	}
	x.GoAlone()
	x.pass.Holding(max(bodyBytes, x.pass.Held()))
	transfer := x.watchTransfer()
	defer transfer.End()
	for rest := parts; len(rest) > 0 && !x.broken; transfer.Step() {
		var step [][]byte
		step, rest = cutParts(rest, admission.StepBytes)
		x.broken = x.conn.send(step) != nil
	}
}

// cutParts returns the first n bytes of parts, and the rest.
func cutParts(parts [][]byte, n int) (first, rest [][]byte) {
	for len(parts) > 0 && len(parts[0]) <= n {
		n -= len(parts[0])
		first, parts = append(first, parts[0]), parts[1:]
	}
	if len(parts) > 0 {
		first, parts[0] = append(first, parts[0][:n]), parts[0][n:]
	}
	return first, parts
}
