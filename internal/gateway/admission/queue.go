package admission

import (
	"container/heap"
	"container/list"
	"slices"
	"sync/atomic"
	"time"
)

// A queue holds the requests that wait at one limit. Its pool's lock guards it.
//
// Each token holder has a line, and the lines are served by self-clocked fair queueing. A line
// is due at the queue's virtual time plus the cost of its next request. The one that is due
// soonest goes next, and moves the virtual time up to its own. So holders get equal amounts,
// whatever the number and size of their requests.
//
// Within a line, attempts that have begun go before newcomers, and the oldest of them first.
type queue struct {
	demand *atomic.Int64
	limit  int64
	// extra is room beyond the limit, for now. It may be read without the lock.
	extra atomic.Int64
	// assumedTurn is how long its whole limit is taken to be held for, until its speed
	// is known. If that is zero, a burst of any size is queued.
	assumedTurn time.Duration
	// gate is nil except in the node's queue for usual work.
	gate *gate

	flow    // the part of the demand that waits here
	lines   map[string]*line
	due     byDue
	virtual int64
	turns   uint64 // given out so far, to order lines that are due together, and waiters that began together
}

// A line is one holder's requests.
type line struct {
	holder string
	begun  byAge
	// starting has the newcomers, and forking those of them that would also begin sessions.
	starting, forking starting
	forksPassedOver   int
	flow
	recalled  recalls // of attempts that have begun
	lastStart int64   // gate.finished, when it last started an attempt

	due   int64
	turn  uint64
	index int // in queue.due
}

type waiter struct {
	holder   string
	cost     int64
	key      uint64   // of its session
	standing standing // which is begun, except at the gate
	forks    bool
	began    time.Time
	joined   time.Time
	turn     uint64
	line     *line         // nil once it has left
	index    int           // in its part of the line
	arrival  *list.Element // see starting

	// These are set only if it was not granted at once.
	queue       *queue
	slot        int // of its session
	sleeper     Sleeper
	giveUp      time.Time
	expiry      *expiry
	expiryIndex int
	refused     bool
	recall      time.Duration // see recalls
}

// wake tells a waiter that it has left its queue.
func (w *waiter) wake() {
	if w.sleeper != nil {
		w.expiry.forget(w)
		w.sleeper.Wake()
	}
}

// next returns the waiter of a line whose turn comes next.
func (q *queue) next(l *line) *waiter {
	if start := l.nextNewcomer(); start != nil && (len(l.begun) == 0 || q.gate.overdue(l, len(q.lines))) {
		return start
	}
	return l.begun[0]
}

// held may be too high by the cost of a request that is about to take the lock, and that will then dispatch.
func (q *queue) held() int64 { return q.demand.Load() - q.queued }

// room returns the limit as it is now.
func (q *queue) room() int64 {
	if q.gate == nil {
		return q.limit + q.extra.Load()
	}
	return min(q.limit+q.extra.Load(), q.gate.window.size.Load())
}

// begunRoom is the room at a gate for attempts that have begun.
func (q *queue) begunRoom() int64 {
	if q.gate.window.ration.on.Load() { // it is better that they wait here, where the oldest goes first
		return q.room()
	}
	return min(overdraft*q.room(), maxOverdraft*(q.limit+q.extra.Load()))
}

// admits reports whether a request need not wait, given the demand with its cost. It needs no lock.
func (q *queue) admits(demand int64, pass *Pass) bool {
	if q.gate == nil {
		return demand <= q.room()
	}
	return q.gate.admits(demand, q.room(), q.begunRoom(), pass)
}

// mayHaveWaiters reports whether any request can be waiting at some demand. It needs no lock.
func (q *queue) mayHaveWaiters(demand int64) bool {
	return demand > q.room() || q.gate != nil && q.gate.shut()
}

// roomFor returns the most that may be held once a waiter has been granted.
func (q *queue) roomFor(w *waiter) int64 {
	switch g := q.gate; {
	case g == nil:
	case w.standing == begun || q.queued > g.waiting.Load() || g.overdue(w.line, len(q.lines)):
		return q.begunRoom() // it is work that has begun, or competes with such work
	case g.lagging.Load():
		return max(trickle, w.cost)
	}
	return q.room()
}

// waitersLike returns how many requests of the same holder and kind are waiting.
func (q *queue) waitersLike(w *waiter) int {
	switch l := q.lines[w.holder]; {
	case l == nil:
		return 0
	case w.standing == begun:
		return len(l.begun)
	default:
		return len(l.partOf(w).byAge)
	}
}

