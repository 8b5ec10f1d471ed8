package arrival

import (
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/base/assert"
)

// A node that has stalled reads its sockets in any order, so it may meet a retry before its first copy.
// Any request that it has not read yet could be that copy. Such entries have nothing to tell them
// apart, so the table only counts them, and a commit with a key waits until the count is zero.

// stalls is the part of a Table that has its unread entries.
type stalls struct {
	latest atomic.Pointer[Stall] // until it has ended
	// quietFrom is MaxWait after the last one ended, or 0 if there has been none.
	quietFrom atomic.Int64

	mu       sync.Mutex
	unread   *sync.WaitGroup // counts the requests that have come since the last call of Stall.Drain
	previous *Stall          // which made that call
}

// An Unread entry is a request whose first bytes have come. The zero value is one that has been read.
type Unread struct{ count *sync.WaitGroup }

// AddUnread enters some requests. Give each a copy of the result.
func (t *Table) AddUnread(requests int) Unread {
	s := &t.stalls
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unread == nil {
		s.unread = new(sync.WaitGroup)
	}
	s.unread.Add(requests)
	return Unread{s.unread}
}

// Read removes the entry. By then the request's keys, if it may have any, must have been added or hidden. It may be called again.
func (u *Unread) Read() {
	if u.count != nil {
		u.count.Done()
		u.count = nil
	}
}

// A Stall is a time in which the node did not look at its sockets.
type Stall struct {
	table   *Table
	drained bool
	ended   chan struct{}
}

// BeginStall holds commits with keys from now on. Once AddUnread has had all that came in the stall, call Drain and then End.
func (t *Table) BeginStall() *Stall {
	s := &Stall{table: t, ended: make(chan struct{})}
	t.stalls.latest.Store(s)
	return s
}

// Drain waits until every request that has been entered so far has been read.
func (s *Stall) Drain() {
	all := &s.table.stalls
	all.mu.Lock()
	unread, previous := all.unread, all.previous
	all.unread, all.previous = nil, s
	all.mu.Unlock()
	if unread != nil {
		unread.Wait()
	}
	if previous != nil {
		<-previous.ended
	}
	s.drained = true
}

// End lets the commits go on that have waited for the stall.
func (s *Stall) End(now time.Time) {
	assert.That(s.drained, "a stall lasts until its requests have been read")
	all := &s.table.stalls
	all.quietFrom.Store(int64(s.table.Since(now) + MaxWait))
	all.latest.CompareAndSwap(s, nil)
	close(s.ended)
}

// Stalled returns a channel that is closed once the requests from all stalls so far have been read, or nil if they have.
func (t *Table) Stalled() <-chan struct{} {
	if s := t.stalls.latest.Load(); s != nil {
		return s.ended
	}
	return nil
}

// JustStalled reports whether requests from a stall may still be unread, counting those that are pipelined behind others.
func (t *Table) JustStalled(now time.Time) bool {
	if t.Stalled() != nil {
		return true
	}
	quietFrom := time.Duration(t.stalls.quietFrom.Load())
	return quietFrom != 0 && t.Since(now) < quietFrom
}
