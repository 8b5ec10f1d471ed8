package world

import (
	"net/http"
	"strings"
	"time"

	"readgate"
	"readgate/internal/verify/history"
	"readgate/internal/verify/sim/kernel"
)

// runChancer fetches a shard that nobody else writes, in one new session after
// another, and writes it only if that failed. So nothing but rule 6 can stop it.
func (w *world) runChancer() {
	shard, c := w.unique("quiet"), &client{world: w}
	for ; !w.stopping; time.Sleep(spread(w.pace/30, w.pace)) {
		c.session = w.unique("chancer")
		hurried := *c // so that some fail once they have been recorded
		hurried.patience = pick(0, spread(100*time.Microsecond, 20*time.Millisecond))
		if op, _ := hurried.read(history.Get, shard); op.Status != http.StatusOK {
			c.put(shard)
		}
	}
}

// largePrefix starts the name of a shard that put makes too large for one write of an answer.
const largePrefix = "large"

func (c *client) planPut(shard string) plan {
	key := c.unique("key")
	p := plan{session: c.session, key: key, writes: []readgate.Write{{Shard: shard, Content: []byte(key)}}}
	if strings.HasPrefix(shard, largePrefix) {
		p.writes[0].Content = []byte(key + strings.Repeat(".", kernel.MaxUnsentBytes+2*tinyBufferBytes))
	}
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
