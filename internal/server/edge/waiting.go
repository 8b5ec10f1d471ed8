package edge

import (
	"container/list"
	"sync/atomic"
	"time"

	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/watchers"
	"readgate/internal/server/api"
)

// This file is a request that waits for a stale read, between two looks at its session. The request then has no
// goroutine, parser or pass. Whatever ends its sleep hands it to the server's sleepers, and it looks again.

const (
	// A request looks at most this often, and a little less often for each of its session's reads.
	lookInterval, lookIntervalPerRead = 200 * time.Millisecond, 200 * time.Microsecond
	// sleeperBytes is the memory of a sleeping request, besides its watcher's links.
	sleeperBytes = 4 << 10
)

// A waiter is the state of one such request.
type waiter struct {
	// The wait ends at until, and the answer is due by answerBy.
	until, answerBy time.Time
	sleep           *sleep // the latest
	show            func(*Exchange, api.Memory) *api.Problem
}

// AwaitStale has show answer with the session's reads, once one of them is stale or the wait is over.
func (x *Exchange) AwaitStale(wait time.Duration, show func(*Exchange, api.Memory) *api.Problem) *api.Problem {
	began, timeout := x.budget.began, x.server.clock.Timeout
	w := &waiter{until: began.Add(wait), answerBy: began.Add(max(timeout, wait+timeout/4)), show: show}
	memory, p := x.look()
	if p != nil {
		return p
	}
	return w.after(x, memory)
}

// look returns the session's reads, if the request's token has lasted until they were found.
func (x *Exchange) look() (api.Memory, *api.Problem) {
	memory, p := x.Caller.Memory(x.Ctx)
	if p != nil {
		return api.Memory{}, p
	}
	if err := x.Caller.Grant.Check(x.Ctx); err != nil {
		return api.Memory{}, api.ProblemOf(err)
	}
	return memory, nil
}

// A sleep lasts from one look to the next.
type sleep struct {
	*waiter
	x       *Exchange    // to be used only by whoever ends the sleep
	called  atomic.Bool  // wake has been called
	pending atomic.Int32 // how many calls of release are still to come
	evicted atomic.Bool
	// unchanged is the last look's answer, if that is recent and nothing has been heard since that could change it.
	unchanged atomic.Pointer[api.Memory]

	holds     func() bool // reports whether the request's token is in force
	stall     admission.Stall
	timer     *time.Timer
	stopWatch func()
	stopConn  func()
	place     *list.Element // in the server's sleepers
}

// after follows a look. It answers the request if that has no more to wait for, and otherwise has it sleep.
func (w *waiter) after(x *Exchange, memory api.Memory) *api.Problem {
	if memory.Stale || memory.Pruned || !time.Now().Before(w.until) || x.Caller.HungUp() || x.server.streams.Err() != nil {
		return w.show(x, memory)
	}
	s := &sleep{waiter: w, x: x, holds: x.Caller.Grant.Holds}
	s.pending.Store(2)
	bytes := sleeperBytes + memory.Watched()*watchers.BytesPerID
	// A launcher that takes the default asks every three seconds, and would have its session looked at twice each time.
	if time.Until(w.until) < x.server.clock.Timeout && memory.Watched() <= admission.FreeReads {
		s.unchanged.Store(new(memory))
		bytes += memory.Bytes()
	}
	if !x.server.admission.BeginIdle(&s.stall, &x.pass, bytes, s) {
		return overloaded
	}
	s.timer = time.AfterFunc(time.Until(w.until), s.wake)
	next := time.Now().Add(lookInterval + time.Duration(memory.Watched())*lookIntervalPerRead)
	s.stopWatch = x.Caller.AfterChange(memory, func() {
		if s.unchanged.Store(nil); next.Before(w.until) {
			s.timer.Reset(time.Until(next))
		}
	})
	s.stopConn = x.AfterHangUp(s.wake)
	x.server.sleepers.add(s)
	w.sleep = s
	x.next.await(sleeping, w.awake)
	x.next.asleep = s.release
	return nil
}

// wake ends the sleep. It may be called at any time, on any goroutine, and does not wait.
func (s *sleep) wake() {
	if !s.called.Swap(true) {
		s.release()
	}
}

// release rouses the request at its second call. One call comes from the first wake, and the other
// once the request has left its batch, in either order.
func (s *sleep) release() {
	if s.pending.Add(-1) == 0 {
		s.x.server.sleepers.rouse(s)
	}
}

// Close ends a sleep whose room is needed, where a stalled client's connection would be closed.
func (s *sleep) Close() error {
	s.evicted.Store(true)
	s.wake()
	return nil
}

// awake is the step that follows a sleep.
func (w *waiter) awake(x *Exchange) *api.Problem {
	memory, p := w.sleep.end(x)
	if p != nil || memory.Watched() <= admission.FreeReads {
		x.pass.Leave() // or answers that have yet to be taken would use up the room of those that look next
	}
	if x.server.sleepers.looked(); p != nil {
		return p
	}
	return w.after(x, memory)
}

// end gives up all that the sleep holds, and looks at the session.
func (s *sleep) end(x *Exchange) (api.Memory, *api.Problem) {
	s.stopWatch()
	s.stopConn()
	s.timer.Stop()
	s.stall.End()
	// However long the wait may be, a look has no more time than any request.
	x.budget.extend(time.Now().Add(min(x.server.clock.Timeout, time.Until(s.answerBy))))
	if s.evicted.Load() || !x.server.admission.Enter(&x.pass, x.Caller.Grant.Holder, x.Caller.Session) {
		return api.Memory{}, overloaded
	}
	if memory := s.unchanged.Load(); memory != nil && !time.Now().Before(s.until) && s.holds() {
		return *memory, nil
	}
	x.GoAlone()
	return x.look()
}
