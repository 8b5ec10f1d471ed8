package turns

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
)

const (
	// answerMargin is kept back from a deadline for a rejection, which has only to be written.
	answerMargin = 50 * time.Millisecond
	// overdue is how long after its timeout a request waits for the keeper.
	overdue = 2 * reviewEvery
	// defaultWait stands in for a missing deadline.
	defaultWait = 4 * time.Second

	unlimited = time.Duration(math.MaxInt64)

	hotListLife = 3 * announceEvery
	// The keeper hears of a session that loses only on shards that it reads once that has lost
	// readerStreak times in a row. Most such losses are bad luck, and there are many.
	readerStreak = 3
)

// A Client is one gateway's end. It is safe for concurrent use. None of its waits
// can fail: if the keeper does not answer, the request goes ahead.
type Client struct {
	rpc       *rpc.Endpoint
	directory *cluster.Directory
	hot       atomic.Pointer[hotList] // nil if no shard is hot
	streaks   streaks
	losers    losers
	release   func()
	released  chan struct{}
}

// An Attempt is what a gateway can tell of a commit. It is asked only if the commit loses, or writes a hot shard.
type Attempt interface {
	// RestsOn reports whether the commit needs all of a shard that it writes to stand still. Any
	// other write is light: a take, an append or add with no read, or an edit of a part.
	RestsOn(shard string) bool
	// Blocks reports whether other commits may be waiting for this one.
	Blocks() bool
	// Thought returns about how long after its session's last read the commit arrived.
	Thought() time.Duration
	// GoAlone is called before its rejection is held. It frees the calling goroutine to block.
	GoAlone()
}

type hotList struct {
	shards map[string]bool
	feeds  bool // some of those stand for folders' feeds
	heard  time.Time
}

// NewClient registers a client's handlers.
func NewClient(endpoint *rpc.Endpoint, directory *cluster.Directory) *Client {
	c := &Client{rpc: endpoint, directory: directory, released: make(chan struct{})}
	c.release = sync.OnceFunc(func() { close(c.released) })
	rpc.OnNotice(endpoint, rpc.HotShards, func(_ string, hot *names) {
		var list *hotList
		if len(*hot) > 0 {
			list = &hotList{shards: make(map[string]bool, len(*hot)), heard: time.Now()}
			for _, name := range *hot {
				list.shards[name], list.feeds = true, list.feeds || isFeed(name)
			}
		}
		c.hot.Store(list)
	})
	rpc.OnNotice(endpoint, rpc.Losers, func(_ string, sessions *tags) { c.losers.add(time.Now(), *sessions) })
	return c
}

// Release lets every request go, now and from now on, so that the node can stop.
func (c *Client) Release() { c.release() }

// isHot reports whether the keeper wants to hear of a shard.
func (c *Client) isHot(shard string) bool {
	list := c.hot.Load()
	return list != nil && list.shards[shard] && time.Since(list.heard) < hotListLife
}

func (c *Client) hotAmong(writes []readgate.Write) (hot []string) {
	for i := range writes {
		if c.isHot(writes[i].Shard) {
			hot = append(hot, writes[i].Shard)
		}
	}
	return hot
}

// MayHold reports whether AwaitRead would do anything about a session's read of a shard.
// It would not unless the session has lost: here, or as the keeper has said.
func (c *Client) MayHold(session, shard string) bool {
	if !c.isHot(shard) {
		return false
	}
	id := readgate.SessionID(session)
	return c.streaks.reported(id) || c.losers.has(id)
}

// MayHoldCommit reports whether AwaitCommit would do anything about some writes.
func (c *Client) MayHoldCommit(writes []readgate.Write) bool {
	return c.hotAmong(writes) != nil || c.feedsAbove(writes) != nil
}

// AwaitRead returns when a session should read a shard. call is the ID by which its client can cancel that, or 0.
func (c *Client) AwaitRead(ctx context.Context, session, shard string, call uint64) Answer {
	if !c.MayHold(session, shard) {
		return Answer{}
	}
	r := Request{Step: Reading, Session: session, Reads: []string{shard}, Timeout: timeout(ctx, timing.WorkMargin), ID: call}
	if call != 0 {
		return c.ask(ctx, r, max(0, timing.MaxCallHold-r.Timeout))
	}
	return c.ask(ctx, r, unlimited)
}

// AwaitCommit waits until no other session has a turn on the shards written. age is how long
// the commit has been under way. One that may not wait yet only learns what is in its way.
func (c *Client) AwaitCommit(ctx context.Context, session string, writes []readgate.Write, attempt Attempt, age time.Duration, mayWait bool) Answer {
	hot := append(c.hotAmong(writes), c.feedsAbove(writes)...)
	if hot == nil {
		return Answer{}
	}
	r := Request{Step: Committing, Session: session, Writes: hot, Light: !slices.ContainsFunc(hot, attempt.RestsOn)}
	var mostExtra time.Duration
	if mayWait {
		r.Timeout = max(0, min(timing.MaxCommitHold-age, timeout(ctx, timing.WorkMargin)))
		if r.Light && !attempt.Blocks() { // it will still be good when the turn is over
			mostExtra = max(0, timing.MaxLightHold-age-r.Timeout)
		}
	}
	return c.ask(ctx, r, mostExtra)
}

// Cancelled ends any hold of a call that its client has cancelled.
func (c *Client) Cancelled(session string, call uint64) {
	if c.hot.Load() != nil && call != 0 {
		c.tell(Request{Step: Left, Session: session, ID: call})
	}
}

