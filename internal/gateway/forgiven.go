package gateway

import (
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
)

// Whatever a node does not know, or has forgotten, rejects. A node may have had a commit's first copy, and be away, have restarted,
// have had no room to keep it, or never have read its key. The commit is then also judged by the stale reads that its session has
// replaced since, without having been rejected for them; see session.Forgiven and journal/forgetting.md.

// doubtsForgiven reports whether the commit may have been planned on its session's forgiven reads, though no node has said so.
func (w *witness) doubtsForgiven() bool {
	return w.mayRestOnForgiven() && w.lacksWitness(w.view.Forgiven.From)
}

// mayRestOnForgiven reports whether the session has forgiven reads, and the commit may be a retry or follow a cancellation.
func (w *witness) mayRestOnForgiven() bool {
	f, echo := w.view.Forgiven, w.intent.Echo
	//sim:plant echo-excuses-later-reads insert if echo != 0 && echo == w.view.Offer { return false }
	return f != nil && (w.hasCopies() || w.view.Cancellable) && (echo == 0 || echo != w.view.Offer || !f.Precede(echo))
}

// lacksWitness reports whether the nodes cannot account for all that the session sent while it held its forgiven reads, from a position on.
func (w *witness) lacksWitness(from readgate.Position) bool {
	f := w.view.Forgiven
	//sim:plant unread-key-is-no-copy false
	hasUnread := slices.ContainsFunc(w.found.Unread, func(d arrival.Doubt) bool { return d.From >= from }) &&
		slices.ContainsFunc(w.found.Unread, func(d arrival.Doubt) bool { return d.From < f.To() })
	return w.found.Missing || from < w.found.Since || hasUnread
}

// mayYetHaveWitness reports whether it is worth asking again. Neither a node's slow moment nor another call's slow upload should reject a commit.
func mayYetHaveWitness(ctx context.Context, w *witness) bool {
	if w.found.Missing {
		return !w.found.Silent && time.Since(w.asked) < timing.RollCallWait
	}
	f := w.view.Forgiven
	if deadline, limited := ctx.Deadline(); limited && time.Until(deadline) < timing.WorkMargin || f.From < w.found.Since {
		return false
	}
	return !slices.ContainsFunc(w.found.Unread, func(d arrival.Doubt) bool {
		return d.From < f.To() && time.Since(w.g.arrivals.Time(d.FirstByte)) > arrival.MaxWait+timing.RollCallWait
	})
}

// noteWitnesses says in the commit's decision what becomes of the session's forgiven reads.
func (w *witness) noteWitnesses(d *event.Decision) {
	if d.Version = w.g.Directory.Version(); d.Effect != event.Accepted || w.view.Forgiven == nil {
		return
	}
	//sim:plant accept-forgets-other-copy false
	besideCopy := slices.ContainsFunc(w.found.Undecided, func(key readgate.ID) bool { return !w.hasCopies() || key != w.keyHash })
	d.SparesForgiven = !w.doubtsForgiven() && (w.asked.IsZero() || w.lacksWitness(w.view.Forgiven.From) || besideCopy && !w.hasCopies())
	d.BesideCopy = besideCopy && !d.SparesForgiven && d.Version != 0
	//sim:plant accept-ends-uncovered-read false
	d.Unwitnessed = d.Version >= 10 && w.doubtsForgiven()
}

// spellGap ends a spell.
const spellGap = time.Minute

// A spell is a run of rejections that only forgiven reads have caused. Its counts are the node's from before the first.
type spell struct {
	began, last        time.Time
	calls, unwitnessed int64
}

// noteOutcome counts a rejection if the session holds the current version of all that it names.
func (w *witness) noteOutcome(o *readgate.Outcome) {
	if o.Verdict != readgate.StaleRead || o.Replayed || w.view == nil || !w.doubtsForgiven() {
		return
	}
	for i := range o.Stale {
		if s := &o.Stale[i]; !slices.ContainsFunc(w.view.Reads, func(r session.Counted) bool { return r.Name == s.Name && r.Version.Made() >= s.Current }) {
			return
		}
	}
	c, now := &w.g.askCounts, time.Now()
	next := spell{now, now, c.total() - 1, c.unwitnessed.Add(1) - 1}
	if last := c.spell.Load(); last != nil && now.Sub(last.last) < spellGap {
		next.began, next.calls, next.unwitnessed = last.began, last.calls, last.unwitnessed
	}
	c.spell.Store(&next)
}

// AbsenceCost returns how many of its commits a gateway has rejected for want of a witness, and in what time. It is 0 once they have stopped.
func AbsenceCost(g *Gateway) (rejected, commits int64, within time.Duration) {
	c := &g.askCounts
	if s := c.spell.Load(); s != nil && time.Since(s.last) < spellGap {
		rejected = c.unwitnessed.Load() - s.unwitnessed
		return rejected, max(rejected, c.total()-s.calls), time.Since(s.began)
	}
	return 0, 0, 0
}

// glimpseVersion returns event.Glimpse.Version.
func glimpseVersion(g *Gateway) cluster.Version {
	if version := g.Directory.Version(); version >= 10 {
		return version
	}
	return 0
}

// doubtRest is for content that may be only the rest of a stream. If every node that knew of the broken upload has restarted
// since, none can tell. So a fetch from before this node's start permits no such write. A library that retries fetches nothing.
func (w *witness) doubtRest() {
	since := w.g.roll.KnowsUploadsSince()
	for i := range w.view.Reads {
		//sim:plant restart-ends-doubt-of-stream false
		if r := &w.view.Reads[i]; r.AsOf < since && r.AsOf != r.Version {
			r.Fetched = false
		}
	}
}

// KnowsItsStart reports whether the node is sure to count as a witness of what is ordered from now on.
func (g *Gateway) KnowsItsStart() bool { return g.roll.KnowsItsStart() }
