package content

import (
	"readgate"
	"readgate/internal/replica"
)

// A gateway asks whether a session is new when it first sees it. With a name for each task, a call for
// that would be two more packets for each attempt. So the question goes with the next call for content.

// AskIfEmpty gathers the question for a session's replica.AtHand.EmptyPast, unless this node has a replica. Prefetch must follow.
// If there is such a past it calls then, on another goroutine. That must not block.
func (c *Cache) AskIfEmpty(session readgate.ID, then func(*replica.Past)) {
	source, ok := c.partitions.Source(session)
	if !ok || c.partitions.Directory.Version() < 10 {
		return
	}
	f := &c.prefetcher
	f.mu.Lock()
	defer f.mu.Unlock()
	p := f.callTo(source)
	p.lack.Sessions, p.takers = append(p.lack.Sessions, session), append(p.takers, then)
	c.inquiries.Store(session, p)
}

func (p *call) givePasts(c *Cache, pasts []*replica.Past) {
	for i, past := range pasts {
		if past != nil && past.Empty() {
			p.takers[i](past)
		}
		c.inquiries.CompareAndDelete(p.lack.Sessions[i], p)
	}
}

// An Inquiry is such a question. The zero value is none.
type Inquiry struct{ call *call }

// InquiryAbout returns the open one about a session, if there is any. A token is then sent to answered when it ends.
func (c *Cache) InquiryAbout(session readgate.ID, answered chan<- struct{}) Inquiry {
	open, ok := c.inquiries.Load(session)
	if !ok {
		return Inquiry{}
	}
	open.(*call).then(func() { signal(answered) })
	return Inquiry{open.(*call)}
}

// Pending reports whether it has yet to end.
func (i Inquiry) Pending() bool { return i.call != nil && !isClosed(i.call.done) }

// Await waits for one that is Pending.
func (i Inquiry) Await() { <-i.call.done }