// Decided takes note of a commit's outcome, and returns when its session should
// be told. For an accept that is at once.
func (c *Client) Decided(ctx context.Context, id readgate.ID, session string, writes []readgate.Write, outcome *readgate.Outcome, attempt Attempt) {
	hot := c.hotAmong(writes)
	if outcome.Verdict == readgate.Accepted {
		if reported := c.streaks.end(id); reported || hot != nil {
			c.tell(Request{Step: Won, Session: session, Writes: hot})
		}
		return
	}
	r := Request{Step: Lost, Session: session, Writes: written(writes), Position: uint64(outcome.Position)}
	contested := outcome.Verdict == readgate.NotYourTurn || staleFirst(r.Writes, outcome.Stale)
	streak := c.streaks.extend(id, outcome, contested || hot != nil)
	if streak.repeats > 0 || outcome.Verdict == readgate.UnreadTarget {
		c.Failed(session, writes)
		attempt.GoAlone()
		c.sleep(ctx, min(streak.backoff(), timeout(ctx, answerMargin)))
		return
	}
	r.Writes = slices.DeleteFunc(r.Writes[:min(len(r.Writes), maxClaims)], func(shard string) bool { return !attempt.RestsOn(shard) })
	r.Reads = staleInputs(outcome.Stale, r.Writes)
	if !c.claimsDeclared(r.Writes, outcome, streak) {
		r.Writes = slices.DeleteFunc(r.Writes, declaredIn(c.directory))
	}
	queues := slices.ContainsFunc(hot, attempt.RestsOn)
	if !queues && !contested {
		if r.Reads != nil && streak.losses >= readerStreak {
			c.tell(r)
		}
		return
	}
	if thought := attempt.Thought(); thought >= costlyThink {
		r.Thought = thought
	}
	if !queues && r.Thought == 0 {
		c.tell(r)
		return
	}
	attempt.GoAlone()
	c.holdRejection(ctx, r, streak)
}

// holdRejection reports a loss and waits. It keeps the session's place, for the case that the keeper changes.
func (c *Client) holdRejection(ctx context.Context, r Request, s *streak) {
	if r.Timeout = timeout(ctx, answerMargin); s.keeper != c.keeper() {
		r.Ticket.Place = s.place
	}
	if answer := c.ask(ctx, r, unlimited); answer.Ticket.Place != 0 {
		c.streaks.notePlace(s, c.keeper(), answer.Ticket.Place)
	}
}

// Failed ends any turn of a session whose commit failed for a reason that no turn would help.
func (c *Client) Failed(session string, writes []readgate.Write) {
	if c.hotAmong(writes) != nil {
		c.tell(Request{Step: Failed, Session: session})
	}
}

// HotShards returns the cluster's hot shards and their queues, longest first.
func (c *Client) HotShards(ctx context.Context) ([]HotShard, error) {
	if _, err := c.directory.Serving(ctx); err != nil {
		return nil, err
	}
	leader, _ := c.directory.Leader()
	described := snapshot{}
	err := c.rpc.Call(ctx, time.Second, leader.Address, rpc.Queues, &rpc.None{}, &described)
	return described, err
}

// tell sends the keeper a step. One that concerns no hot shard holds nobody up, and goes with the node's next submission.
// The session's next commit there is such a submission, so the news of that cannot overtake it.
func (c *Client) tell(r Request) {
	leader, alive := c.directory.Leader()
	switch {
	case !alive:
	case (r.Step == Lost || r.Step == Won) && !slices.ContainsFunc(r.Writes, c.isHot) && !slices.ContainsFunc(r.Reads, c.isHot):
		c.rpc.Urge(leader.Address, rpc.TurnNews, &r)
	default:
		c.rpc.Notify(leader.Address, rpc.TurnNews, &r)
	}
}

func (c *Client) sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-c.released:
	case <-ctx.Done():
	}
}

// timeout is how long a request can be held and still have margin left.
func timeout(ctx context.Context, margin time.Duration) time.Duration {
	left := defaultWait
	if deadline, ok := ctx.Deadline(); ok {
		left = time.Until(deadline)
	}
	return max(0, left-margin-overdue)
}

func written(writes []readgate.Write) []string {
	shards := make([]string, len(writes))
	for i := range writes {
		shards[i] = writes[i].Shard
	}
	return shards
}

// staleFirst moves the shards that are stale to the front, where they are sure to
// be claimed, and reports whether there were any.
func staleFirst(shards []string, stale []readgate.ShownRead) bool {
	moved := 0
	for _, s := range stale {
		if i := slices.Index(shards[moved:], s.Name); i >= 0 && s.Whole() {
			shards[moved], shards[moved+i] = shards[moved+i], shards[moved]
			moved++
		}
	}
	return moved > 0
}

// staleInputs returns the stale shards that a commit only read. Feeds come first, since each covers many.
func staleInputs(stale []readgate.ShownRead, writes []string) (shards []string) {
	for _, s := range stale {
		if len(shards) < maxClaims && s.Question == readgate.Feed {
			shards = append(shards, feedOf(s.Name))
		}
	}
	for _, s := range stale {
		if len(shards) < maxClaims && s.Whole() && !slices.Contains(writes, s.Name) {
			shards = append(shards, s.Name)
		}
	}
	return shards
}
