package admission

import (
	"context"
	"hash/maphash"
	"time"

	"github.com/zeebo/xxh3"
)

// A Pass is what one request has been charged. One goroutine at a time may use it, and it
// may be moved by assignment. A nil or zero Pass admits everything, so callers within the
// node need none.
//
// A method that waits fails only with a *readgate.Refusal.
type Pass struct {
	controller *Controller
	carrier    carrier
	holder     string
	hash       uint64 // of the session's name, by this node's seed
	key        uint64 // and by a function that all nodes share
	slot       int    // in which the session's shares are counted
	ownsSlot   bool
	stripe     stripe
	role       role
	counted    bool          // see count
	began      time.Time     // of the attempt that it has ended
	working    time.Duration // the controller's age when it was given usual work
	waited     time.Duration
	recall     time.Duration // see recalls; it outlasts Leave
	waiter     *waiter       // while it is in a queue
	// promised is set once its upload has been let in, and uploaded while that counts as coming.
	promised bool
	uploaded func()

	present, buffers, work charge
	atGate                 charge // of usual work, which a costlier request keeps from its turn as a newcomer
	cost                   int    // of the work
	reserved               int64  // of present.session, and not yet kept
}

// Enter starts a request's pass, unless the node has no memory left for it or for its session.
// Call Leave when the request has been answered.
func (c *Controller) Enter(p *Pass, holder, session string) bool {
	*p = Pass{controller: c, carrier: p.carrier, holder: holder, stripe: ownStripe(c.cfg.Cores), hash: maphash.String(c.seed, session), key: xxh3.HashString(session)}
	p.slot, p.ownsSlot = c.slots.take(p.hash)
	p.present = c.present.chargeOf(requestBytes)
	if !c.present.try(p, p.present) {
		p.end()
		return false
	}
	return true
}

// Leave gives back all that the request holds. It may go on with its context, and is charged no more.
func (p *Pass) Leave() {
	if p.free() {
		return
	}
	p.Rest()
	p.endUpload()
	if p.buffers.node > 0 {
		p.Holding(0)
	}
	p.controller.present.give(p, p.present)
	p.end()
}

func (p *Pass) end() {
	if p.ownsSlot {
		p.controller.slots.release(p.slot)
	}
	*p = Pass{carrier: p.carrier, recall: p.recall}
}

func (p *Pass) free() bool { return p == nil || p.controller == nil }

// home is where the node notes what outlasts the session's requests.
func (p *Pass) home() int { return int(p.hash % sessionSlots) }

// TryWork is Work without the wait. If it reports false, the request holds no work.
func (p *Pass) TryWork(cost int) bool {
	if p.free() || cost <= p.cost {
		return true
	}
	pool := &p.controller.work[sizeOf(cost)]
	c := pool.workOf(cost)
	if p.cost > 0 && sizeOf(p.cost) == sizeOf(cost) {
		// It has had its turn among requests of this size.
		c = charge{max(c.session, p.work.session), max(c.node, p.work.node)}
		pool.force(p, charge{c.session - p.work.session, c.node - p.work.node})
	} else {
		if p.role == copying && p.cost > 0 && sizeOf(p.cost) == light { // or the gate would let in the next fork at once
			p.atGate, p.work, p.cost = p.work, charge{}, 0
		}
		p.endWork()
		if p.skipsGate(cost) || !pool.try(p, c) {
			return false
		}
	}
	p.admitted(cost, c)
	return true
}

// Work returns when the request may do work of a given cost in all, counting any that it
// was charged for before. It holds that charge until Rest. If it has to wait, it first calls
// beforeWaiting, unless that is nil.
func (p *Pass) Work(ctx context.Context, cost int, beforeWaiting func()) error {
	if sizeOf(cost) > 0 {
		defer p.endUpload()
	}
	if p.TryWork(cost) {
		return nil
	}
	if p.skipsGate(cost) {
		if err := p.Work(ctx, ReadWork, beforeWaiting); err != nil {
			return err
		}
		p.atGate, p.work, p.cost = p.work, charge{}, 0
	} else if sizeOf(cost) == light {
		p.Rest()
	}
	pool := &p.controller.work[sizeOf(cost)]
	c := p.queuedWork(cost)
	if err := pool.take(ctx, p, c, beforeWaiting); err != nil {
		return err
	}
	p.admitted(cost, c)
	return nil
}

// skipsGate reports whether a costly request, such as a listing, would begin an attempt ahead of the newcomers that wait.
func (p *Pass) skipsGate(cost int) bool {
	return sizeOf(cost) != light && p.controller.work[light].node.gate.shut() && p.starts()
}

// queuedWork returns the charge for work that has to wait.
func (p *Pass) queuedWork(cost int) charge {
	pool := &p.controller.work[sizeOf(cost)]
	if sizeOf(cost) == light && p.starts() {
		// A newcomer brings a commit in its wake. Charged for itself alone, it would be let in with too many others.
		cost += CommitWork
	}
	return pool.workOf(cost)
}

