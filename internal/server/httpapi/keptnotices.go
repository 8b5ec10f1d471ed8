package httpapi

import (
	"slices"
	"sync"
	"sync/atomic"
)

// keptNotices has a channel for each cancellation that the node has yet to pass on; see refusedposts.go.
type keptNotices struct {
	count    atomic.Int64
	mu       sync.Mutex
	bySender map[uint64][]chan struct{}
}

// add notes a sender's notice. Call the result once the gateway has it, which closes its channel.
func (k *keptNotices) add(sender uint64) (passedOn func()) {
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
