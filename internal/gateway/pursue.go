package gateway

import (
	"bytes"
	"context"
	"strings"
	"time"

	"readgate/internal/core/judge"

	"readgate"
)

const (
	// maxPursuedWrites bounds the refused commits that are still being judged, by their writes.
	maxPursuedWrites = 1 << 10
	// maxPursuedBytes bounds the texts that they keep for declared shards.
	maxPursuedBytes = 16 << 20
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
	var keptBytes int64
	for _, w := range in.Writes {
		// A PUT whose text is not kept is Exact, so that nothing is concluded from that text, and its shard is judged by its version.
		kept := readgate.Write{Shard: strings.Clone(w.Shard), Kind: w.Kind, Add: w.Add, Whole: w.Whole, From: strings.Clone(w.From), Exact: true}
		if size := int64(len(w.Content)); w.Kind == readgate.Put && !w.Exact && isDeclared(g, w.Shard) && g.pursuedBytes.Load()+size <= maxPursuedBytes {
			g.pursuedBytes.Add(size)
			kept.Content, kept.Exact, keptBytes = bytes.Clone(w.Content), false, keptBytes+size
		}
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
		defer g.pursuedBytes.Add(-keptBytes)
		ctx, cancel := context.WithTimeout(g.Sequencer.Running(), pursueFor)
		defer cancel()
		again.witness.beforeWaiting()
		defer again.witness.dropBarrier()
		if again.witness.barrier.Await(ctx) == nil {
			_, _ = again.run(ctx) // a retry gets the stored rejection as a replay
		}
	}()
}

// isDeclared also serves a node that has no map yet.
func isDeclared(g *Gateway, shard string) bool {
	m := g.Directory.Map()
	return m != nil && m.Settings.Rules.Merges.Declare(shard)
}
