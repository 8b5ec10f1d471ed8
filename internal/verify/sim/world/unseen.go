package world

import (
	"context"
	"slices"
	"sync"
	"time"

	"readgate/internal/core/event"
	"readgate/internal/node"
	"readgate/internal/verify/history"
)

// runUnseeing commits without having seen the answer to a fetch, in one new session after
// another: it has cancelled the fetch, or the answer is still on its way. Each session has
// either no other read of the shard (rule 6), or a stale one that the fetch would have
// replaced (rule 4). So nothing else can stop the commit.
func (w *world) runUnseeing() {
	shard, notes := w.unique("unseen"), w.unique("notes")
	for ; !w.stopping; time.Sleep(spread(w.pace, 10*w.pace)) {
		c := &client{world: w, session: w.unique("unseeing")}
		teammate := &client{world: w, session: w.unique("teammate")}
		target, stale := shard, chance(0.5)
		if stale {
			target = notes
			c.read(history.Get, notes)
			c.read(history.Get, shard)
		}
		teammate.read(history.Get, shard)
		teammate.put(shard)
		if stale && !c.put(target) {
			return
		}
		switch {
		case chance(0.5):
			c.putDuringFetch(target, shard)
		case c.fetchAndCancel(shard):
			c.put(target)
		}
	}
}

func (c *client) putDuringFetch(target, fetched string) {
	var fetching sync.WaitGroup
	c.slow = true
	fetching.Go(func() { c.read(history.Get, fetched) })
	time.Sleep(spread(time.Millisecond, 50*time.Millisecond))
	c.put(target)
	fetching.Wait()
}

// fetchAndCancel sends a notice to any node, before or after the answer. It reports whether that
// was confirmed. No commit may be in flight, since one may rightly rest on a fetch that is cancelled afterwards.
func (c *client) fetchAndCancel(shard string) (confirmed bool) {
	const call event.CallID = 1
	var fetched history.Op
	var fetching sync.WaitGroup
	fetching.Go(func() { fetched, _ = c.sendRead(history.Op{Kind: history.Get, Shard: shard}, call) })
	time.Sleep(spread(10*time.Microsecond, 2*time.Second))
	var err error
	confirmed = pick(c.hosts...).call(serverDeadline, func(ctx context.Context, n *node.Node) {
		err = n.Gateway().Cancel(ctx, c.session, call)
	}) && err == nil
	fetching.Wait()

	// The checker is told even if the notice may have been lost: the session then commits no more.
	i := slices.IndexFunc(c.ops, func(op history.Op) bool { return op.Session == c.session && op.StartNanos == fetched.StartNanos })
	if i >= 0 {
		c.ops[i].Unseen = true
		c.reach("fetch cancelled")
	}
	return confirmed
}
