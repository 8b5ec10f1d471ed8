package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// RefusalDelay holds back a refusal, so that a client which retries at once cannot
	// turn the node's cores to refusing it.
	RefusalDelay = 40 * time.Millisecond
	// A request stops waiting when less than this share of MaxWait is left to do it in.
	lastChanceShare = 3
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
	// sessionTurn is the assumedTurn of sessions' queues.
	sessionTurn time.Duration
	index       int // in a session's shares
	demand      striped
	coming      atomic.Int64 // the cost of the uploads that will ask for it
	uploading   sync.Mutex   // held to decide on one more, so that those of a burst count each other

	mu       sync.Mutex
	node     queue
	expiry   expiry
	sessions map[int]*queue // by slot, for those that have waiters
}

// A charge is what one request holds of a pool.
type charge struct{ session, node int64 }

func (p *pool) init(c *Controller, index int, limit, shares int64) {
	p.controller, p.index, p.share, p.sessions = c, index, limit/shares, map[int]*queue{}
	p.node = queue{demand: &p.demand.sum, limit: limit}
}

// ofSession returns the demand of the session in a slot.
func (p *pool) ofSession(slot int) *atomic.Int64 { return &p.controller.shares[slot][p.index] }

// demandMore adds to the node's demand, and returns it.
func (p *pool) demandMore(pass *Pass, cost int64) int64 {
	return p.demand.add(pass.stripe, cost, p.node.room())
}

// chargeOf caps a cost at each limit, so that any one request fits if it is alone.
func (p *pool) chargeOf(cost int64) charge {
	return charge{min(cost, p.share), min(cost, p.node.limit)}
}

// workOf is chargeOf for work. However long one request takes, it leaves room for other sessions.
// Heavy work keeps a core busy, so a session gets to do only one piece of it at a time.
func (p *pool) workOf(cost int) charge {
	c := p.chargeOf(min(int64(cost), p.share))
	if sizeOf(cost) == heavy {
		c.session = p.share
	}
	return c
}

// force takes a charge whether or not there is room, and returns the demands with it.
func (p *pool) force(pass *Pass, c charge) (ofSession, ofNode int64) {
	return p.ofSession(pass.slot).Add(c.session), p.demandMore(pass, c.node)
}

// try takes a charge if there is room now.
func (p *pool) try(pass *Pass, c charge) bool {
	if ofSession, ofNode := p.force(pass, c); ofSession <= p.share && p.node.admits(ofNode, pass) {
		return true
	}
	p.withdraw(pass, c)
	return false
}

// give returns a charge that has been used, and withdraw one that was never granted.
func (p *pool) give(pass *Pass, c charge)     { p.release(pass, c, true) }
func (p *pool) withdraw(pass *Pass, c charge) { p.release(pass, c, false) }

