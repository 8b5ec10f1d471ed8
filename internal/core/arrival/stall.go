package arrival

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/base/assert"
)

// A node that has stalled reads its sockets in any order, so it may meet a retry before its first copy.
// Any request that it has not read yet could be that copy. Such entries have nothing to tell them
// apart, so the table only counts them, and a commit with a key waits until the count is zero.
//
// One goroutine can stall too, while the others go on. So a commit with a key also waits for any
// unread requests that may have come well before it.

// stalls is the part of a Table that has its unread entries.
type stalls struct {
	latest atomic.Pointer[Stall] // until it has ended
	// quietFrom is MaxWait after the last one ended, or 0 if there has been none.
	quietFrom atomic.Int64
	// earlyUntil is just past the latest date that NoteEarlyDate has had, or 0.
	earlyUntil atomic.Int64

	mu       sync.Mutex
	unread   *sync.WaitGroup // counts the requests that have come since the last call of Stall.Drain
	previous *Stall          // which made that call
	groups   []*group        // all that are not read yet, and perhaps others
}

// A group is requests that were entered together.
type group struct {
	since time.Duration // they came after it
	left  atomic.Int64
	read  chan struct{} // closed when none is left
}

// An Unread entry is a request whose first bytes have come. The zero value is one that has been read.
type Unread struct {
	count *sync.WaitGroup
	group *group
}

// AddUnread enters some requests that came after a time. Give each a copy of the result.
func (t *Table) AddUnread(requests int, since time.Time) Unread {
	g := &group{since: t.Since(since), read: make(chan struct{})}
	g.left.Store(int64(requests))
	s := &t.stalls
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unread == nil {
		s.unread = new(sync.WaitGroup)
	}
	s.unread.Add(requests)
	s.groups = append(slices.DeleteFunc(s.groups, func(g *group) bool { return g.left.Load() == 0 }), g)
	return Unread{s.unread, g}
}

// UnreadBefore looks for requests that may have come before some time and have not been read, other than the caller's own.
// It returns channels that are all closed once they have been, or nil.
func (t *Table) UnreadBefore(before time.Time, own Unread) (read []<-chan struct{}) {
	s := &t.stalls
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, g := range s.groups {
		if left := g.left.Load(); g.since < t.Since(before) && (left > 1 || left == 1 && g != own.group) {
			read = append(read, g.read)
		}
	}
	return read
}

// Read removes the entry. By then the request's keys, if it may have any, must have been added or hidden. It may be called again.
func (u *Unread) Read() {
	if u.count != nil {
		u.count.Done()
		if u.group.left.Add(-1) == 0 {
			close(u.group.read)
		}
		*u = Unread{}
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

// NoteEarlyDate is for a request that has been dated from the start of a stall, since nothing shows when in that it came.
// It takes no lock. Its caller holds a socket's, for which the table may be waiting under its own.
func (t *Table) NoteEarlyDate(date time.Time) {
	for until := &t.stalls.earlyUntil; ; {
		if old := until.Load(); until.CompareAndSwap(old, max(old, int64(t.Since(date))+1)) {
			return
		}
	}
}

// MayStartEarly reports whether a span may be that of such a request.
func (t *Table) MayStartEarly(span *Span) bool {
	until := time.Duration(t.stalls.earlyUntil.Load())
	return until != 0 && span.firstByte < until
}
