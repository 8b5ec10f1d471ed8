package consensus

// This file connects the term's register to the network; see package register.

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"readgate/internal/core/register"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/net/wire"
)

// openRegister starts the term's register, which lasts until closeRegister.
func (o *leaderState) openRegister() {
	opened, openedAt, peer := o.opened, o.openedAt, o.Peer
	r := register.New(o.term, o.current, o.inherited, func() time.Duration { return openedAt + time.Since(opened) })
	ctx, stop := context.WithCancel(o.running)
	o.register, o.sequencer.Register = r, r
	o.closeRegister = func() {
		peer.register.Store(nil)
		stop()
	}
	peer.register.Store(r)
	go makeCalls(ctx, r, peer.RPC)
}

func makeCalls(ctx context.Context, r *register.Register, endpoint *rpc.Endpoint) {
	due := time.NewTimer(register.Never)
	defer due.Stop()
	for {
		calls, next := r.Due()
		for i := range calls {
			endpoint.NotifyWith(transport.Now, calls[i].To, rpc.Summary, &calls[i].Call)
		}
		due.Reset(next)
		select {
		case <-ctx.Done():
			return
		case <-r.Woken:
		case <-due.C:
		}
	}
}

// hearReports takes those that ride with a parcel's submissions. It does so at once, for the sake of the commits that wait ahead of them.
func hearReports(r *register.Register, p *parcel) {
	for i := range p.Submissions {
		var receipt register.Receipt
		if encoded := p.Submissions[i].Report; r != nil && len(encoded) > 0 && wire.Unmarshal(encoded, &p.report) == nil {
			if own := r.Hear(&p.report, true); p.report.Asks {
				receipt = own
			}
		}
		p.receipts = append(p.receipts, receipt)
	}
}

// A registrar has the register of the node's term, or nil unless it leads.
type registrar struct {
	atomic.Pointer[register.Register]
}

func (p *registrar) onReport(_ string, report *register.Report) {
	if r := p.Load(); r != nil {
		r.Hear(report, false)
	}
}

// onClaim checks the claim of a request that commits nothing.
func (p *registrar) onClaim(claim *register.Claim, answer func(wire.Message, error)) {
	r := p.Load()
	if r == nil {
		answer(nil, errors.New("the node does not lead"))
		return
	}
	var f register.Finding
	f.Holders, f.Holds = r.Check(claim, nil)
	answer(&f, nil)
}