// timeout returns when the request must stop waiting for a cost, so as to be done by its deadline,
// and the longest expected wait for which it joins a queue.
func (p *Pass) timeout(ctx context.Context, cost int64) (giveUp time.Time, longest time.Duration) {
	cfg := &p.controller.cfg
	giveUp = time.Now().Add(time.Hour)
	if deadline, ok := ctx.Deadline(); ok {
		reserve := cfg.MaxWait / lastChanceShare
		giveUp = deadline.Add(-reserve - min(slowTime(cost), reserve))
	}
	switch {
	case !cfg.Serving():
		return giveUp, time.Hour
	case p.promised, p.waited > RefusalDelay: // its client has waited too long for a refusal that can be avoided
		return giveUp, max(0, time.Until(giveUp))
	default:
		return giveUp, cfg.MaxWait
	}
}

// endWait notes that the request has left its queue, and returns an error if it was refused.
func (p *Pass) endWait(w *waiter) error {
	p.waiter = nil
	p.waited += max(1, time.Since(w.joined))
	if p.recall = w.recall; w.refused {
		return ErrOverloaded
	}
	return nil
}

// RetryAfterSeconds returns how long the client should wait, if the request has been refused.
func (p *Pass) RetryAfterSeconds() int { return max(1, int(p.recall/time.Second)) }

// Rest gives back the request's work. Call it before waiting for a client or for another session.
func (p *Pass) Rest() {
	if !p.free() {
		p.endWork()
		p.controller.work[light].give(p, p.atGate)
		p.atGate = charge{}
	}
}

func (p *Pass) endWork() {
	p.controller.work[sizeOf(p.cost)].give(p, p.work)
	p.work, p.cost = charge{}, 0
}

// admitted notes that the request has its work.
func (p *Pass) admitted(cost int, c charge) {
	if p.cost == 0 && sizeOf(cost) == light {
		p.working = p.controller.age()
	}
	p.cost, p.work = cost, c
	p.count()
}

// WorkWithReads is Work for a cost and the session's Reads. If more of those have become known
// while it waited, as in a burst of one session's first requests, it asks again.
func (p *Pass) WorkWithReads(ctx context.Context, cost int, beforeWaiting func()) error {
	for reads := p.Reads(); ; {
		if err := p.Work(ctx, WithReads(cost, reads), beforeWaiting); err != nil {
			return err
		}
		known := p.Reads()
		if known <= reads+FreeReads {
			return nil
		}
		reads = known
	}
}

// Hold returns when the request may keep so many more bytes in memory, until Leave.
// If they are more than SmallBytes, it gives back the request's work, and may wait as Work does.
func (p *Pass) Hold(ctx context.Context, bytes int, beforeWaiting func()) error {
	if p.free() {
		return nil
	}
	c := p.controller
	if bytes <= SmallBytes {
		return p.Keep(bytes)
	}
	p.Rest()
	if p.buffers.node > 0 { // two that waited for more would wait for each other
		return p.tryMoreBuffers(int64(bytes))
	}
	if _, longest := p.timeout(ctx, int64(bytes)); c.buffers.expectedWait(p, int64(bytes)) > longest {
		return c.refuse(ctx)
	}
	taken := c.buffers.chargeOf(int64(bytes))
	if err := c.buffers.take(ctx, p, taken, beforeWaiting); err != nil {
		return err
	}
	p.buffers = taken
	c.heldBuffers.Add(taken.node)
	return nil
}

func (p *Pass) tryMoreBuffers(bytes int64) error {
	err := p.tryMore(&p.controller.buffers, &p.buffers, charge{bytes, bytes})
	if err == nil {
		p.controller.heldBuffers.Add(bytes)
	}
	return err
}

// Keep charges the request for memory that it already has, and will keep while it waits for work.
// It fails at once if there is no room.
func (p *Pass) Keep(bytes int) error {
	if p.free() {
		return nil
	}
	pool, reserved := &p.controller.present, min(p.reserved, int64(bytes))
	p.reserved -= reserved
	return p.tryMore(pool, &p.present, charge{int64(bytes) - reserved, int64(bytes)})
}

// Reserve takes from the session's share, but not yet from the node, memory that the request will
// Keep after its turn. If the share is used up, the request is thus refused before it queues.
func (p *Pass) Reserve(ctx context.Context, bytes int) error {
	if p.free() || bytes == 0 {
		return nil
	}
	if p.tryMore(&p.controller.present, &p.present, charge{session: int64(bytes)}) != nil {
		p.Rest()
		return p.controller.refuse(ctx)
	}
	p.reserved += int64(bytes)
	return nil
}

func (p *Pass) tryMore(pool *pool, held *charge, more charge) error {
	more.session = min(more.session, max(0, pool.share-held.session))
	if !pool.try(p, more) {
		return ErrOverloaded
	}
	held.add(more)
	return nil
}

// Held returns the request's charge for large buffers.
func (p *Pass) Held() int { return int(p.buffers.node) }

// Holding makes the request's charge for large buffers the size that it has turned out to need.
// It never waits: if the memory is taken already, others must wait for it instead.
func (p *Pass) Holding(bytes int) {
	if p.free() {
		return
	}
	pool, before := &p.controller.buffers, p.buffers
	p.buffers = pool.chargeOf(int64(bytes))
	p.controller.heldBuffers.Add(p.buffers.node - before.node)
	pool.force(p, charge{max(0, p.buffers.session-before.session), max(0, p.buffers.node-before.node)})
	pool.give(p, charge{max(0, before.session-p.buffers.session), max(0, before.node-p.buffers.node)})
}

func (c *charge) add(more charge) {
	c.session += more.session
	c.node += more.node
}
