package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/base/wait"
)

const (
	// refusalDelay holds back a refusal, so that a client which retries at once cannot
	// turn the node's cores to refusing it.
	refusalDelay = 40 * time.Millisecond
	// A request stops waiting when less than this share of MaxWait is left to do it in.
	lastChanceShare = 3
	// A burst is let into a queue before its speed is known. After reviewWaitAfter it is, and those
	// that cannot be served by their deadlines are refused then, and not when the deadlines come.
	reviewWaitAfter = minSample + 2*maxGap
)

// A pool is a resource that requests take and give back. A request passes two limits in
// turn: its session's share, and then the node's whole.
//
// Each limit has a counter of its demand, which is all that is held or waited for. While
// the demand is within the limit, nobody can be waiting, so the counter is all that a
// request touches. Whoever finds it beyond the limit takes the lock and sees to the queue.
type pool struct {
	controller *Controller
	share      int64
	demand     atomic.Int64
	bySession  [sessionSlots]atomic.Int64

	mu       sync.Mutex
	node     queue
	sessions map[int]*queue // by slot, for those that have waiters
}

// A charge is what one request holds of a pool.
type charge struct{ session, node int64 }

func (p *pool) init(c *Controller, limit, shares int64) {
	p.controller, p.share, p.sessions = c, limit/shares, map[int]*queue{}
	p.node = queue{demand: &p.demand, limit: limit}
}

// chargeOf caps a cost at each limit, so that any one request fits if it is alone.
func (p *pool) chargeOf(cost int64) charge {
	return charge{min(cost, p.share), min(cost, p.node.limit)}
}

// workOf is chargeOf for work. However long one request takes, it leaves room for other sessions.
func (p *pool) workOf(cost int) charge { return p.chargeOf(min(int64(cost), p.share)) }

// force takes a charge whether or not there is room, and reports whether there was.
func (p *pool) force(slot int, c charge) bool {
	ofSession, ofNode := p.bySession[slot].Add(c.session), p.demand.Add(c.node)
	return ofSession <= p.share && ofNode <= p.node.limit
}

// try takes a charge if there is room now.
func (p *pool) try(slot int, c charge) bool {
	if p.force(slot, c) {
		return true
	}
	p.give(slot, c)
	return false
}

func (p *pool) give(slot int, c charge) {
	if c == (charge{}) {
		return
	}
	sessionWasOver := p.bySession[slot].Add(-c.session)+c.session > p.share
	nodeWasOver := p.demand.Add(-c.node)+c.node > p.node.limit
	if !sessionWasOver && !nodeWasOver {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.node.dispatch()
	p.dispatchSession(slot)
}

func (p *pool) dispatchSession(slot int) {
	q := p.sessions[slot]
	if q == nil {
		return
	}
	q.dispatch()
	if q.queued == 0 {
		delete(p.sessions, slot)
	}
}

// take waits for a charge. It takes nothing if it fails.
func (p *pool) take(ctx context.Context, pass *Pass, c charge, beforeWaiting func()) error {
	slot := pass.slot()
	var err error
	if p.bySession[slot].Add(c.session) > p.share {
		err = p.wait(ctx, pass, c.session, true, beforeWaiting)
	}
	if err != nil {
		c.node = 0
	} else if p.demand.Add(c.node) > p.node.limit {
		err = p.wait(ctx, pass, c.node, false, beforeWaiting)
	}
	if err == nil {
		return nil
	}
	p.give(slot, c)
	return p.controller.refuse(ctx)
}

// wait returns when a cost, which is already in the demand, fits under the session's limit or the node's.
func (p *pool) wait(ctx context.Context, pass *Pass, cost int64, forSession bool, beforeWaiting func()) error {
	cfg := &p.controller.cfg
	// A request that has waited once was promised its turn, and its client has waited too long for a refusal.
	refusable := pass.waited == 0 && cfg.Serving()

	p.mu.Lock()
	q, key := &p.node, pass.lineKey()
	if forSession {
		q, key = p.queueOf(pass.slot()), lineKey{}
	}
	if refusable && q.expectedWait(key, cost) > cfg.MaxWait || p.controller.crowded(q.waitersWith(key)) {
		p.mu.Unlock()
		return ErrOverloaded
	}
	w := q.join(key, cost)
	q.dispatch()
	p.dispatchSession(pass.slot())
	granted := w.granted()
	p.mu.Unlock()
	if granted {
		return nil
	}

	if beforeWaiting != nil {
		beforeWaiting()
	}
	defer func() { pass.waited += max(1, time.Since(w.joined)) }()
	giveUp := w.joined.Add(time.Hour)
	if deadline, ok := ctx.Deadline(); ok {
		giveUp = deadline.Add(-cfg.MaxWait / lastChanceShare)
	}
	review := time.NewTimer(min(reviewWaitAfter, time.Until(giveUp)))
	defer review.Stop()
	for {
		select {
		case <-w.ready:
			return nil
		case <-ctx.Done():
			giveUp = time.Time{}
		case <-review.C:
			review.Reset(time.Until(giveUp))
		}
		if p.abandon(q, w, pass, giveUp) {
			return ErrOverloaded
		}
	}
}

// abandon takes a waiter out of its queue, unless it has had its turn or can expect it before a time.
func (p *pool) abandon(q *queue, w *waiter, pass *Pass, by time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if w.granted() || w.expectedWait() < time.Until(by) {
		return false
	}
	q.leave(w)
	p.dispatchSession(pass.slot())
	return true
}

func (p *pool) queueOf(slot int) *queue {
	q := p.sessions[slot]
	if q == nil {
		q = &queue{demand: &p.bySession[slot], limit: p.share}
		p.sessions[slot] = q
	}
	return q
}

// expectedWait returns how long a request would wait if it asked for a cost now, or 0 if that is not known.
func (p *pool) expectedWait(pass *Pass, cost int64) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	wait := p.node.expectedWait(pass.lineKey(), cost)
	if own := p.sessions[pass.slot()]; own != nil {
		wait += own.expectedWait(lineKey{}, cost)
	}
	return wait
}

// shortage reports whether requests are waiting for the pool, and whether more than all of it is held.
func (p *pool) shortage() (wanted, overdrawn bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.node.queued > 0, p.node.held() > p.node.limit
}

// refuse returns the error for a request that will not get its turn.
func (c *Controller) refuse(ctx context.Context) error {
	if !c.cfg.Serving() {
		return errNoLeader
	}
	if ctx.Err() == nil {
		wait.Before(ctx)
		time.Sleep(refusalDelay)
	}
	return ErrOverloaded
}
