package world

import (
	"net/http"
	"sync"
	"time"

	"readgate"
	"readgate/internal/verify/history"
)

// runCrossing has a fetch cross with a request that would end it, in one new session after another.
// The fetch must still count, and once a teammate has changed its shard nothing else can stop the session's commit.
func (w *world) runCrossing() {
	shard, notes := w.unique(largePrefix), w.unique("notes")
	for ; !w.stopping; time.Sleep(spread(w.pace, 10*w.pace)) {
		c := &client{world: w, session: w.unique("crossing")}
		teammate := &client{world: w, session: w.unique("teammate")}
		if chance(0.15) {
			c.spendTwice(shard, notes)
			continue
		}
		if chance(0.1) {
			c.askAfterGlance(teammate, notes)
			continue
		}
		if w.settings.MaxReads < 10 && chance(0.2) {
			c.mendAcrossFetch(shard, notes)
			continue
		}
		if chance(0.25) {
			c.appendAcrossWrites(teammate, shard, notes)
			continue
		}
		if chance(0.2) {
			c.retryAcrossOwnWrite(shard, notes)
			continue
		}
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

// mendAcrossFetch reads until the session is pruned, and resets it across a fetch. After a 204 it must be usable.
func (c *client) mendAcrossFetch(shard, notes string) {
	for i := range c.settings.MaxReads + 1 {
		c.read(history.Head, shardName(i))
	}
	if !c.fetchAcrossReset(shard) {
		return
	}
	op := c.commit(c.planPut(notes))
	if mayBePrunedAgain := c.config.SessionBytes < 1<<30 || c.vouched; op.Code == string(readgate.SessionPruned) && !mayBePrunedAgain {
		c.failf("a reset got 204, and left its session pruned: %v", op)
	}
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

// appendAcrossWrites uploads an append while a teammate writes its shard, and then the session
// itself. Rule 12 excuses only the second of those writes.
func (c *client) appendAcrossWrites(teammate *client, shard, notes string) {
	var uploading sync.WaitGroup
	defer uploading.Wait()
	p := plan{
		session: c.session, upload: spread(200*time.Millisecond, time.Second),
		writes:   []readgate.Write{{Shard: shard, Kind: readgate.Append, Content: []byte(c.unique("line"))}},
		expected: []history.Write{{Shard: shard, Partial: true}},
	}
	c.contents.note(p)
	c.read(history.Get, shard)
	uploading.Go(func() { c.commit(p) })
	teammate.read(history.Get, shard)
	teammate.put(shard)
	c.put(notes) // its rejection lets the next fetch replace the first
	c.read(history.Get, shard)
	c.put(shard)
}

// retryAcrossOwnWrite breaks off a commit's upload, and sends it to the same node again once the session's own
// write has overtaken a fetch. The commit may have arrived before that write or after it (rule 12).
func (c *client) retryAcrossOwnWrite(shard, notes string) {
	c.via = pick(c.hosts...)
	c.read(history.Get, shard)
	c.read(history.Get, notes)
	p := c.planPut(notes)
	c.breakOff(p)
	if c.fetchAcrossCommit(shard) {
		c.commit(p)
	}
}
