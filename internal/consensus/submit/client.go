// Package submit is a node's way to have operations ordered. Its Client sends them to
// whoever leads, straight or through a relay, one message in a tick, and sends them again until it has their results.
// An operation may therefore be placed twice; its Answer says when that is possible.
package submit

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/consensus/protocol"
	"readgate/internal/consensus/sentset"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
)

// Errors of Submit.
const (
	// ErrFull means that too many operations are waiting for a leader.
	ErrFull rpc.Error = "too many operations are waiting for the sequencer"
	// ErrUnwanted means that the operation was withheld on its caller's word.
	ErrUnwanted rpc.Error = "the operation is no longer wanted"
)

const (
	// maxQueuedOps bounds the queue. Retract may exceed it, since each of its operations follows a read that was let in.
	maxQueuedOps       = 1 << 18
	maxSubmissionBytes = 1 << 20
	// minPause is the shortest pause that is worth a timer.
	minPause = 200 * time.Microsecond
	// maxQueryPace bounds the part of a tick for which queries wait to share a packet.
	maxQueryPace = 3 * time.Millisecond
)

// An Answer is the sequencer's committed result for one operation.
type Answer struct {
	sequencer.Result
	// Barrier covers every answer given before the operation reached the leader.
	Barrier readgate.Position
	// Resent is set if an earlier result may have been lost, and so the operation placed twice.
	Resent bool
	// Placed is the time from which the operation is taken to have its place in the order, at the earliest.
	// It is zero if the operation was resent.
	Placed time.Time
}

// A Client submits one node's operations to the leader, in batches and in order.
// It submits them again, to whoever leads, until it has their results.
type Client struct {
	*sentset.Announcer
	self      cluster.NodeID
	rpc       *rpc.Endpoint
	directory *cluster.Directory
	id        uint64
	wake      chan struct{}
	asked     atomic.Int64 // the least tick that the leader has asked for
	waiters   sync.Pool
	horizon   atomic.Uint64
	answered  atomic.Uint64 // see Answered
	dating    dating
	tick      atomic.Int64 // see SetTick
	coming    atomic.Int64 // batches of this tick that have yet to be queued, if it is positive
	running   context.Context
	stop      context.CancelFunc
	stopped   chan struct{}

	reporter       atomic.Pointer[Reporter]
	watcher        Watcher
	sessionHorizon atomic.Uint64

	mu     sync.Mutex
	queue  []*Ops
	sent   []sent // oldest first
	number uint64
	closed bool
	relays

	// These say when the queue is next sent; see schedule.
	lastTick    time.Time // when a batch of a tick was last queued
	lastSent    time.Time
	refusedTerm uint64    // whose leader could not be reached at lastSent, or 0
	deadline    time.Time // when the timer fires, or zero
	timer       *time.Timer

	sending    sync.Mutex // keeps submissions in order
	submission protocol.Submission
	via        way // that it is to go
}

// A sent is a submission that awaits its verdicts.
type sent struct {
	protocol.Stream
	at     time.Time
	shares []share
}

// A share is the operations that one waiter has in a submission.
type share struct {
	waiter *Ops // nil once it has expired
	count  int
}

func (s share) awaited() bool { return s.waiter != nil }

// NewClient registers the client's handlers and starts it.
func NewClient(self cluster.NodeID, endpoint *rpc.Endpoint, directory *cluster.Directory) *Client {
	ctx, stop := context.WithCancel(context.Background())
	c := &Client{
		Announcer: sentset.NewAnnouncer(self, endpoint, directory), self: self, rpc: endpoint, directory: directory, id: rand.Uint64(),
		wake: make(chan struct{}, 1), running: ctx, stop: stop, stopped: make(chan struct{}), dating: dating{epoch: time.Now()},
	}
	c.waiters.New = func() any { return new(Ops) }
	c.Relay, c.Ticking = c.relaySentSets, func() bool { return c.Tick() > 0 }
	endpoint.OnFrame(rpc.Verdicts, c.onVerdicts)
	rpc.OnNotice(endpoint, rpc.Relayed, c.onRelayed)
	endpoint.OnLost(func(peer string) {
		if leader, _ := directory.Leader(); leader.Address == peer {
			c.requeueAll()
		}
		c.steer(func(r *route) { r.lose(peer) })
	})
	go c.run(ctx)
	return c
}

// Stop ends the client's work.
func (c *Client) Stop() {
	c.stop()
	<-c.stopped
}

// Running returns a context that ends with the client's work.
func (c *Client) Running() context.Context { return c.running }

