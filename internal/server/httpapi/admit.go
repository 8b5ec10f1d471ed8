package httpapi

import (
	"context"

	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
)

// This file charges a request for the memory that serving it takes. The gateway finds the
// same pass in the request's context, and charges it for the work.

// admit finds out who sent the request, and starts its pass.
func (x *exchange) admit() *api.Problem {
	if x.conn.surplus {
		return overloaded()
	}
	if p := x.checkOrigin(); p != nil {
		return p
	}
	if p := x.identify(); p != nil {
		return p
	}
	if !x.server.admission.Enter(&x.pass, x.caller.Grant.Holder, x.caller.Session) {
		return overloaded()
	}
	x.ctx = x.withPass(x.ctx)
	return nil
}

// dismiss gives back all that the request has been charged.
func (x *exchange) dismiss() { x.pass.Leave() }

// withPass returns a context that carries the request's pass, in the way that suits the request.
func (x *exchange) withPass(ctx context.Context) context.Context {
	if x.batched { // the request may yet move, and its pass with it
		return ctx
	}
	return x.pass.In(ctx)
}

// watchTransfer lets the connection be cut if it keeps memory from others, and does not move.
func (x *exchange) watchTransfer() *admission.Transfer {
	socket := x.conn.socket
	return x.server.admission.Transfer(func() { _ = socket.Close() })
}

// sendParts writes x.parts, of which bodyBytes are the body. The node's work on the
// request is done, and what is left depends on the client.
func (x *exchange) sendParts(bodyBytes int) error {
	x.pass.Rest()
	if bodyBytes <= admission.SmallBytes {
		return x.conn.send(x.parts)
	}
	x.pass.Holding(max(bodyBytes, x.pass.Held()))
	transfer := x.watchTransfer()
	defer transfer.End()
	for rest := x.parts; len(rest) > 0; transfer.Step() {
		var step [][]byte
		step, rest = cutParts(rest, admission.StepBytes)
		if err := x.conn.send(step); err != nil {
			return err
		}
	}
	return nil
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
