package gateway

import (
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/trail"
	"readgate/internal/base/wait"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/arrival"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/gateway/commit"
	"readgate/internal/gateway/rollcall"
)

// A node may know things about a commit that the log does not: that it is a retry, that its session has cancelled a call or dropped
// an answer, and when an answer was written. Package rollcall brings those here. A retry is then dated by its first copy, and
// a notice or a take-back is logged before the commit.

// consult comes before each judgement, since a new view may give new cause. It may take another view, or park the commit.
func (w *witness) consult(ctx context.Context) error {
	if w.intent.Policy == judge.Force {
		return nil
	}
	if err := checkShortBody(w); err != nil {
		return err
	}
	if w.asking != nil { // it has been parked
		if err := w.hearOut(ctx); err != nil {
			return err
		}
	}
	for w.isSentBack || w.asked.IsZero() && (w.short != nil || w.isSuspect() || w.mayOvertake()) || w.outgrewShortlist() ||
		w.awaitsAnswer() || w.awaitsLateAnswer() || w.awaitsAcknowledgement() {
		if w.awaitsAcknowledgement() {
			if w.goAlone(); !wait.For(ctx, timing.MaxDatingError/2) {
				return ctx.Err()
			}
		}
		//sim:probe commit asked the other nodes
		if err := w.ask(ctx); err != nil {
			return err
		}
	}
	if err := checkShortBody(w); err != nil {
		return err
	}
	for i := range w.found.Doubts {
		if d := &w.found.Doubts[i]; d.Call == 0 && !w.hasOutcome() {
			if err := w.dateBy(ctx, d); err != nil {
				return err
			}
		}
	}
	for i := range w.found.Answers {
		if err := w.dateByAnswer(ctx, &w.found.Answers[i]); err != nil {
			return err
		}
	}
	if err := w.dateByUnacknowledged(ctx); err != nil {
		return err
	}
	return w.dateByRenewal(ctx)
}

func (w *witness) ask(ctx context.Context) (err error) {
	if w.asked.IsZero() {
		w.firstAsked = time.Now()
	} else if keepCopies(w); !w.isSentBack {
		w.beforeWaiting()
		if err := pause(ctx); err != nil {
			return err
		}
	}
	w.shortlist, w.shortlistFits, w.isSentBack = w.chooseShortlist(), true, false
	w.asked = time.Now()
	if w.g.askCounts.add(&w.shortlist, event.ServerOf(w.g.Self)); w.shortlist.IsEmpty() && !w.hasHeardDoubts() {
		//sim:probe commit asked nobody
		w.found = w.g.roll.Skip(&w.shortlist)
		w.found.Doubts = w.keptCopies
		return heedFindings(ctx, w)
	}
	w.trail.End(trail.Session)
	if w.short != nil && w.hasCopies() { // its node may be cut off while it waits for marks
		arrival.NoteWaiting(w.g.arrivals, w.keyHash)
	}
	w.endSpanSoon()
	w.asking = w.g.roll.Begin(new(w.inquiry()))
	if waker := w.parking.untilWoken(); waker != nil {
		//sim:probe commit was parked for its roll call
		w.asking.Then(waker)
		return commit.ErrParked
	}
	return w.hearOut(ctx)
}

// heedFindings logs what the other nodes have yet to, and takes a new view if that or their silence calls for one.
func heedFindings(ctx context.Context, w *witness) error {
	takeSightings(w)
	if err := w.logNotices(ctx); err != nil || !w.doubtsForgiven() {
		return err
	}
	if err := w.closeSpan(ctx); err != nil {
		return err
	}
	return w.look(ctx, max(w.span.To(), w.view.KeyAt))
}

func (w *witness) inquiry() rollcall.Inquiry {
	// Before version 10 no wait for marks comes first, as one did in release 9. So a slow node gets its whole time.
	isBrief := !w.isSuspect() && !w.view.Cancellable && w.g.Directory.Version() >= 10
	tags := questionTags(w, make([]arrival.Tag, 0, usualTags+1))
	if w.short != nil {
		tags = append(tags, w.short.Tag())
	}
	return rollcall.Inquiry{
		Session: w.session, FirstByte: w.g.firstByte(&w.span), Tags: tags, Brief: isBrief, Shortlist: w.shortlist,
		Insists: w.holders != nil,
	}
}

