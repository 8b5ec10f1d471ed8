package gateway

import (
	"context"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/replica"
)

// This file has the steps of a read whose shard has no replica on this node. Its content is
// asked for at one of three times: mostly beside its round of Raft; after that round, if the cached
// version was expected to be current and was not; or before it, if the sequencer will need a guess.

// beginRemote decides when to ask for the read's content, and may improve its guess.
func (r *Reading) beginRemote(ctx context.Context, round *Round, guess *replica.Head, guessed bool) {
	g := r.g
	r.remote, r.unguessed = true, !guessed
	switch {
	case guessed:
		r.age = ageClass(guess.AsOf, g.Directory.Stamp().Position)
		if g.forecast.worthChecking(r.age) {
			round.lacking = append(round.lacking, r)
		}
	case g.forecast.needsGuess():
		// Waiting for the call is quicker than a round of Raft that comes to nothing.
		g.prefetcher.request([]*Reading{r}, nil)
		r.takePrefetched(ctx)
		if r.doc != nil {
			*guess = r.doc.head()
		}
	default:
		round.lacking = append(round.lacking, r)
	}
}

// takeCached gives a read that has been placed the best version that the cache has for it.
// It reports whether the read's own version has yet to be asked for.
func (r *Reading) takeCached() (lacking bool) {
	if !r.unguessed {
		r.g.forecast.replaced[r.age].observe(r.result.Version != r.guess)
	}
	switch {
	case r.hasVersion():
	case r.result.Version == 0:
		r.doc = new(document)
	default:
		r.doc = r.g.bodies.cached(r.shard)
	}
	return !r.hasVersion() && r.prefetch == nil
}

// Fetching reports whether the read lacks its content, and the call for that has yet to end.
func (r *Reading) Fetching() bool {
	return r.prefetch != nil && r.err == nil && !r.atHand() && !r.prefetch.ended()
}

// takePrefetched waits for the read's prefetch, if it has one, and takes whatever version that brought.
func (r *Reading) takePrefetched(ctx context.Context) {
	p := r.prefetch
	if p == nil {
		return
	}
	if !p.ended() {
		wait.Before(ctx)
		<-p.done
	}
	if doc := p.docs[r.prefetched]; doc != nil {
		r.doc = doc
	}
	r.prefetch = nil
}

// beforeWindow reports whether a shard's current version is too old for the sequencer to know.
func (g *Gateway) beforeWindow(version readgate.Position) bool {
	horizon := g.Sequencer.Horizon()
	return horizon > 0 && version <= horizon
}
