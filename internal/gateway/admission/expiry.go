package admission

import (
	"container/heap"
	"time"
)

// expirySlack is how much too early a wait may be ended, so that those of a flood end in batches.
const expirySlack = 20 * time.Millisecond

// An expiry has a pool's waiters in the order in which they must give up. With a timer each,
// thousands of them cost a saturated node 3% of its time. The pool's lock guards it.
type expiry struct {
	waiters ranking[*expiring]
	timer   *time.Timer
}

// An expiring is a waiter, as an item of that order.
type expiring waiter

func (e *expiring) Before(f *expiring) bool { return e.giveUp.Before(f.giveUp) }
func (e *expiring) MoveTo(index int)        { e.expiryIndex = index }

// watch has a waiter refused when its time is up, unless it is woken first.
func (p *pool) watch(w *waiter) {
	e := &p.expiry
	heap.Push(&e.waiters, (*expiring)(w))
	switch w.expiry = e; {
	case e.timer == nil:
		e.timer = time.AfterFunc(time.Until(w.giveUp), p.expire)
	case w.expiryIndex == 0:
		e.timer.Reset(time.Until(w.giveUp))
	}
}

func (e *expiry) forget(w *waiter) { heap.Remove(&e.waiters, w.expiryIndex) }

func (p *pool) expire() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for e := &p.expiry; len(e.waiters) > 0; {
		first := (*waiter)(e.waiters[0])
		if left := time.Until(first.giveUp); left > expirySlack {
			e.timer.Reset(left)
			return
		}
		p.refuse(first)
	}
}

// refuse ends a wait. Call it with the pool locked.
func (p *pool) refuse(w *waiter) {
	w.recall = w.queue.recall(w)
	w.queue.leave(w)
	p.controller.noteRefusal(w)
	//sim:probe wait for room ran out
	w.refused = true
	w.wake()
	p.dispatchSession(w.slot)
}