func (p *pool) release(pass *Pass, c charge, used bool) {
	if c == (charge{}) {
		return
	}
	sessionWasOver := p.ofSession(pass.slot).Add(-c.session)+c.session > p.share
	nodeWasOver, g := p.node.mayHaveWaiters(p.demandMore(pass, -c.node)+c.node), p.node.gate
	finished := used && g != nil
	look := finished && g.window.finish(pass.stripe, c.node, p.controller.age()-pass.working)
	if !sessionWasOver && !nodeWasOver && !look {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if finished {
		g.finished++
	}
	if look {
		p.demand.gather()
		g.lookAtLag()
		g.window.look(p.node.held(), p.node.queued > 0, g.shut(), p.node.queued > g.waiting.Load()+pileUp*p.node.room())
	}
	p.node.dispatch()
	p.dispatchSession(pass.slot)
}

// promote is for a session that has been given a place, for an attempt that began so long ago.
func (p *pool) promote(key uint64, age time.Duration) {
	if !p.node.gate.shut() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.node.promote(key, time.Now().Add(-age))
	p.node.dispatch()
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
	var err error
	if p.ofSession(pass.slot).Add(c.session) > p.share {
		err = p.wait(ctx, pass, c.session, true, beforeWaiting)
	}
	if err != nil {
		c.node = 0
	} else if !p.node.admits(p.demandMore(pass, c.node), pass) {
		err = p.wait(ctx, pass, c.node, false, beforeWaiting)
	}
	if err == nil {
		return nil
	}
	p.withdraw(pass, c)
	return p.controller.refuse(ctx)
}

// wait returns when a cost, which is already in the demand, fits under the session's limit or the node's.
func (p *pool) wait(ctx context.Context, pass *Pass, cost int64, forSession bool, beforeWaiting func()) error {
	woken := make(blocked)
	w, err := p.join(ctx, pass, cost, forSession, woken)
	if w == nil {
		return err
	}
	if p != &p.controller.buffers {
		pass.endUpload()
	}
	if beforeWaiting != nil {
		beforeWaiting()
	}
	select {
	case <-woken:
	case <-ctx.Done():
		p.giveUp(w)
	}
	return pass.endWait(w)
}

// blocked is the Sleeper of a request that waits on a goroutine.
type blocked chan struct{}

func (blocked) BeforeSleep() {}
func (b blocked) Wake()      { close(b) }

// join puts a cost, which is already in the demand, in a queue. It returns a waiter only if
// the cost was neither granted nor refused at once, and the sleeper will then be woken.
func (p *pool) join(ctx context.Context, pass *Pass, cost int64, forSession bool, s Sleeper) (*waiter, error) {
	giveUp, longest := pass.timeout(ctx, cost)
	p.mu.Lock()
	defer p.mu.Unlock()
	if extra := p.controller.extraRoom(p); p.node.extra.Swap(extra) != extra {
		p.node.dispatch()
	}
	p.node.gate.lookAtLag()
	now := time.Now()
	q, w := &p.node, &waiter{holder: pass.holder, cost: cost, key: pass.key, began: now, joined: now}
	if forSession {
		q, w.holder = p.queueOf(pass.slot), ""
	} else if q.gate != nil {
		w.standing, w.began = pass.standing()
		w.forks = pass.role == copying
	}
	if w.standing != begun {
		p.controller.gossip.ask()
	}
	if q.expectedWait(w.holder, cost) > longest || p.controller.crowded(q.waitersLike(w), len(p.expiry.waiters)) {
		p.controller.noteRefusal(w)
		pass.recall = q.recall(w)
		return nil, ErrOverloaded
	}
	q.join(w)
	q.dispatch()
	p.dispatchSession(pass.slot)
	if w.line == nil {
		return nil, nil
	}
	w.queue, w.slot, w.sleeper, w.giveUp, pass.waiter = q, pass.slot, s, giveUp, w
	p.watch(w)
	s.BeforeSleep()
	return w, nil
}

// giveUp refuses a waiter, unless it has had its turn.
func (p *pool) giveUp(w *waiter) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if w.line != nil {
		p.refuse(w)
	}
}

func (p *pool) queueOf(slot int) *queue {
	q := p.sessions[slot]
	if q == nil {
		q = &queue{demand: p.ofSession(slot), limit: p.share, assumedTurn: p.sessionTurn}
		p.sessions[slot] = q
	}
	return q
}

// expectedWait returns how long a request would wait if it asked for a cost now, or 0 if that is not known.
func (p *pool) expectedWait(pass *Pass, cost int64) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	wait := p.node.expectedWait(pass.holder, cost)
	if own := p.sessions[pass.slot]; own != nil {
		wait += own.expectedWait("", cost)
	}
	return wait
}

// wanted reports whether requests are waiting for the pool.
func (p *pool) wanted() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.node.queued > 0
}

// refuse returns the error for a request that will not get its turn.
func (c *Controller) refuse(ctx context.Context) error {
	err := c.refusal()
	if errors.Is(err, ErrOverloaded) && ctx.Err() == nil {
		time.Sleep(RefusalDelay)
	}
	return err
}

// refusal is refuse without the delay.
func (c *Controller) refusal() error {
	if !c.cfg.Serving() {
		return errNoLeader
	}
	return ErrOverloaded
}
