package httpapi

import (
	"sync"
	"sync/atomic"
	"time"
)

// A node that has stalled takes up the requests in its sockets in any order, so it may meet a retry
// before its first copy. Commits with keys therefore wait until all of those requests have been taken up.
// A request has been once its key is filed (see firstcopy.go), or it is known to hide one (see unseen.go).

// A backlog knows whether any request from a stall is yet to be taken up.
type backlog struct {
	mu      sync.Mutex
	untaken *sync.WaitGroup // counts the requests that have been handed to batches since the last flush
	earlier chan struct{}   // closed once all that were handed over before then have been taken up
	// cleared is set from a stall until its backlog has been taken up, and then closed.
	cleared   atomic.Pointer[chan struct{}]
	clearedAt atomic.Pointer[time.Time]
}

// isRecent reports whether there is a backlog, or pipelined requests from one may still be unread.
func (b *backlog) isRecent() bool {
	if b.cleared.Load() != nil {
		return true
	}
	at := b.clearedAt.Load()
	return at != nil && time.Since(*at) < maxUnseenWait
}

// add counts requests. Call Done on the result when each has been taken up.
func (b *backlog) add(requests int) *sync.WaitGroup {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.untaken == nil {
		b.untaken = new(sync.WaitGroup)
	}
	b.untaken.Add(requests)
	return b.untaken
}

// stalled is a socket.Pacing's Stalled.
func (b *backlog) stalled(flush func()) {
	cleared := make(chan struct{})
	b.cleared.Store(&cleared)
	go func() {
		flush()
		b.mu.Lock()
		untaken, earlier := b.untaken, b.earlier
		b.untaken, b.earlier = nil, cleared
		b.mu.Unlock()
		if untaken != nil {
			untaken.Wait()
		}
		if earlier != nil {
			<-earlier
		}
		b.clearedAt.Store(new(time.Now()))
		b.cleared.CompareAndSwap(&cleared, nil)
		close(cleared)
	}()
}

// leaveBacklog notes that the request has been taken up.
func (f *filing) leaveBacklog() {
	if f.untaken != nil {
		f.untaken.Done()
		f.untaken = nil
	}
}
