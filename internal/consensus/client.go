package consensus

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/rpc"
)

// Errors of Submit.
const (
	// ErrFull means that too many operations are waiting for a leader.
	ErrFull rpc.Error = "too many operations are waiting for the sequencer"
	// ErrUnwanted means that the operation was withheld on its caller's word.
	ErrUnwanted rpc.Error = "the operation is no longer wanted"
)

const (
	// maxQueuedOps does not keep out retractions: each follows a read that it let in.
	maxQueuedOps       = 1 << 18
	maxSubmissionBytes = 1 << 20
	// resendAfter is how long a leader may take before a submission counts as lost.
	resendAfter = 500 * time.Millisecond
	reviewEvery = 20 * time.Millisecond
)

// An Answer is the sequencer's committed result for one operation.
type Answer struct {
	sequencer.Result
	// Barrier covers every answer given before the operation reached the leader.
	Barrier readgate.Position
	// Resent is set if an earlier result may have been lost, and so the operation placed twice.
	Resent bool
}

// A Client submits one node's operations to the leader, in batches and in order.
// It submits them again, to whoever leads, until it has their results.
type Client struct {
	*ledger
	id      uint64
	wake    chan struct{}
	hurry   chan struct{} // cuts a pause short
	waiters sync.Pool
	horizon atomic.Uint64
	tick    atomic.Int64 // see SetTick
	stop    context.CancelFunc
	stopped chan struct{}
	hurried bool // the last pause was cut short; run owns it

	watcher        Watcher
	sessionHorizon atomic.Uint64

	mu     sync.Mutex
	queue  []*Ops
	sent   []sent // oldest first
	number uint64
	closed bool
}

type sent struct {
	stream
	at      time.Time
	waiters []*Ops // nil where one has expired
	counts  []int  // of each one's operations
}

// NewClient registers the client's handlers and starts it.
func NewClient(self cluster.NodeID, endpoint *rpc.Endpoint, directory *cluster.Directory, notebook *Notebook) *Client {
	ctx, stop := context.WithCancel(context.Background())
	c := &Client{
		ledger: newLedger(self, endpoint, directory, notebook), id: rand.Uint64(),
		wake: make(chan struct{}, 1), hurry: make(chan struct{}, 1), stop: stop, stopped: make(chan struct{}),
	}
	c.waiters.New = func() any { return new(Ops) }
	rpc.OnNotice(endpoint, rpc.Verdicts, c.onVerdicts)
	endpoint.OnLost(func(peer string) {
		if leader, _ := directory.Leader(); leader.Address == peer {
			c.requeueAll()
		}
	})
	go c.run(ctx)
	return c
}

// Stop ends the client's work.
func (c *Client) Stop() {
	c.stop()
	<-c.stopped
}

// Submit returns the operation's result. After an error it may have been placed.
// It notices the end of ctx within reviewEvery.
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
	wait.Before(ctx)
	if w.ctx = ctx; w.done == nil {
		w.done = make(chan struct{}, 1)
	}
	if !c.enqueue(w) {
		w.finish(ErrFull)
	} else if urgent {
		signal(c.hurry)
	}
	<-w.done
	return w.err
}

// Post submits an operation whose result nobody waits for. It is placed after
// any that this client was given earlier, unless the node stops or is overrun.
func (c *Client) Post(op *sequencer.Op) { c.enqueue(new(Ops).Add(op)) }

// Retract posts an operation which says that a fetch has failed, and accounts
// for the fetch only when that is in the log.
func (c *Client) Retract(op *sequencer.Op, fetch event.Ticket) {
	c.enqueue((&Ops{failed: fetch}).Add(op))
}

// Barrier returns a position that covers every answer given before the call.
func (c *Client) Barrier(ctx context.Context) (readgate.Position, error) {
	answer, err := c.Submit(ctx, &sequencer.Op{}, nil)
	return answer.Position, err
}

// SetTick tells the client how often its node gathers a batch. Other operations then
// wait to go with the next one, and queries to share a packet.
func (c *Client) SetTick(tick time.Duration) {
	c.tick.Store(int64(tick))
	c.rpc.Pace(tick)
}

// Horizon returns the sequencer's horizon as last heard. A check from before it
// is likely to be sent back.
func (c *Client) Horizon() readgate.Position { return readgate.Position(c.horizon.Load()) }

