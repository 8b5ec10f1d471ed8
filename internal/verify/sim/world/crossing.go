package world

import (
	"net/http"
	"sync"
	"time"

	"readgate/internal/verify/history"
)

// runCrossing has a fetch cross with a request that would end it, in one new session after another.
// The fetch must still count, and once a teammate has changed its shard nothing else can stop the session's commit.
func (w *world) runCrossing() {
	shard, notes := w.unique("crossed"), w.unique("notes")
	for ; !w.stopping; time.Sleep(spread(w.pace, 10*w.pace)) {
		c := &client{world: w, session: w.unique("crossing")}
		teammate := &client{world: w, session: w.unique("teammate")}
		if !pick(c.fetchAcrossReset, c.fetchAcrossCommit)(shard) {
			continue
		}
		teammate.read(history.Get, shard)
		teammate.put(shard)
		c.read(history.Get, notes)
		c.put(notes)
	}
}

// fetchAcrossReset fetches while a reset waits in a node (rule 7). It reports whether that was answered.
func (c *client) fetchAcrossReset(shard string) (answered bool) {
	var resetting sync.WaitGroup
	slow := *c
	slow.slow = true
	resetting.Go(func() { answered = slow.reset(pick("", c.unique("key"))).Status == http.StatusNoContent })
	time.Sleep(spread(20*time.Millisecond, 100*time.Millisecond))
	c.read(history.Get, shard)
	resetting.Wait()
	return answered
}

// fetchAcrossCommit writes a shard while the answer to a second fetch of it waits (rules 5 and 8).
func (c *client) fetchAcrossCommit(shard string) (answered bool) {
	var fetching sync.WaitGroup
	defer fetching.Wait()
	slow := *c
	slow.slow = true
	c.read(history.Get, shard)
	fetching.Go(func() { slow.read(history.Get, shard) })
	time.Sleep(spread(time.Millisecond, 20*time.Millisecond))
	return c.put(shard)
}
