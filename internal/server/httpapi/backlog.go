package httpapi

import (
	"sync"
	"sync/atomic"

	"readgate/internal/server/api"
	"readgate/internal/server/mcpapi"
)

// A node that has stalled takes up the requests in its sockets in any order, so it may meet a retry
// before its first copy. Commits with keys therefore wait until all of those requests have been taken up.
// A request has been once its key is filed (see firstcopy.go), or it is about to wait before it has shown one.

// A backlog knows whether any request from a stall is yet to be taken up.
type backlog struct {
	mu      sync.Mutex
	untaken *sync.WaitGroup // counts the requests that have been handed to batches since the last flush
	// cleared is set from a stall until its backlog has been taken up, and then closed.
	cleared atomic.Pointer[chan struct{}]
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
	earlier := b.cleared.Swap(&cleared)
	go func() {
		if earlier != nil {
			<-*earlier
		}
		flush()
		b.mu.Lock()
		untaken := b.untaken
		b.untaken = nil
		b.mu.Unlock()
		if untaken != nil {
			untaken.Wait()
		}
		b.cleared.CompareAndSwap(&cleared, nil)
		close(cleared)
	}()
}

// leaveBacklog notes that the request has been taken up.
func (x *exchange) leaveBacklog() {
	if x.untaken != nil {
		x.untaken.Done()
		x.untaken = nil
	}
}

// awaitBacklog holds a request with keys until its first copy, if that lay in a socket, has been filed.
func (x *exchange) awaitBacklog(post []byte) *api.Problem {
	cleared := x.server.backlog.cleared.Load()
	if cleared == nil || !x.fileKeys(mcpapi.Keys(post)) {
		return nil
	}
	x.GoAlone()
	x.arrive()
	select {
	case <-*cleared:
		return nil
	case <-x.ctx.Done():
		return api.ProblemOf(x.ctx.Err())
	}
}