func (c *Client) enqueue(w *Ops) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.queue) >= maxQueuedOps && w.failed == 0 || c.closed {
		return false
	}
	if c.queue = append(c.queue, w); len(c.queue) == 1 {
		signal(c.wake)
	}
	return true
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (c *Client) run(ctx context.Context) {
	defer close(c.stopped)
	review := time.NewTicker(reviewEvery)
	defer review.Stop()
	rested := time.NewTimer(0)
	defer rested.Stop()
	var s submission
	for changed := c.directory.Changed(); ; {
		select {
		case <-ctx.Done():
			c.shut()
			return
		case <-changed:
			changed = c.directory.Changed()
		case <-c.wake:
		case <-review.C:
			c.expire(context.Context.Err)
		}
		leader, alive := c.directory.Leader()
		c.retell(leader)
		pace, ok := c.fill(&s, leader, alive)
		if !ok {
			continue
		}
		if !c.rpc.Notify(leader.Address, rpc.Submission, &s) {
			c.requeueAll()
			pace = tickEvery
		}
		if pace > minPause {
			c.rest(rested, pace)
		}
	}
}

// rest leaves a pause after a submission. While batches come at that pace they set
// the beat, and other operations go with the next.
func (c *Client) rest(timer *time.Timer, pause time.Duration) {
	if c.hurried {
		pause *= 2
	}
	timer.Reset(pause)
	select {
	case <-c.hurry:
		c.hurried = true
	case <-timer.C:
		c.hurried = false
	}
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
		for i, w := range s.waiters {
			if expired(w) {
				s.waiters[i] = nil
			}
		}
	}
}

func (c *Client) shut() {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	c.expire(func(context.Context) error { return context.Canceled })
}

// minPause is the shortest pause that is worth a timer.
const minPause = 200 * time.Microsecond

// fill moves queued operations into s. It reports whether there were any, and
// how long to leave before the next submission.
func (c *Client) fill(s *submission, leader cluster.Leader, alive bool) (pace time.Duration, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.sent) > 0 && (c.sent[0].term != leader.Term || time.Since(c.sent[0].at) > resendAfter) {
		c.requeue(len(c.sent))
	}
	if !alive {
		return 0, false
	}
	select {
	case <-c.hurry: // whoever asked is in the queue
	default:
	}
	ops, taken := s.ops[:0], 0
	waiters, counts := make([]*Ops, 0, len(c.queue)), make([]int, 0, len(c.queue))
	for ; taken < len(c.queue) && len(ops) < maxSubmissionBytes; taken++ {
		if w := c.queue[taken]; w.unwanted != nil && w.unwanted() {
			w.finish(ErrUnwanted)
		} else {
			ops = append(ops, w.encoded.Buffer()...)
			waiters, counts = append(waiters, w), append(counts, w.count)
		}
	}
	if c.queue = slices.Delete(c.queue, 0, taken); len(c.queue) > 0 {
		signal(c.wake)
	}
	if len(waiters) == 0 {
		return 0, false
	}
	c.number++
	s.stream, s.ops = stream{leader.Term, c.id, c.number}, ops
	c.sent = append(c.sent, sent{s.stream, time.Now(), waiters, counts})
	return time.Duration(c.tick.Load()), true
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
		again = append(again, slices.DeleteFunc(s.waiters, func(w *Ops) bool { return w == nil })...)
	}
	for _, w := range again {
		w.resent = true
	}
	c.queue, c.sent = append(again, c.queue...), slices.Delete(c.sent, 0, n)
	signal(c.wake)
}

func (c *Client) onVerdicts(_ string, v *verdicts) {
	c.directory.Learn(v.stamp, nil)
	c.horizon.Store(uint64(v.horizon))
	c.sessionHorizon.Store(uint64(v.sessionHorizon))
	c.mu.Lock()
	i := slices.IndexFunc(c.sent, func(s sent) bool { return s.stream == v.stream })
	if i < 0 || len(v.results) != c.sent[i].ops() {
		c.mu.Unlock()
		return
	}
	c.requeue(i) // the leader answers in order, so these were lost
	answered := c.sent[0]
	c.sent = slices.Delete(c.sent, 0, 1)
	c.mu.Unlock()
	for j, w := range answered.waiters {
		results := v.results[:answered.counts[j]]
		if v.results = v.results[len(results):]; w == nil {
			continue
		}
		if w.results, w.barrier = results, v.barrier; w.failed != 0 {
			c.Account(w.failed)
		}
		c.tellWatcher(w, v)
		w.finish(nil)
	}
}

func (s *sent) ops() (n int) {
	for _, count := range s.counts {
		n += count
	}
	return n
}
