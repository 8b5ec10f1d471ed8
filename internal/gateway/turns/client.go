package turns

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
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

	hotListLife = 3 * announceEvery
	// readerStreak is the loss in a row from which the keeper hears of a session that
	// loses only on what it reads. Most such losses are bad luck, and there are many.
	readerStreak = 3
)

// A Client is one gateway's end. It is safe for concurrent use. None of its waits
// can fail: if the keeper does not answer, the request goes ahead.
type Client struct {
	rpc       *rpc.Endpoint
	directory *cluster.Directory
	hot       atomic.Pointer[hotList] // nil if no shard is hot
	streaks   streaks
	release   func()
	released  chan struct{}
}

type hotList struct {
	shards map[string]bool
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
				list.shards[name] = true
			}
		}
		c.hot.Store(list)
	})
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

// MayHold reports whether AwaitRead would do anything about a shard.
func (c *Client) MayHold(shard string) bool { return c.isHot(shard) }

// AwaitRead returns when a session should read a shard.
func (c *Client) AwaitRead(ctx context.Context, session, shard string) {
	if c.isHot(shard) {
		c.ask(ctx, Request{Step: Reading, Session: session, Reads: []string{shard}, Timeout: timeout(ctx, timing.WorkMargin)})
	}
}

// AwaitCommit waits until no other session has a turn on the shards written, for
// limit at most.
func (c *Client) AwaitCommit(ctx context.Context, session string, writes []readgate.Write, limit time.Duration) Answer {
	hot := c.hotAmong(writes)
	if hot == nil {
		return Answer{}
	}
	return c.ask(ctx, Request{Step: Committing, Session: session, Writes: hot, Timeout: min(limit, timeout(ctx, timing.WorkMargin))})
}

// Decided takes note of a commit's outcome, and returns when its session should
// be told. For an accept that is at once.
func (c *Client) Decided(ctx context.Context, id readgate.ID, session string, writes []readgate.Write, outcome *readgate.Outcome) {
	hot := c.hotAmong(writes)
	if outcome.Verdict == readgate.Accepted {
		if reported := c.streaks.end(id); reported || hot != nil {
			c.tell(Request{Step: Won, Session: session, Writes: hot})
		}
		return
	}
	r := Request{Step: Lost, Session: session, Writes: written(writes)}
	contested := outcome.Verdict == readgate.NotYourTurn || staleFirst(r.Writes, outcome.Stale)
	streak := c.streaks.extend(id, outcome, contested || hot != nil)
	if streak.repeats > 0 || outcome.Verdict == readgate.UnreadTarget {
		c.Failed(session, writes)
		c.sleep(ctx, min(streak.backoff(), timeout(ctx, answerMargin)))
		return
	}
	r.Writes = r.Writes[:min(len(r.Writes), maxClaims)]
	r.Reads = staleInputs(outcome.Stale, r.Writes)
	switch {
	case hot != nil:
		r.Timeout = timeout(ctx, answerMargin)
		c.ask(ctx, r)
	case contested || r.Reads != nil && streak.losses >= readerStreak:
		c.tell(r)
	}
}

// Failed ends any turn of a session whose commit came to nothing, and not for want of one.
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

func (c *Client) tell(r Request) {
	if leader, alive := c.directory.Leader(); alive {
		c.rpc.Notify(leader.Address, rpc.TurnNews, &r)
	}
}

// ask waits for the keeper's answer, for as long as its node leads.
func (c *Client) ask(ctx context.Context, r Request) (answer Answer) {
	wait.Before(ctx)
	changed := c.directory.Changed()
	leader, alive := c.directory.Leader()
	if !alive {
		return Answer{}
	}
	replies := make(chan rpc.Reply, 1)
	defer c.rpc.Forget(c.rpc.Go(leader.Address, rpc.Turn, &r, replies))
	timer := time.NewTimer(r.Timeout + overdue)
	defer timer.Stop()
	for {
		select {
		case reply := <-replies:
			if reply.Into(&answer) == nil {
				return answer
			}
		case <-changed:
			changed = c.directory.Changed()
			if now, _ := c.directory.Leader(); now.Node == leader.Node {
				continue
			}
		case <-timer.C:
		case <-c.released:
		case <-ctx.Done():
		}
		return Answer{}
	}
}

func (c *Client) sleep(ctx context.Context, d time.Duration) {
	wait.Before(ctx)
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
func staleFirst(shards []string, stale []readgate.Stale) bool {
	moved := 0
	for _, s := range stale {
		if i := slices.Index(shards[moved:], s.Name); i >= 0 && s.Whole() {
			shards[moved], shards[moved+i] = shards[moved+i], shards[moved]
			moved++
		}
	}
	return moved > 0
}

// staleInputs returns the stale shards that a commit only read.
func staleInputs(stale []readgate.Stale, writes []string) (shards []string) {
	for _, s := range stale {
		if len(shards) < maxClaims && s.Whole() && !slices.Contains(writes, s.Name) {
			shards = append(shards, s.Name)
		}
	}
	return shards
}
