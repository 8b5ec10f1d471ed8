package edge

import (
	"slices"
	"sync"
	"sync/atomic"

	"readgate/internal/server/api"
)

// pendingNotices has a channel for each cancellation that the node has yet to pass on; see kept.go.
type pendingNotices struct {
	count    atomic.Int64
	mu       sync.Mutex
	bySender map[uint64][]chan struct{}
}

// add notes a sender's notice. Call the result once the gateway has it, which closes its channel.
func (k *pendingNotices) add(sender uint64) (passedOn func()) {
	notice := make(chan struct{})
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.bySender == nil {
		k.bySender = map[uint64][]chan struct{}{}
	}
	k.bySender[sender] = append(k.bySender[sender], notice)
	k.count.Add(1)
	return func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.bySender[sender] = slices.DeleteFunc(k.bySender[sender], func(c chan struct{}) bool { return c == notice })
		if len(k.bySender[sender]) == 0 {
			delete(k.bySender, sender)
		}
		k.count.Add(-1)
		close(notice)
	}
}

// noticesAhead returns the kept notices that may be the request's sender's, though they were filed without the cluster's naming.
// They may as well be any other session's that has the same token, so the gateway cannot act on them until they are identified.
func (x *Exchange) noticesAhead() []chan struct{} {
	k := &x.server.pendingNotices
	if k.count.Load() == 0 {
		return nil
	}
	senders := x.server.senders(x.head())
	if senders[0] == senders[1] {
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Clone(k.bySender[senders[1]])
}

// awaitNotices holds a commit until the gateway has some kept notices, or it could pass on a read that one of them cancels.
// post is the body of a post, or nil.
func (x *Exchange) awaitNotices(notices []chan struct{}, post []byte) *api.Problem {
	if x.GoAlone(); post != nil && !x.Front.(Calls).Commits(post) {
		return nil
	}
	x.Arrive()
	for _, notice := range notices {
		select {
		case <-notice:
		case <-x.Ctx.Done():
			return api.ProblemOf(x.Ctx.Err())
		}
	}
	return nil
}
