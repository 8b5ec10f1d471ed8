package gateway

import (
	"context"
	"strings"
	"time"

	"readgate/internal/core/judge"

	"readgate"
)

const (
	// maxPursuedWrites bounds the refused commits that are still being judged, by their writes.
	maxPursuedWrites = 1 << 10
	// pursueFor is the longest outage that they wait for.
	pursueFor = 10 * time.Minute
)

// pursue goes on judging a commit that has got 503, if there is room. It does not wait. See refused.go.
func (g *Gateway) pursue(first *witness) {
	in := &first.intent
	if in.Policy == judge.Observe { // it cannot be rejected
		return
	}
	writes := int64(max(1, len(in.Writes))) // a take may have chosen none yet
	if g.pursuedWrites.Add(writes) > maxPursuedWrites {
		g.pursuedWrites.Add(-writes)
		return
	}
	request := CommitRequest{Session: strings.Clone(in.Session), Named: first.named, Scope: in.Scope, Echo: in.Echo, Arrived: g.firstByte(&first.span)}
	for _, w := range in.Writes {
		kept := readgate.Write{Shard: strings.Clone(w.Shard), Kind: w.Kind, Add: w.Add, Whole: w.Whole, From: strings.Clone(w.From)}
		if w.Kind == readgate.TakeLine { // its text says which read it repeats
			kept.Edits = []readgate.Replacement{{Old: strings.Clone(w.Edits[0].Old)}}
		}
		request.Writes = append(request.Writes, kept)
	}
	if in.Take != nil {
		request.Writes, request.Take = nil, in.Take
	}
	again := g.newCommit(&request)
	again.witness.standIn(first)
	go func() {
		defer g.pursuedWrites.Add(-writes)
		ctx, cancel := context.WithTimeout(g.Sequencer.Running(), pursueFor)
		defer cancel()
		again.witness.beforeWaiting()
		defer again.witness.dropBarrier()
		if again.witness.barrier.Await(ctx) == nil {
			_, _ = again.run(ctx) // a retry gets the stored rejection as a replay
		}
	}()
}
