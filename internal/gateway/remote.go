package gateway

import (
	"readgate"
	"readgate/internal/base/trail"
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/content"
)

// This file has the steps of a read whose shard has no replica on this node. The gateway asks
// another node for the content at one of three times:
//
//   - Mostly, while the read's round is in Raft.
//   - After that round, if the cached version was expected to be current and was not.
//   - Before it, if the leader will need a guess at the version and this node has none.

// beginRemote decides when to ask for the read's content, and adds the read to the round unless it LacksGuess.
func (r *Reading) beginRemote(round *Round) {
	g := r.g
	guess, guessed := r.firstGuess()
	r.remote, r.unguessed = true, !guessed
	switch {
	case guessed:
		r.age = content.AgeClass(guess.AsOf, g.Directory.Stamp().Position)
		if g.forecast.WorthChecking(r.age) {
			round.lacking = append(round.lacking, r.wanted())
		}
	case g.forecast.NeedsGuess():
		// Waiting for the call is quicker than a round of Raft that comes to nothing.
		g.cache.Prefetch([]*content.Prefetch{r.wanted()}, nil)
		if r.LacksGuess() {
			return
		}
	default:
		round.lacking = append(round.lacking, r.wanted())
	}
	r.takeRequestID()
	round.addRead(r, &guess)
}

// LacksGuess reports whether the read needs a round with the version that is being prefetched. It has had none, or has been sent back.
// After a restart a third of all reads do. Each that took such a round by itself would also be announced by itself.
func (r *Reading) LacksGuess() bool {
	return r.prefetch.Asked() && r.err == nil && !r.doubtful && !r.placed()
}

// WhenGuessed calls a function once Join would not wait, on any goroutine. That must not block.
func (r *Reading) WhenGuessed(then func()) { r.prefetch.Then(then) }

// Join adds a read that LacksGuess to a round. It reports false if that would only send it back again. FinishRead then sees to it.
func (r *Reading) Join(round *Round) bool {
	r.g.cache.Take(&r.prefetch, &r.doc)
	r.trail.End(trail.Fetch)
	r.result = readResult{Status: sequencer.Moved}
	if !r.tried {
		r.takeRequestID()
	} else if r.doc.AsOf < max(1, r.g.Sequencer.Horizon()) {
		return false
	}
	//sim:probe read joined a later round
	round.addRead(r, new(r.doc.Head()))
	return true
}

// takeCached gives a read that has been placed the best version that the cache has for it.
// It reports whether the read's own version has yet to be asked for.
func (r *Reading) takeCached() (lacking bool) {
	if !r.unguessed {
		r.g.forecast.NoteGuess(r.age, r.result.Version != r.guess)
	}
	switch {
	case r.hasVersion():
	case r.result.Version == 0:
		r.doc.Replace(content.Document{})
	default:
		if cached := r.g.cache.Cached(r.shard); cached.Version == r.result.Version || !r.prefetch.Asked() {
			r.doc.Replace(cached)
		} else {
			cached.Release() // what is on its way applies to the version that the read has
		}
	}
	return !r.hasVersion() && !r.prefetch.Asked()
}

// Fetching reports whether the read lacks its content or its stake, and the call for that has yet to end.
func (r *Reading) Fetching() bool {
	return r.prefetch.Pending() && r.err == nil && !r.atHand() || r.inquiry.Pending()
}

// wanted says what to prefetch for the read: its own version once it has been placed, and until then the current one.
func (r *Reading) wanted() *content.Prefetch {
	if r.doc.Withheld() {
		r.doc = content.Document{}
	}
	r.prefetch = content.Prefetch{Shard: r.shard, Have: r.doc.Version}
	if r.placed() {
		r.prefetch.Want = r.result.Version
	}
	return &r.prefetch
}

// beforeWindow reports whether a shard's current version is too old for the sequencer to know.
func (g *Gateway) beforeWindow(version readgate.Position) bool {
	horizon := g.Sequencer.Horizon()
	return horizon > 0 && version <= horizon
}
