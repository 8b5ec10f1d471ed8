package gateway

import (
	"context"
	"strings"
	"time"

	"readgate"
)

const (
	// maxPursuedWrites bounds the refused commits that are still being judged, by their writes.
	maxPursuedWrites = 1 << 10
	// pursueFor is the longest outage that they wait for.
	pursueFor = 10 * time.Minute
)

// pursue goes on judging a commit that has got 503, if there is room. It does not wait. See refused.go.
func (c *commit) pursue() {
	g, writes := c.Gateway, int64(max(1, len(c.Writes))) // a take may have chosen none yet
	if g.pursuedWrites.Add(writes) > maxPursuedWrites {
		g.pursuedWrites.Add(-writes)
		return
	}
	request := CommitRequest{Session: strings.Clone(c.Session), Named: c.Named, Scope: c.Scope, Observe: c.Observe, Echo: c.Echo, Arrived: c.firstByte(&c.span)}
	for _, w := range c.Writes {
		kept := readgate.Write{Shard: strings.Clone(w.Shard), Kind: w.Kind, Add: w.Add, Whole: w.Whole, From: strings.Clone(w.From)}
		if w.Kind == readgate.TakeLine { // its text says which read it repeats
			kept.Edits = []readgate.Replacement{{Old: strings.Clone(w.Edits[0].Old)}}
		}
		request.Writes = append(request.Writes, kept)
	}
	if c.Take != nil {
		request.Writes, request.Take = nil, c.Take
	}
	again := g.newCommit(request)
	again.onlyRejects = true
	again.standIn(&c.witness)
	go func() {
		defer g.pursuedWrites.Add(-writes)
		ctx, cancel := context.WithTimeout(g.Sequencer.Running(), pursueFor)
		defer cancel()
		again.beforeWaiting()
		if again.err = again.barrier.Await(ctx); again.err == nil {
			again.err = again.begin(ctx)
		}
		_, _ = again.run(ctx) // a retry gets the stored rejection as a replay
	}()
}
