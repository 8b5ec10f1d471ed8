package gateway

import (
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
	"readgate/internal/replica"
)

// Sessions and outcomes are redacted some seconds after a purge. Until then an answer could give out a line of the purged
// shard, and a rejection would even ask its agent to send that again as a question. So the answers are redacted meanwhile.

// hidePurged redacts an outcome that is about to be told. It costs nothing unless the node has just heard of a purge.
func hidePurged(ctx context.Context, w *witness, o *event.Outcome, decided readgate.Position) (err error) {
	wiper := replica.WiperOf(w.g.Partitions)
	purged := wiper.Redacting()
	if purged == 0 || o.Fact == nil && !slices.ContainsFunc(o.Stale, readgate.Stale.Quotes) {
		return nil
	}
	w.goAlone()
	known := map[string]readgate.Position{}
	o.Stale = slices.Clone(o.Stale)
	o.Redact(decided, func(shard string) readgate.Position {
		if _, asked := known[shard]; !asked && err == nil {
			known[shard], err = wiper.PurgeOf(ctx, readgate.ShardID(shard), purged)
		}
		return known[shard]
	})
	return err
}

var errPurgedMeanwhile = &readgate.Refusal{Code: readgate.Unavailable, Detail: "This shard was purged while the request waited: read the whole of it."}

// checkNotPurgedSince keeps a question that has waited at a node that was paused or cut off from being recorded after its shard's
// redaction. One that has not is recorded before the redaction's second round, which waits for a request's time.
func checkNotPurgedSince(ctx context.Context, g *Gateway, r *Reading, request *ReadRequest) error {
	if time.Since(r.arrived) < timing.LeaderSilence || !g.Directory.LostTouchSince(r.arrived) || g.Directory.Version() < replica.RedactionVersion ||
		!(readgate.Subject{Question: request.Question}).Quotes() {
		return nil
	}
	r.goAlone()
	now, err := g.barrier(ctx)
	if err != nil {
		return err
	}
	purged, err := replica.WiperOf(g.Partitions).PurgeAfter(ctx, r.shard, g.Sequencer.ReachedBy(r.arrived), now)
	if purged != 0 {
		return errPurgedMeanwhile
	}
	return err
}

// ForgetQuotes drops what a gateway keeps of the sessions that may have been redacted.
func ForgetQuotes(g *Gateway) { g.sessions.DropQuoting() }
