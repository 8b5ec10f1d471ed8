package world

import (
	"net/http"
	"time"

	"readgate"
	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
)

// runChancer fetches a shard that nobody else writes, in one new session after
// another, and writes it only if that failed. So nothing but rule 6 can stop it.
func (w *world) runChancer() {
	shard, c := w.unique("quiet"), &client{world: w}
	for ; !w.stopping; time.Sleep(spread(w.pace/30, w.pace)) {
		c.session = w.unique("chancer")
		hurried := *c // so that some fail once they have been recorded
		hurried.deadline = pick(0, spread(100*time.Microsecond, 20*time.Millisecond))
		if op, _ := hurried.read(history.Get, shard); op.Status != http.StatusOK {
			c.put(shard)
		}
	}
}

func (c *client) planPut(shard string) plan {
	key := c.unique("key")
	p := plan{session: c.session, key: key, writes: []readgate.Write{{Shard: shard, Content: []byte(key)}}}
	p.expected = []history.Write{{Shard: shard, After: history.Sum(p.writes[0].Content)}}
	return p
}

// put writes a shard, and reports whether it got an answer before the run was over.
func (c *client) put(shard string) bool {
	p := c.planPut(shard)
	if c.slow {
		p.upload = spread(10*time.Millisecond, time.Second)
	}
	for op := c.commit(p); op.Unknown(); op = c.commit(p) {
		if c.stopping {
			return false
		}
		time.Sleep(c.pace)
	}
	return true
}

// checkUndelivered uses what a real client cannot know: here, a read with no answer
// was never settled as delivered, so it is held to the rules of one that got a 5xx.
func (w *world) checkUndelivered() {
	for i := range w.ops {
		if op := &w.ops[i]; op.Status == history.NoAnswer && op.Kind != history.Commit && op.Kind != history.Reset {
			op.Status = http.StatusBadGateway
		}
	}
	for _, v := range check.Ops(history.Header{Scope: w.scope}, w.ops, w.checkOptions()).Violations {
		if v.Kind == check.StaleAccepted || v.Kind == check.UnreadAccepted {
			w.failf("%v", v)
		}
	}
}