// Submit returns the operation's result. After an error it may have been placed.
// It notices the end of ctx within timing.SubmitReview.
//
// If unwanted is set, it is asked each time that the operation is about to be
// sent, on another goroutine.
func (c *Client) Submit(ctx context.Context, op *sequencer.Op, unwanted func() bool) (Answer, error) {
	w := c.waiters.Get().(*Ops)
	defer c.waiters.Put(w)
	defer w.Reset()
	w.Add(op).unwanted = unwanted
	err := c.await(ctx, w, false)
	return w.Answer(0), err
}

// SubmitAll is Submit for a batch. One that has already waited for the node's tick is urgent, and is sent at once.
func (c *Client) SubmitAll(ctx context.Context, ops *Ops, urgent bool) error {
	return c.await(ctx, ops, urgent)
}

func (c *Client) await(ctx context.Context, w *Ops, urgent bool) error {
	if w.ctx = ctx; w.done == nil {
		w.done = make(chan struct{}, 1)
	}
	if !c.enqueue(w, urgent) {
		w.finish(ErrFull)
	}
	<-w.done
	return w.Err()
}

// Retract posts an operation which says that a fetch has failed, and accounts
// for the fetch only when that is in the log. Then it calls then, which may be nil and must not block.
// With 0 for the fetch it accounts for none, and may drop the operation as Post does.
func (c *Client) Retract(op *sequencer.Op, fetch event.RequestID, then func()) {
	if w := (&Ops{failed: fetch, then: then}).Add(op); !c.enqueue(w, false) {
		w.finish(ErrFull)
	}
}

// Barrier returns a position that covers every answer given before the call.
func (c *Client) Barrier(ctx context.Context) (readgate.Position, error) {
	answer, err := c.Submit(ctx, &sequencer.Op{}, nil)
	return answer.Position, err
}

// SetTick tells the client how often its node would gather a batch. Other operations then
// wait to go with the next one, and queries to share a packet. It returns the tick to
// keep, which is longer if the leader has asked for that.
func (c *Client) SetTick(tick time.Duration) time.Duration {
	tick = max(tick, time.Duration(c.asked.Load()))
	c.tick.Store(int64(tick))
	c.rpc.Pace(min(tick, maxQueryPace))
	return tick
}

// Tick returns what SetTick last did.
func (c *Client) Tick() time.Duration { return time.Duration(c.tick.Load()) }

// Expect says that this tick's requests will come as several urgent batches. They then share a message.
//
// It takes no lock. The poller calls it while holding its own, which is also taken under c.mu,
// when a commit that is about to be sent looks whether its client has hung up.
func (c *Client) Expect(batches int) { c.coming.Store(int64(batches)) }

// Horizon returns the sequencer's horizon as last heard. A check from before it
// is likely to be sent back.
func (c *Client) Horizon() readgate.Position { return readgate.Position(c.horizon.Load()) }

func (c *Client) enqueue(w *Ops, urgent bool) bool {
	c.mu.Lock()
	if len(c.queue) >= maxQueuedOps && w.failed == 0 || c.closed {
		c.mu.Unlock()
		return false
	}
	c.queue = append(c.queue, w)
	now := c.schedule(urgent)
	c.mu.Unlock()
	if now {
		c.send()
	}
	return true
}

// schedule sees to it that what has just been queued is sent, or reports that the caller
// should send it. The aim is one message in a tick: the tick's last batch sends it, and
// whatever else is queued waits for that. It requires c.mu.
func (c *Client) schedule(urgent bool) (now bool) {
	if urgent {
		c.lastTick = time.Now()
		last := c.coming.Add(-1) <= 0
		if !last {
			c.sendWithin(timing.BatchesWait)
		}
		return last
	}
	if len(c.queue) == 1 {
		tick := c.Tick()
		nextTickBy := min(timing.TickSlack+tick, 8*tick)
		c.sendWithin(max(time.Until(c.lastSent.Add(tick)), time.Until(c.lastTick.Add(nextTickBy))))
	}
	return false
}

