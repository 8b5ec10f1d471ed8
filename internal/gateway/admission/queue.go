package admission

import (
	"container/heap"
	"container/list"
	"sync/atomic"
	"time"
)

// A holder's attempts under way go before its new ones, with two exceptions. New ones get a turn
// after every maxPassedOver, or else agents that only ever read would keep out all newcomers. And
// one that has waited for overdueAfter goes next: it came in a burst, and was promised its turn.
// That must be rare, since too many attempts are then under way, and they conflict.
const (
	maxPassedOver = 16
	overdueAfter  = 2 * time.Second
)

// A queue holds the requests that wait at one limit. Its pool's lock guards it.
//
// Each token holder has a line, and the lines are served by self-clocked fair queueing. A line
// is due at the queue's virtual time plus the cost of its next request. The one that is due
// soonest goes next, and moves the virtual time up to its own. So holders get equal amounts,
// whatever the number and size of their requests.
type queue struct {
	demand *atomic.Int64
	limit  int64
	// extra is room beyond the limit, for now. It may be read without the lock.
	extra atomic.Int64
	// assumedTurn is how long its whole limit is taken to be held for, until its speed
	// is known. If that is zero, a burst of any size is queued.
	assumedTurn time.Duration

	flow    // the part of the demand that waits here
	lines   map[string]*line
	due     byDue
	virtual int64
	turns   uint64 // given out so far, to order lines that are due together
}

// A lineKey says where a request stands.
type lineKey struct {
	holder   string
	starting bool // the request begins an attempt
}

// A line is one holder's requests.
type line struct {
	holder               string
	starting, continuing fifo
	flow
	passedOver int // turns since that of a request in starting

	due   int64
	turn  uint64
	index int // in queue.due
}

type fifo struct {
	waiters list.List // of *waiter
	joined  int64     // the cost of all that have, ever
	flow
}

type waiter struct {
	cost   int64
	after  int64 // fifo.joined, before it did
	joined time.Time
	line   *line // nil once it has left
	fifo   *fifo
	place  *list.Element

	// These are set only if it was not granted at once.
	queue   *queue
	slot    int // of its session
	sleeper Sleeper
	timer   *time.Timer // of its next review
	refused bool
}

// wake tells a waiter that it has left its queue.
func (w *waiter) wake() {
	if w.sleeper != nil {
		w.timer.Stop()
		w.sleeper.Wake()
	}
}

// expectedWait returns the least that it has yet to wait, or 0 if that is not known.
func (w *waiter) expectedWait() time.Duration {
	return w.line.timeFor(min(w.after-w.fifo.first().after, w.fifo.queued))
}

func (f *fifo) first() *waiter {
	if f.waiters.Len() == 0 {
		return nil
	}
	return f.waiters.Front().Value.(*waiter)
}

func (l *line) fifoFor(key lineKey) *fifo {
	if key.starting {
		return &l.starting
	}
	return &l.continuing
}

func (l *line) next() *waiter {
	starting, continuing := l.starting.first(), l.continuing.first()
	switch {
	case starting == nil:
		return continuing
	case continuing == nil, l.passedOver >= maxPassedOver, time.Since(starting.joined) > overdueAfter:
		return starting
	default:
		return continuing
	}
}

// held may be too high by the cost of a request that is about to take the lock, and that will then dispatch.
func (q *queue) held() int64 { return q.demand.Load() - q.queued }

// waitersWith returns how many requests of the same holder and kind are waiting.
func (q *queue) waitersWith(key lineKey) int {
	if l := q.lines[key.holder]; l != nil {
		return l.fifoFor(key).waiters.Len()
	}
	return 0
}

// expectedWait returns how long a request would wait if it joined now, or 0 if that is not known.
func (q *queue) expectedWait(key lineKey, cost int64) time.Duration {
	l := q.lines[key.holder]
	switch {
	case q.queued == 0:
		return 0
	case !q.measured() && q.assumedTurn > 0:
		return time.Duration(q.queued) * q.assumedTurn / time.Duration(q.limit)
	case l == nil: // it waits for one request of each other line, or for as much as its own costs
		return q.timeFor(min(q.queued, cost*int64(len(q.lines))))
	case key.starting:
		return max(time.Since(l.moved), l.timeFor(l.queued), l.starting.timeFor(l.starting.queued))
	default:
		return max(time.Since(l.moved), l.timeFor(l.continuing.queued))
	}
}

func (q *queue) join(key lineKey, cost int64) *waiter {
	l := q.lines[key.holder]
	if l == nil {
		l = &line{holder: key.holder}
		if q.lines == nil {
			q.lines = map[string]*line{}
		}
		q.lines[key.holder] = l
		q.schedule(l, cost)
		heap.Push(&q.due, l)
	}
	w := &waiter{cost: cost, joined: time.Now(), line: l, fifo: l.fifoFor(key)}
	w.after = w.fifo.joined
	w.fifo.joined += cost
	w.place = w.fifo.waiters.PushBack(w)
	for _, b := range q.flowsOf(w) {
		b.add(cost, w.joined)
	}
	return w
}

func (q *queue) flowsOf(w *waiter) [3]*flow {
	return [...]*flow{&q.flow, &w.line.flow, &w.fifo.flow}
}

func (q *queue) schedule(l *line, cost int64) {
	q.turns++
	l.due, l.turn = q.virtual+cost, q.turns
}

// leave takes a waiter out of its line. Its cost stays in the demand.
func (q *queue) leave(w *waiter) {
	for _, b := range q.flowsOf(w) {
		b.queued -= w.cost
	}
	w.fifo.waiters.Remove(w.place)
	if w.line.queued == 0 {
		heap.Remove(&q.due, w.line.index)
		delete(q.lines, w.line.holder)
	}
	w.line = nil
}

// dispatch grants requests in turn, for as long as the next one fits.
func (q *queue) dispatch() {
	for len(q.due) > 0 {
		l := q.due[0]
		w := l.next()
		if q.held()+w.cost > q.room() {
			return
		}
		now := time.Now()
		q.virtual = l.due
		l.passedOver++
		if w.fifo == &l.starting {
			l.passedOver = 0
		}
		for _, b := range q.flowsOf(w) {
			b.serve(w.cost, now)
		}
		q.leave(w)
		if l.queued > 0 {
			q.schedule(l, l.next().cost)
			heap.Fix(&q.due, l.index)
		}
		w.wake()
	}
}

// byDue is a heap of lines.
type byDue []*line

func (h byDue) Len() int { return len(h) }

func (h byDue) Less(i, j int) bool {
	return h[i].due < h[j].due || h[i].due == h[j].due && h[i].turn < h[j].turn
}

func (h byDue) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *byDue) Push(l any) {
	l.(*line).index = len(*h)
	*h = append(*h, l.(*line))
}

func (h *byDue) Pop() any {
	last := len(*h) - 1
	l := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return l
}

// room returns the most that may be held now.
func (q *queue) room() int64 { return q.limit + q.extra.Load() }