// recall returns when a request that is refused should come back, or 0 for as soon as usual.
func (q *queue) recall(w *waiter) time.Duration {
	switch l := q.lines[w.holder]; {
	case l == nil || q.gate == nil:
		return 0
	case w.standing == begun:
		return l.recalled.next(l.timeFor(w.cost))
	default:
		part := l.partOf(w)
		return part.recalled.next(part.starts.timeFor(1))
	}
}

// expectedWait returns how long a holder's request would wait if it joined now, or 0 if that is not known.
func (q *queue) expectedWait(holder string, cost int64) time.Duration {
	l := q.lines[holder]
	switch {
	case q.queued == 0, q.gate != nil: // see gate.go for why a wait there is not cut short
		return 0
	case !q.measured() && q.assumedTurn > 0:
		return time.Duration(q.queued) * q.assumedTurn / time.Duration(q.limit)
	case l == nil: // it waits for one request of each other line, or for as much as its own costs
		return q.timeFor(min(q.queued, cost*int64(len(q.lines))))
	default:
		return max(time.Since(l.moved), l.timeFor(l.queued))
	}
}

func (q *queue) join(w *waiter) {
	l := q.lines[w.holder]
	if l == nil {
		l = &line{holder: w.holder}
		if q.lines == nil {
			q.lines = map[string]*line{}
		}
		q.lines[w.holder] = l
		q.schedule(l, w.cost)
		heap.Push(&q.due, l)
	}
	q.turns++
	w.line, w.turn = l, q.turns
	if w.standing == begun {
		heap.Push(&l.begun, w)
	} else {
		q.gate.join(w)
	}
	q.add(w.cost, w.joined)
	l.add(w.cost, w.joined)
}

func (q *queue) schedule(l *line, cost int64) {
	q.turns++
	l.due, l.turn = q.virtual+cost, q.turns
}

// promote lets the newcomers of a session wait as part of an attempt that has begun.
func (q *queue) promote(key uint64, began time.Time) {
	for _, w := range slices.Clone(q.gate.bySession[key]) {
		q.gate.leave(w)
		//sim:probe newcomer promoted
		w.standing, w.began = begun, began
		heap.Push(&w.line.begun, w)
	}
}

// leave takes a waiter out of its line. Its cost stays in the demand.
func (q *queue) leave(w *waiter) {
	l := w.line
	q.queued, l.queued = q.queued-w.cost, l.queued-w.cost
	if w.standing == begun {
		heap.Remove(&l.begun, w.index)
	} else {
		q.gate.leave(w)
	}
	if l.queued == 0 {
		heap.Remove(&q.due, l.index)
		delete(q.lines, l.holder)
	}
	w.line = nil
}

// dispatch grants requests in turn, for as long as the next one fits.
func (q *queue) dispatch() {
	for len(q.due) > 0 {
		l := q.due[0]
		w := q.next(l)
		if q.held()+w.cost > q.roomFor(w) {
			return
		}
		now := time.Now()
		q.virtual = l.due
		if w.standing != begun {
			l.lastStart = q.gate.finished
			l.start(w, now)
		}
		q.serve(w.cost, now)
		l.serve(w.cost, now)
		q.leave(w)
		if l.queued > 0 {
			q.schedule(l, q.next(l).cost)
			heap.Fix(&q.due, l.index)
		}
		w.wake()
	}
}

// byDue is a heap of lines, and byAge one of waiters.
type (
	byDue = ranking[*line]
	byAge = ranking[*waiter]
)

func (l *line) Before(m *line) bool { return l.due < m.due || l.due == m.due && l.turn < m.turn }
func (l *line) MoveTo(index int)    { l.index = index }

func (w *waiter) Before(v *waiter) bool {
	return w.began.Before(v.began) || w.began.Equal(v.began) && w.turn < v.turn
}
func (w *waiter) MoveTo(index int) { w.index = index }

// A ranking implements heap.Interface for items that know their indexes.
type ranking[T interface {
	Before(T) bool
	MoveTo(index int)
}] []T

func (h ranking[T]) Len() int           { return len(h) }
func (h ranking[T]) Less(i, j int) bool { return h[i].Before(h[j]) }

func (h ranking[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].MoveTo(i)
	h[j].MoveTo(j)
}

func (h *ranking[T]) Push(item any) {
	item.(T).MoveTo(len(*h))
	*h = append(*h, item.(T))
}

func (h *ranking[T]) Pop() any {
	last := len(*h) - 1
	item := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return item
}
