package gateway

import (
	"context"
	"math"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/gateway/rollcall"
)

// A fetch counts as answered at its record's position, though the answer may leave up to timing.PromptAnswer later. A commit
// that arrives between the two was planned without it (rule 11), and no position need lie between them. So the receipt
// of a fetch that may replace a stale read says when it was written, and the commit compares times, on the leader's clock.
// Of any other fetch only its node knows that time, and a roll call brings it.

// renewal returns what the receipt of a delivered read says of that.
func (g *Gateway) renewal(r *Receipt) event.Renewal {
	if !r.renews {
		return event.Renewal{}
	}
	term, written, _ := g.Sequencer.LogTime(r.writeBegan)
	return event.Renewal{Position: max(r.again.First, r.lastRecord), Term: term, Written: written}
}

// dateByRenewal has the commit judged from before its session's renewal, if it is sure to have arrived before that was written.
func (w *witness) dateByRenewal(ctx context.Context) error {
	renewed := w.view.Renewed
	if renewed.Position == 0 || w.hasOutcome() {
		return nil
	}
	term, earliest, _ := w.g.Sequencer.LogTime(w.g.firstByte(&w.span))
	if term > renewed.Term || term == renewed.Term && earliest >= renewed.Written {
		return nil
	}
	if err := w.closeSpan(ctx); err != nil { // its barrier measures the leader's clock afresh
		return err
	}
	term, _, latest := w.g.Sequencer.LogTime(w.g.firstByte(&w.span))
	if renewed = w.view.Renewed; term != renewed.Term || latest >= renewed.Written {
		return nil
	}
	if slices.ContainsFunc(w.found.Answers, func(a rollcall.Answer) bool { return a.Last == renewed.Position && w.hadLaterFetch(&a) }) {
		return nil
	}
	return w.widenSpan(ctx, w.span.FirstByte(), renewed.Position-1)
}

// beginWrite notes the time at which the last write of a read's answer begins, unless that has been done.
func (r *Receipt) beginWrite() {
	if !r.writeBegan.IsZero() {
		return
	}
	if r.writeBegan = time.Now(); r.again.Fetch {
		r.roll.NoteAnswer(r.asAnswer(), r.writeBegan)
	}
}

func (r *Receipt) asAnswer() rollcall.Answer {
	return rollcall.Answer{Session: r.session, First: r.again.First, Last: max(r.again.First, r.lastRecord), Renews: r.renews, ReplacesAll: r.reached >= r.decided}
}

// permits reports whether a read is a fetch that lets the commit write or copy a shard.
func (w *witness) permits(r *session.Counted) bool {
	return r.Fetched && r.Version != 0 && r.Version != r.AsOf &&
		slices.ContainsFunc(w.intent.Writes, func(write readgate.Write) bool { return write.Shard == r.Name || write.From == r.Name })
}

// awaitsAnswer reports whether the commit rests on a fetch whose answer no node had written at the last roll call, and may yet.
func (w *witness) awaitsAnswer() bool {
	if w.asked.IsZero() || w.hasOutcome() || w.asked.Sub(w.g.firstByte(&w.span)) > timing.UnwrittenFor {
		return false
	}
	recent := recentOf(w)
	unwritten := func(at readgate.Position) bool {
		return at > recent && !slices.ContainsFunc(w.found.Answers, func(a rollcall.Answer) bool { return a.First == at || a.Last == at })
	}
	return unwritten(w.view.Renewed.Position) || slices.ContainsFunc(w.view.Reads, func(r session.Counted) bool { return unwritten(r.AsOf) && w.permits(&r) })
}

// dateByAnswer has the commit judged from before a fetch that was written after it arrived, if that could help it.
// Another is left alone, since a later record may be of a fetch that the agent did have.
func (w *witness) dateByAnswer(ctx context.Context, a *rollcall.Answer) error {
	if a.Written <= w.span.FirstByte() || w.hasOutcome() || !w.isHelpedBy(a) {
		return nil
	}
	if err := w.closeSpan(ctx); err != nil || w.hadLaterFetch(a) {
		return err
	}
	return w.widenSpan(ctx, w.span.FirstByte(), a.Last-1)
}

// isHelpedBy reports whether an answer may have replaced a stale read, or permits one of the commit's writes.
func (w *witness) isHelpedBy(a *rollcall.Answer) bool {
	return a.Renews || slices.ContainsFunc(w.view.Reads, func(r session.Counted) bool { return r.AsOf == a.First && w.permits(&r) })
}

// awaitsAcknowledgement reports whether the commit rests on an answer that its client's host had not acknowledged at the last
// roll call. If the agent had that answer before it committed, only a delay of the acknowledgement can be the cause.
func (w *witness) awaitsAcknowledgement() bool {
	return len(w.found.Unacknowledged) > 0 && !w.hasOutcome() && w.asked.Sub(w.g.firstByte(&w.span)) < timing.SettleWait &&
		slices.ContainsFunc(w.found.Unacknowledged, func(a rollcall.Answer) bool { return w.isHelpedBy(&a) })
}

// dateByUnacknowledged treats those answers as written after the commit arrived, once that wait is over.
func (w *witness) dateByUnacknowledged(ctx context.Context) error {
	for _, a := range w.found.Unacknowledged {
		a.Written = math.MaxInt64
		//sim:plant unacknowledged-answer-permits skip
		if err := w.dateByAnswer(ctx, &a); err != nil {
			return err
		}
	}
	return nil
}

// hadLaterFetch reports whether a later fetch of an answer's shard or part was written before the commit arrived, and is known
// to have been delivered. Unless a decision overtook it, that one replaces and permits all that the answer does.
func (w *witness) hadLaterFetch(a *rollcall.Answer) bool {
	isReadOf := func(a *rollcall.Answer, r *session.Counted) bool { // an offer's read can share a fetch's position
		return r.AsOf == a.First && r.Fetched && r.Echo == 0 && !r.Listing
	}
	i := slices.IndexFunc(w.view.Reads, func(r session.Counted) bool { return isReadOf(a, &r) })
	if i < 0 || w.found.Missing { // a missing node may have written another renewal, which the session has since forgotten
		return false
	}
	return slices.ContainsFunc(w.view.Reads[i+1:], func(r session.Counted) bool {
		inTime := func(later rollcall.Answer) bool {
			return isReadOf(&later, &r) && later.ReplacesAll && later.Written <= w.span.FirstByte()
		}
		return r.Subject == w.view.Reads[i].Subject && r.RequestID == 0 && slices.ContainsFunc(w.found.Answers, inTime)
	})
}

// mended returns the fetches that were answered in time and have replaced all the older reads of their shards.
// Those count all the same if a late answer of another shard has moved the commit's span to before them.
func (w *witness) mended() (fetches []readgate.Read) {
	if !w.span.Wide() || w.found.Missing {
		return nil
	}
	for _, a := range w.found.Answers {
		if !a.ReplacesAll || a.Written > w.span.FirstByte() {
			continue
		}
		i := slices.IndexFunc(w.view.Reads, func(r session.Counted) bool { return r.AsOf == a.First && r.Echo == 0 && r.Whole() })
		if i < 0 {
			continue
		}
		fetch := w.view.Reads[i].Read
		if !slices.ContainsFunc(w.view.Reads, func(r session.Counted) bool {
			return r.Subject == fetch.Subject && r.Version != fetch.Version && (r.Until == 0 || r.Retired)
		}) {
			fetches = append(fetches, fetch)
		}
	}
	return fetches
}