// hearOut takes the findings of the calls that are under way, and asks again until they will do.
func (w *witness) hearOut(ctx context.Context) (err error) {
	asking := w.asking
	w.asking = nil
	var q rollcall.Inquiry
	for ; ; asking = w.g.roll.Begin(&q) {
		if w.found, err = w.g.roll.Finish(ctx, asking, w.goAlone); err != nil {
			return err
		}
		q, w.shortlist = asking.Inquiry, asking.Shortlist
		w.found.Doubts = append(w.found.Doubts, w.keptCopies...)
		if !w.doubtsForgiven() || !mayYetHaveWitness(ctx, w) {
			break
		} else if w.goAlone(); !wait.For(ctx, timing.MaxDatingError) {
			return ctx.Err()
		}
	}
	if w.found.Slow && !w.hasOutcome() {
		w.goAlone()
		if err := w.g.roll.Trace(ctx, q, w.asked, w.restsOn(), &w.found); err != nil {
			return err
		}
	}
	w.trail.End(trail.RollCall)
	return heedFindings(ctx, w)
}

// awaitsLateAnswer is awaitsAnswer for a fetch that is recent only by its second record.
func (w *witness) awaitsLateAnswer() bool {
	firstByte := w.g.firstByte(&w.span)
	if len(w.view.Late) == 0 || w.asked.IsZero() || w.hasOutcome() || w.asked.Sub(firstByte) > timing.UnwrittenFor {
		return false
	}
	recent := recentOf(w)
	return slices.ContainsFunc(w.view.Late, func(f session.LateFetch) bool {
		return f.Last > recent && !w.found.Names(f.First) && hasFetch(w.restsOn(), f.First)
	})
}

// isSuspect reports whether there is a sign that the commit may have been planned on a stale read.
func (w *witness) isSuspect() bool {
	return w.view.Renewed.Position != 0 || w.mayRestOnForgiven() || w.hasHeardDoubts() || w.holders != nil
}

// mayOvertake reports whether some node may know of something that bears on the commit, and that has yet to reach the log or this node.
func (w *witness) mayOvertake() bool {
	changed := w.view.Changed
	if w.view.Len() == 0 && w.scope() != readgate.ScopeCommit { // it has written only blindly since its last reset
		changed = w.view.Reset
	}
	return w.view.Cancellable || changed != 0 && w.hasCopies() && w.g.arrivals.HasForgotten() || changed > w.g.Sequencer.ReachedBy(w.g.firstByte(&w.span).Add(-timing.NewsWithin)) ||
		slices.ContainsFunc(w.view.Reads, func(r session.Counted) bool { return w.permits(&r) }) || len(w.grounds()) > 0 // a download can be dropped much later
}

// tags appends those that a doubt about the commit may have.
func (w *witness) tags(tags []arrival.Tag, bySender bool) []arrival.Tag {
	if tags = append(tags, arrival.Tag{ID: w.session}); w.hasCopies() {
		tags = append(tags, arrival.Tag{ID: w.keyHash})
	}
	if bySender && w.source != (arrival.Source{}) {
		if tags = append(tags, arrival.NoticesFrom(w.source.Sender)); w.hasCopies() {
			tags = append(tags, arrival.CopiesFrom(w.source.Sender, w.source.Path, w.clientKey))
		}
	}
	if bySender && w.view.Cancellable {
		tags = appendSenders(tags, w.view.Senders)
	}
	return tags
}

// usualTags is how many a commit with a key asks about.
const usualTags = 7