// sendWithin requires c.mu.
func (c *Client) sendWithin(wait time.Duration) {
	deadline := time.Now().Add(wait)
	switch {
	case wait < minPause:
		signal(c.wake)
	case c.timer == nil:
		c.deadline, c.timer = deadline, time.AfterFunc(wait, c.send)
	case c.deadline.IsZero() || deadline.Before(c.deadline):
		c.deadline = deadline
		c.timer.Reset(wait)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (c *Client) run(ctx context.Context) {
	defer close(c.stopped)
	review := time.NewTicker(timing.SubmitReview)
	defer review.Stop()
	for changed := c.directory.Changed(); ; {
		select {
		case <-ctx.Done():
			c.shut()
			return
		case <-changed:
			changed = c.directory.Changed()
			c.steer(c.learnRelays)
		case <-c.wake:
		case <-review.C:
			c.expire(context.Context.Err)
			c.reviewRoute()
			if c.Retell(); c.scheduled() {
				continue
			}
		}
		c.send()
	}
}

// scheduled reports whether the timer is going to send the queue.
func (c *Client) scheduled() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.deadline.IsZero()
}

// send submits what is queued, if there is a leader.
func (c *Client) send() {
	c.sending.Lock()
	defer c.sending.Unlock()
	leader, alive := c.directory.Leader()
	c.Greet(leader)
	if !c.fill(&c.submission, leader, alive) {
		return
	}
	if r := c.reporter.Load(); r != nil {
		s := &c.submission
		s.Report = (*r).AppendReport(s.Report[:0], s.Term, s.Ticking)
	}
	if c.Accompany(); c.sendToRelay(c.via, &c.submission) || c.rpc.NotifyWith(transport.Now, leader.Address, rpc.Submission, &c.submission) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.refusedTerm = leader.Term
	c.requeue(len(c.sent))
}

// expire finishes the waiters whose contexts have ended, as the function tells.
func (c *Client) expire(ended func(context.Context) error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	expired := func(w *Ops) bool {
		if w == nil || w.ctx == nil {
			return false
		}
		err := ended(w.ctx)
		if err != nil {
			w.finish(err)
		}
		return err != nil
	}
	c.queue = slices.DeleteFunc(c.queue, expired)
	for _, s := range c.sent {
		for i := range s.shares {
			if expired(s.shares[i].waiter) {
				s.shares[i].waiter = nil
			}
		}
	}
	c.sent = slices.DeleteFunc(c.sent, func(s sent) bool { return !slices.ContainsFunc(s.shares, share.awaited) })
}

func (c *Client) shut() {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	c.expire(func(context.Context) error { return context.Canceled })
}

// unawaited has ended, so an operation with it is sent once and then forgotten.
var unawaited = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// fill moves queued operations into s, and reports whether there were any.
func (c *Client) fill(s *protocol.Submission, leader cluster.Leader, alive bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.deadline.IsZero() {
		c.deadline = time.Time{}
		c.timer.Stop()
	}
	if len(c.sent) > 0 && c.sent[0].Term != leader.Term {
		c.requeue(len(c.sent))
	}
	// Overdue verdicts may be only late. The leader answers in order, so those of any later submission will tell.
	if len(c.sent) > 0 && len(c.queue) == 0 && time.Since(c.lastSent) > timing.ResendAfter {
		c.queue = append(c.queue, (&Ops{ctx: unawaited}).Add(&sequencer.Op{}))
	}
	if !alive || c.closed || len(c.queue) == 0 {
		return false
	}
	if rest := timing.RaftTick - time.Since(c.lastSent); c.refusedTerm == leader.Term && rest >= minPause {
		c.sendWithin(rest)
		return false
	}
	s.Ops.Reset()
	taken := 0
	shares := make([]share, 0, len(c.queue))
	for ; taken < len(c.queue) && s.Ops.Bytes() < maxSubmissionBytes; taken++ {
		if w := c.queue[taken]; w.unwanted != nil && w.unwanted() {
			w.finish(ErrUnwanted)
		} else {
			s.Ops.Append(&w.split)
			shares = append(shares, share{w, w.split.Count})
		}
	}
	if c.queue = slices.Delete(c.queue, 0, taken); len(c.queue) > 0 {
		signal(c.wake)
	}
	if len(shares) == 0 {
		return false
	}
	c.number++
	c.lastSent, c.refusedTerm = time.Now(), 0
	c.coming.Store(0)
	c.via = c.route.taken.way
	s.Stream = protocol.Stream{Term: leader.Term, Client: c.id, Number: c.number}
	s.Dated = c.dating.end()
	s.Ticking = c.tick.Load() > 0 && c.lastSent.Sub(c.lastTick) < timing.TickSlack
	c.sent = append(c.sent, sent{s.Stream, c.lastSent, shares})
	return true
}

func (c *Client) requeueAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.requeue(len(c.sent))
}

// requeue gives up on the oldest n submissions, and puts their operations first in the queue.
func (c *Client) requeue(n int) {
	if n == 0 {
		return
	}
	var again []*Ops
	for _, s := range c.sent[:n] {
		for _, part := range s.shares {
			if part.awaited() {
				again, part.waiter.resent = append(again, part.waiter), true
			}
		}
	}
	c.queue, c.sent = append(again, c.queue...), slices.Delete(c.sent, 0, n)
	signal(c.wake)
}
