package consensus

import (
	"context"
	"errors"
	"time"

	"readgate"
	"readgate/internal/base/wanted"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// An operator's change of the map goes to the leader with its right, which is the claim that its token is in force.
// The leader amends the map only if that holds. The new map heads its next batch, so no revocation comes between.

// An asking is one request's right to change the map.
type asking struct {
	right submit.Right
	sent  bool // the leader may have taken one of its messages
}

type askingKey struct{}

// WithRight returns the context for one change of the map, which is made only while a right lasts.
func WithRight(ctx context.Context, right submit.Right) context.Context {
	return context.WithValue(ctx, askingKey{}, &asking{right: right})
}

type message[M any] interface {
	*M
	wire.Message
}

// A changeRequest is a change of the map, with the claim of its right.
type changeRequest[M any, P message[M]] struct {
	right  sequencer.Right
	change M
}

func (r *changeRequest[M, P]) Fields(c *wire.Codec) {
	r.right.Fields(c)
	P(&r.change).Fields(c)
}

// onChange has the leader amend its map for the calls of a kind.
func onChange[M any, P message[M]](p *Peer, kind rpc.Kind, amend func(*leaderState, P) error) {
	rpc.OnCallAsync(p.RPC, kind, func(r *changeRequest[M, P], answer func(wire.Message, error)) {
		p.post(func() {
			result, err := sequencer.Result{}, error(errNotLeader)
			if o := p.leaderState(); o != nil {
				if result, err = o.sequencer.Allows(r.right, time.Now().UnixMilli()), nil; result.Status == sequencer.Placed {
					err = amend(o, &r.change)
				}
			}
			answer(&result, err)
		})
	})
}

var errEndedMeanwhile = &readgate.Refusal{
	Code:   readgate.Unavailable,
	Detail: "Your token ended while the change was on its way, so it may or may not have been made: see readgate cluster status, with another token.",
}

// askForChange sends the leader one request. Only the map tells whether the change is made. The error
// is one that no repeat would mend: it is no longer wanted, its right has ended, or the leader has found it to be wrong.
func askForChange[M any, P message[M]](ctx context.Context, p *Peer, kind rpc.Kind, change P) (err error) {
	if err := wanted.Check(ctx); err != nil {
		return err
	}
	request := changeRequest[M, P]{change: *change}
	a, _ := ctx.Value(askingKey{}).(*asking)
	if a == nil {
		a = new(asking) // the node's own, which needs no right
	} else if request.right, err = a.right.Claim(); err != nil {
		return a.ended(err)
	}
	var result sequencer.Result
	leader, _ := p.Directory.Leader()
	switch err = p.RPC.Call(ctx, time.Second, leader.Address, kind, &request, &result); {
	case err == ErrNoSuchNode || err == ErrTooFew || err == ErrNodeIsUp || err == ErrNoneLost || err == ErrUneven: //nolint:errorlint // they arrive unwrapped
		return err
	case err == nil && result.Status != sequencer.Placed:
		return a.ended(a.right.Recheck(ctx, result))
	}
	a.sent = true
	return nil
}

// ended keeps a refusal from saying that nothing was changed, if something may have been.
func (a *asking) ended(err error) error {
	if r, ok := errors.AsType[*readgate.Refusal](err); ok && a.sent && r.Code != readgate.Unavailable {
		return errEndedMeanwhile
	}
	return err
}
