package admission

import "context"

// This file lets a usual request wait for its work with no goroutine. In a flood thousands do.
// With a goroutine each they would take memory, lengthen every collection, and each go
// through the cluster alone when their turns came.
//
// These methods return a refusal at once. The caller should hold it back for RefusalDelay.

// A Sleeper is a request that waits in a queue. Its methods are called with the queue locked,
// so they must not wait or use the request's pass.
type Sleeper interface {
	// BeforeSleep is called once it is certain that the request has to wait.
	BeforeSleep()
	// Wake is called later, on any goroutine, when the request has been granted or refused.
	Wake()
}

// MustQueue reports whether a usual request would find the node full if it asked for its first work now.
func (p *Pass) MustQueue(cost int) bool {
	if p.free() || sizeOf(cost) != light {
		return false
	}
	pool := &p.controller.work[light]
	return !pool.node.admits(pool.demand.sum.Load()+int64(cost), p)
}

// Queue asks for the first work of a request that MustQueue. If it reports that the request
// is asleep, the caller may not touch the request until it is woken, and must then call Woken.
// Otherwise the request goes on or is refused. One whose session is over its share goes on
// with no charge, and waits in Work.
func (p *Pass) Queue(ctx context.Context, cost int, s Sleeper) (asleep bool, err error) {
	pool, c := &p.controller.work[light], p.queuedWork(cost)
	if pool.ofSession(p.slot).Add(c.session) > pool.share {
		pool.withdraw(p, charge{session: c.session})
		return false, nil
	}
	p.cost, p.work = cost, c
	var w *waiter
	if !pool.node.admits(pool.demandMore(p, c.node), p) {
		w, err = pool.join(ctx, p, c.node, false, s)
	}
	if w != nil {
		return true, nil
	}
	return false, p.settle(err)
}

// Woken returns the refusal of a request that has been woken, or nil if it has its work.
func (p *Pass) Woken() error { return p.settle(p.endWait(p.waiter)) }

// settle keeps the work that Queue asked for, or gives it back if it was refused.
func (p *Pass) settle(refused error) error {
	cost, c := p.cost, p.work
	if p.work, p.cost = (charge{}), 0; refused != nil {
		p.controller.work[light].withdraw(p, c)
		return p.controller.refusal()
	}
	p.admitted(cost, c)
	return nil
}
