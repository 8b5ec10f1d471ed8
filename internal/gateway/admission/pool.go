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
	// sessionTurn is the assumedTurn of sessions' queues.
	sessionTurn time.Duration
	demand      atomic.Int64
	bySession   [sessionSlots]atomic.Int64
	coming      atomic.Int64 // the cost of the uploads that will ask for it
	uploading   sync.Mutex   // held to decide on one more, so that those of a burst count each other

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
// Heavy work keeps a core busy, so a session gets to do only one piece of it at a time.
func (p *pool) workOf(cost int) charge {
	c := p.chargeOf(min(int64(cost), p.share))
	if sizeOf(cost) == heavy {
		c.session = p.share
	}
	return c
}

// force takes a charge whether or not there is room, and reports whether there was.
func (p *pool) force(slot int, c charge) bool {
	ofSession, ofNode := p.bySession[slot].Add(c.session), p.demand.Add(c.node)
	return ofSession <= p.share && ofNode <= p.node.room()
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
	nodeWasOver := p.demand.Add(-c.node)+c.node > p.node.room()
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
	slot := pass.slot
	var err error
	if p.bySession[slot].Add(c.session) > p.share {
		err = p.wait(ctx, pass, c.session, true, beforeWaiting)
	}
	if err != nil {
		c.node = 0
	} else if p.demand.Add(c.node) > p.node.room() {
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
		p.review(w, time.Time{})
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
	q, key := &p.node, pass.lineKey()
	if forSession {
		q, key = p.queueOf(pass.slot), lineKey{}
	}
	if p.turnsAway(q, key, cost, longest) {
		return nil, ErrOverloaded
	}
	w := q.join(key, cost)
	q.dispatch()
	p.dispatchSession(pass.slot)
	if w.line == nil {
		return nil, nil
	}
	w.queue, w.slot, w.sleeper, pass.waiter = q, pass.slot, s, w
	w.timer = time.AfterFunc(min(reviewWaitAfter, time.Until(giveUp)), func() { p.review(w, giveUp) })
	s.BeforeSleep()
	return w, nil
}

// turnsAway reports whether a queue would refuse a request that came now, and would wait for so long at most.
func (p *pool) turnsAway(q *queue, key lineKey, cost int64, longest time.Duration) bool {
	return q.expectedWait(key, cost) > longest || p.controller.crowded(q.waitersWith(key))
}

// review refuses a waiter, unless it has had its turn or can expect it before a time.
func (p *pool) review(w *waiter, by time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch left := time.Until(by); {
	case w.line == nil:
	case w.expectedWait() < left && w.line.measured():
		w.timer.Reset(left)
	case w.expectedWait() < left:
		w.timer.Reset(min(left, reviewWaitAfter/2))
	default:
		w.queue.leave(w)
		p.dispatchSession(w.slot)
		w.refused = true
		w.wake()
	}
}

func (p *pool) queueOf(slot int) *queue {
	q := p.sessions[slot]
	if q == nil {
		q = &queue{demand: &p.bySession[slot], limit: p.share, assumedTurn: p.sessionTurn}
		p.sessions[slot] = q
	}
	return q
}

// expectedWait returns how long a request would wait if it asked for a cost now, or 0 if that is not known.
func (p *pool) expectedWait(pass *Pass, cost int64) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	wait := p.node.expectedWait(pass.lineKey(), cost)
	if own := p.sessions[pass.slot]; own != nil {
		wait += own.expectedWait(lineKey{}, cost)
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
