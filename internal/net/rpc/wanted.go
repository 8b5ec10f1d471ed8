package rpc

import (
	"context"
	"time"

	"readgate/internal/base/wanted"
	"readgate/internal/net/wire"
)

// CallIfWanted is Call for a change that its client can call off; see package wanted. A message cannot be called back
// from a node that is paused or cut off, so this one is sent only once the node has answered a Ping.
func (e *Endpoint) CallIfWanted(ctx context.Context, timeout time.Duration, to string, kind Kind, request, answer wire.Message) error {
	if wanted.MayEnd(ctx) {
		if err := e.Call(ctx, timeout, to, Ping, &None{}, &None{}); err != nil {
			return err
		}
	}
	if err := wanted.Check(ctx); err != nil {
		return err
	}
	return e.Call(ctx, timeout, to, kind, request, answer)
}