// questionTags is tags for a question to the nodes, which also finds the requests that never showed who sent them.
func questionTags(w *witness, tags []arrival.Tag) []arrival.Tag {
	tags = w.tags(tags, true)
	if w.source.Origins[0] != 0 && (w.hasCopies() || w.view.Cancellable) {
		tags = appendSenders(tags, w.source.Origins[:])
	}
	return tags
}

func (w *witness) hasHeardDoubts() bool {
	var room [4]arrival.Tag
	bySession, bySender := w.g.arrivals.MayHaveHeard(w.span.FirstByte())
	return (bySession || bySender) &&
		slices.ContainsFunc(w.g.arrivals.Heard(time.Now(), w.tags(room[:0], bySender)), func(d arrival.Doubt) bool { return !d.Logged })
}

// dateBy has the commit judged from the arrival of a copy at another node, if that may make a difference.
func (w *witness) dateBy(ctx context.Context, first *arrival.Doubt) error {
	from := func() readgate.Position {
		if first.Placed || !first.Dated {
			return first.From
		}
		return max(first.From, w.g.Sequencer.ReachedBy(w.g.arrivals.Time(first.FirstByte)))
	}
	if max(w.view.Changed, w.view.Cutoff) <= from() || first.Digest != (arrival.Digest{}) && !w.matches(&event.Outcome{Digest: first.Digest, Hash: event.Highway}) {
		return nil
	}
	if err := w.closeSpan(ctx); err != nil { // after which the node knows more of the order's past
		return err
	}
	//sim:probe retry dated by a copy at another node
	return w.widenSpan(ctx, first.FirstByte, from())
}

// closeSpan ends the commit's span at its barrier, unless it has an end.
func (w *witness) closeSpan(ctx context.Context) error {
	if w.span.Closed() {
		return nil
	}
	w.beforeWaiting()
	if err := w.barrier.Await(ctx); err != nil {
		return err
	}
	return w.fenceAt(ctx, w.barrier.span.To(), w.view.KeyAt)
}

// widenSpan has a commit whose span is closed judged from an earlier position.
func (w *witness) widenSpan(ctx context.Context, firstByte time.Duration, from readgate.Position) error {
	if from >= w.judgedFrom() || w.hasOutcome() {
		return nil
	}
	w.span.Widen(firstByte, from)
	w.dropBarrier() // any reads that it holds are for the later arrival
	return w.look(ctx, max(w.span.To(), w.view.KeyAt))
}

// logNotices puts the cancellations among the commit's doubts in the log, unless they are there, and the take-backs too.
func (w *witness) logNotices(ctx context.Context) error {
	if len(w.found.Doubts)+len(w.found.TakeBacks) == 0 { // which spares the usual commit an allocation
		return nil
	}
	var notices []arrival.Doubt
	var ops submit.Ops
	for _, n := range w.found.Doubts {
		ends := func(d arrival.Doubt) bool { return d.Ends(&n) }
		switch {
		case n.Call == 0, slices.ContainsFunc(w.found.Doubts, ends), slices.ContainsFunc(notices, ends):
		case w.view.HasNotice(n.Call, n.After):
			w.g.withdrawNotice(n)
		default:
			n.Logged = true
			notices = append(notices, n)
			ops.Add(noticeOp(w.session, &event.Notice{Call: n.Call}))
		}
	}
	for i := range w.found.TakeBacks {
		ops.Add(Receipt{session: w.session, read: w.found.TakeBacks[i].Receipt}.op(event.KindBroken))
	}
	count := len(notices) + len(w.found.TakeBacks)
	if count == 0 {
		return nil
	}
	w.goAlone()
	if err := w.g.Sequencer.SubmitAll(ctx, &ops, false); err != nil {
		return err
	}
	var last readgate.Position
	for i := range count {
		if ops.Answer(i).Status == sequencer.Shed {
			return errShed
		}
		last = max(last, ops.Answer(i).Position)
	}
	for _, n := range notices {
		w.g.withdrawNotice(n)
	}
	if err := w.closeSpan(ctx); err != nil { // or the new view would have reads from after the commit's arrival
		return err
	}
	return w.look(ctx, max(last, w.span.To()))
}
