package edge

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/arrival"
	"readgate/internal/core/event"
)

// This file is the server's part in a roll call. A client may drop an answer or cancel a call, and at once commit at
// another node. So before this node says what it knows, it looks at all that has reached its host.

// testify waits until all that has come so far has been read. It returns the notices with some tags that are still being served.
func (s *Server) testify(ctx context.Context, tags []arrival.Tag) []arrival.Doubt {
	awaitEach(ctx, s.unwatched.sofar())
	for _, c := range s.pipelines.of(tags) {
		c.CheckReset()
	}
	s.http1.CatchUp()
	s.awaitUnread(ctx, time.Now().Add(1), arrival.Unread{})
	awaitEach(ctx, s.arrivals.ShortPosts(tags, MaxNoticeBytes))
	return s.inHand.under(tags)
}

// awaitEach waits for some steps that should take no time. It gives up on one that has stalled.
func awaitEach(ctx context.Context, steps []arrival.Step) {
	for _, step := range steps {
		select {
		case <-step.Done:
		case <-time.After(timing.MaxBlindSpell - time.Since(step.Began)):
		case <-ctx.Done():
		}
	}
}

// unwatched counts the answers that have been written, and whose connections are not yet back with the poller. A reset shows only there.
type unwatched struct {
	current atomic.Pointer[cohort]
	mu      sync.Mutex
	closed  []arrival.Step
}

// A cohort is the answers from between two roll calls. While it is current, it counts itself too.
type cohort struct {
	left atomic.Int64
	done chan struct{}
}

func newCohort() *cohort {
	c := &cohort{done: make(chan struct{})}
	c.left.Store(1)
	return c
}

func (u *unwatched) enter() *cohort {
	for {
		c := u.current.Load()
		if n := c.left.Load(); n > 0 && c.left.CompareAndSwap(n, n+1) {
			return c
		}
	}
}

// leave may be called on nil.
func (c *cohort) leave() {
	if c != nil && c.left.Add(-1) == 0 {
		close(c.done)
	}
}

// sofar returns steps that end once all the present answers have left.
func (u *unwatched) sofar() []arrival.Step {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.closed = slices.DeleteFunc(u.closed, func(s arrival.Step) bool {
		select {
		case <-s.Done:
			return true
		default:
			return time.Since(s.Began) > timing.MaxBlindSpell
		}
	})
	if u.current.Load().left.Load() > 1 {
		c := u.current.Swap(newCohort())
		u.closed = append(u.closed, arrival.Step{Began: time.Now(), Done: c.done})
		c.leave()
	}
	return slices.Clone(u.closed)
}

// pipelines has the connections that went on to a pipelined request, by the sessions whose answers await their fate there.
type pipelines struct {
	mu        sync.Mutex
	bySession map[readgate.ID][]*conn
}

// maxPipelinedSessions bounds those for which one connection is listed. It watches no more answers than that.
const maxPipelinedSessions = 257

// add and remove require the lock of the connection's watch.
func (p *pipelines) add(c *conn, session readgate.ID) {
	if i := slices.Index(c.pipelined, session); i >= 0 {
		c.pipelined = append(slices.Delete(c.pipelined, i, i+1), session)
		return
	}
	if len(c.pipelined) == maxPipelinedSessions {
		p.remove(c, 1)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bySession == nil {
		p.bySession = map[readgate.ID][]*conn{}
	}
	c.pipelined, p.bySession[session] = append(c.pipelined, session), append(p.bySession[session], c)
}

// remove takes a connection off the lists of its oldest sessions.
func (p *pipelines) remove(c *conn, sessions int) {
	if sessions == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, session := range c.pipelined[:sessions] {
		rest := slices.DeleteFunc(p.bySession[session], func(other *conn) bool { return other == c })
		if p.bySession[session] = rest; len(rest) == 0 {
			delete(p.bySession, session)
		}
	}
	c.pipelined = slices.Delete(c.pipelined, 0, sessions)
}

func (p *pipelines) of(tags []arrival.Tag) (found []*conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, tag := range tags {
		found = append(found, p.bySession[tag.ID]...)
	}
	return found
}

// noticesInHand has the cancellations of the posts that are being served, and of those that are kept for want of the naming.
type noticesInHand struct {
	mu    sync.Mutex
	byTag map[arrival.Tag][]*[]arrival.Doubt
}

// TakeInHand enters the calls that a post cancels. Call the result once they have been served or kept.
func (p Post) TakeInHand(cancelled []event.CallID) (done func()) {
	return p.x.server.inHand.add(arrival.Tag{ID: readgate.SessionID(p.x.Caller.Session)}, cancelled, rand.Uint64()|1)
}

// add enters some cancelled calls, until the result is called. serial is as in arrival.Doubt.
func (n *noticesInHand) add(tag arrival.Tag, cancelled []event.CallID, serial uint64) (done func()) {
	var notices []arrival.Doubt
	for _, call := range cancelled {
		notices = append(notices, arrival.Doubt{Tag: tag, Call: call, Serial: serial})
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.byTag == nil {
		n.byTag = map[arrival.Tag][]*[]arrival.Doubt{}
	}
	n.byTag[tag] = append(n.byTag[tag], &notices)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.byTag[tag] = slices.DeleteFunc(n.byTag[tag], func(other *[]arrival.Doubt) bool { return other == &notices }); len(n.byTag[tag]) == 0 {
			delete(n.byTag, tag)
		}
	}
}

func (n *noticesInHand) under(tags []arrival.Tag) (found []arrival.Doubt) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, tag := range tags {
		for _, notices := range n.byTag[tag] {
			found = append(found, *notices...)
		}
	}
	return found
}

// inHandTags returns the tags of the notices in hand, and of the sessions whose resets only a question about them would bring to light.
func (s *Server) inHandTags() []arrival.Tag {
	s.inHand.mu.Lock()
	tags := slices.Collect(maps.Keys(s.inHand.byTag))
	s.inHand.mu.Unlock()
	s.pipelines.mu.Lock()
	defer s.pipelines.mu.Unlock()
	for session := range s.pipelines.bySession {
		tags = append(tags, arrival.Tag{ID: session})
	}
	return tags
}
