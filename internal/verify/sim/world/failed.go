package world

import (
	"context"
	"math"
	"net/http"
	"slices"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
)

// A gateway announces a fetch just before the last of its answer. If the gateway
// dies just then, or that write breaks, the fetch lets its session write until the
// log hears otherwise; see docs/guarantees.md. Nothing else is excused here.

// runChancer fetches a shard that nobody else writes, in one new session after
// another, and writes it only if that failed. So nothing but rule 6 can stop it.
func (w *world) runChancer() {
	shard, c := w.unique("quiet"), &client{world: w}
	for ; !w.stopping; time.Sleep(spread(w.pace/30, w.pace)) {
		c.session = w.unique("chancer")
		if op, _ := c.read(history.Get, shard); op.Status != http.StatusOK {
			c.put(shard)
		}
	}
}

// put writes a shard, and reports whether it got an answer before the run was over.
func (c *client) put(shard string) bool {
	key := c.unique("key")
	p := plan{session: c.session, key: key, writes: []readgate.Write{{Shard: shard, Content: []byte(key)}}}
	p.expected = []history.Write{{Shard: shard, After: history.Sum(p.writes[0].Content)}}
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

// A fetch names a GET.
type fetch struct {
	session    string
	startNanos int64
}

func (w *world) announce(g *gateway.Gateway, f fetch, receipt gateway.Receipt) {
	if w.announced == nil {
		w.announced = map[fetch]int64{}
	}
	w.announced[f] = math.MaxInt64
	g.Announce(receipt)
}

// awaitWord notes when the gateway's word of a failed fetch has been placed.
func (w *world) awaitWord(g *gateway.Gateway, f fetch) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	// If the word was lost, the first barrier's result has it sent again.
	for range 2 {
		if _, err := g.Sequencer.Barrier(ctx); err != nil {
			return
		}
	}
	w.announced[f] = w.clock.Nanos()
}

// outrun reports whether op is an announced GET whose session went on to write its shard
// before the log was known to have heard that it failed.
func (w *world) outrun(op *history.Op) bool {
	reportedAt, announced := w.announced[fetch{op.Session, op.StartNanos}]
	return announced && op.Kind == history.Get && slices.ContainsFunc(w.ops, func(c history.Op) bool {
		return c.Kind == history.Commit && c.Session == op.Session &&
			(c.EndNanos > op.StartNanos || c.Status == history.NoAnswer || c.Status == http.StatusServiceUnavailable) &&
			c.StartNanos < reportedAt &&
			slices.ContainsFunc(c.Writes, func(write history.Write) bool { return write.Shard == op.Shard })
	})
}

// checkUndelivered uses what a real client cannot know: here, a read with no answer
// was never settled as delivered, so it is held to the rules of one that got a 5xx.
func (w *world) checkUndelivered() {
	for i := range w.ops {
		if op := &w.ops[i]; op.Status == history.NoAnswer && op.Kind != history.Commit && op.Kind != history.Reset && !w.outrun(op) {
			op.Status = http.StatusBadGateway
		}
	}
	for _, v := range check.Ops(history.Header{Scope: w.scope}, w.ops, check.Options{}).Violations {
		if v.Kind == check.StaleAccepted || v.Kind == check.UnreadAccepted {
			w.failf("%v", v)
		}
	}
}
