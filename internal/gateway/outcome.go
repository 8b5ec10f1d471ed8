package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/commit"
	"readgate/internal/net/wire"
)

// A teller makes a commit's answer, and records what that tells its session of any shard; see revealed.go.
type teller struct {
	g        *Gateway
	request  *witness
	surveyor *surveyor
	in       *judge.Intent
	facts    *judge.Facts

	// These are as in a CommitRequest.
	call    event.CallID
	arrived time.Time

	permits []judge.Permit // of the judgement that has been placed
	line    *event.Fact    // set once the commit has taken a line
}

// Tell implements commit.Teller.
func (t *teller) Tell(ctx context.Context, a *commit.Attempt) (readgate.Outcome, error) {
	j, at := a.Judgement, a.Position
	if len(a.Rejection) == 0 && t.tellsOfShards(j) {
		t.request.goAlone()
	}
	if t.permits = j.Permits; len(a.Rejection) > 0 {
		return t.tellRejection(a.Rejection, at)
	} else if j.Kind == judge.Refuse {
		return readgate.Outcome{}, cmp.Or[error](t.reveal(ctx, j.Reveals, at), j.Refusal)
	} else if j.Kind == judge.Accept {
		outcome := t.outcome(&j.Outcome, at, nil)
		outcome.Crowd = t.crowd()
		return outcome, nil
	}
	absent, err := t.revealUnread(ctx, &j.Outcome, at, false)
	if err = cmp.Or(err, t.revealMismatches(ctx, &j.Outcome)); err == nil && j.Outcome.Fact != nil {
		err = t.tellFinding(ctx, j.Outcome.Fact, at)
	}
	if err == nil {
		err = hidePurged(ctx, t.request, &j.Outcome, at)
	}
	if err != nil {
		return readgate.Outcome{}, err
	}
	return t.outcome(&j.Outcome, at, absent), nil
}

// tellsOfShards reports whether the answer from a judgement may have to be recorded first.
func (t *teller) tellsOfShards(j *judge.Judgement) bool {
	o := &j.Outcome
	return j.Reveals != nil || j.Kind == judge.Reject && (o.Verdict == readgate.UnreadTarget || o.Fact != nil || judge.ToldVersions(t.in, o) != nil)
}

// tellRejection answers with the decision that the sequencer has placed instead of the judgement's.
func (t *teller) tellRejection(body []byte, at readgate.Position) (readgate.Outcome, error) {
	var decision event.Decision
	var outcome event.Outcome
	if wire.Unmarshal(body, &decision) != nil || wire.Unmarshal(decision.Outcome, &outcome) != nil {
		return readgate.Outcome{}, errUnavailable
	}
	return t.outcome(&outcome, at, nil), nil
}

// tellFinding records what a failed add or take has found. That is news unless the session has a current read of the whole
// shard, which implies it. But a commit with a blind write always records it as news: such a commit
// may be no decision, and the fact must still count after a later fetch has replaced that read.
func (t *teller) tellFinding(ctx context.Context, fact *event.Fact, at readgate.Position) error {
	shows := func(target judge.Target) bool {
		s := &t.facts.Subjects[target.Subject]
		return s.Name == fact.Subject.Name && s.Counted() && !s.Moved()
	}
	if slices.ContainsFunc(t.permits, func(p judge.Permit) bool { return p.Blind }) || !slices.ContainsFunc(t.facts.Targets, shows) {
		return t.tell(ctx, event.Read{Fact: fact, Outcome: at})
	}
	return t.reveal(ctx, []event.Fact{*fact}, at) // as a refusal's read, it is replaced by the same fetch as the read that implies it
}

// tell records that the session is about to learn the fact of an outcome.
// It fails with a 503, whose retry is a replay and comes here again.
func (t *teller) tell(ctx context.Context, read event.Read) error {
	//sim:plant unrecorded-fact insert return nil
	read.Receipt, read.FirstHand = event.Receipt{Subject: read.Fact.Subject, RequestID: newRequestID()}, !t.request.hasOutcome()
	answer, err := t.g.Sequencer.Submit(ctx, &sequencer.Op{Events: []event.Event{event.New(event.KindRead, t.request.session, &read)}}, nil)
	if err != nil || answer.Status != sequencer.Placed {
		return errUnavailable
	}
	if read.Fact.Subject.Listing && t.in.Take != nil && t.request.toldOf != nil {
		return t.revealOfTake(ctx, nil, read.Outcome, false)
	}
	return nil
}

// tellAgain records, as tell does, that a replay is about to show the session a fact.
func (t *teller) tellAgain(ctx context.Context, fact *event.Fact, outcome readgate.Position) error {
	read := event.Read{Fact: fact, Outcome: outcome}
	if fact.Subject.Listing {
		now, err := t.g.barrier(ctx)
		if err == nil {
			read.Inherited, err = t.request.findInherited(ctx, []readgate.Read{{Subject: fact.Subject, Version: outcome}}, now)
		}
		if err != nil {
			return errUnavailable
		}
	}
	return t.tell(ctx, read)
}

var (
	errKeyExpired = &readgate.Refusal{
		Code:   readgate.KeyExpired,
		Detail: "The outcome of this Idempotency-Key is no longer held and this request applied nothing; stop, and start again with empty memory.",
	}
	errKeyReused = &readgate.Refusal{
		Code:   readgate.KeyReused,
		Detail: "This Idempotency-Key was used for a different request and nothing was applied; send this one with a new key.",
	}
)

// Replay implements commit.Teller. The outcome may be this very request's: an earlier round whose result was lost.
func (t *teller) Replay(ctx context.Context) (readgate.Outcome, error) {
	w := t.request
	if w.goAlone(); w.view.Expired && t.in.Policy != judge.Force && w.quarantined() {
		if err := w.keepPruned(ctx); err != nil {
			return readgate.Outcome{}, err
		}
	}
	if err := t.lookBeforeReplay(ctx); err != nil {
		return readgate.Outcome{}, err
	}
	held, at := w.view.Outcome, w.view.Decided
	if held == nil {
		return readgate.Outcome{}, errKeyExpired
	} else if !w.matches(held) {
		return readgate.Outcome{}, errKeyReused
	} else if err := cmp.Or(t.fetchAttached(ctx, held), hidePurged(ctx, w, held, at)); err != nil {
		return readgate.Outcome{}, err
	}
	if held.Verdict != readgate.Accepted && held.Fact != nil && t.in.Policy != judge.RejectOnly {
		if err := t.tellAgain(ctx, held.Fact, at); err != nil {
			return readgate.Outcome{}, err
		}
	}
	absent, err := t.revealUnread(ctx, held, at, true)
	if err := cmp.Or(err, t.revealMismatches(ctx, held)); err != nil {
		return readgate.Outcome{}, err
	}
	return t.outcome(held, at, absent), nil
}

// lookBeforeReplay brings the view and its subjects up to date if a replay may tell of a shard. What it must record depends on
// the reads that count, and no round at the sequencer confirms the view of a replay.
func (t *teller) lookBeforeReplay(ctx context.Context) error {
	w, namesVersions := t.request, slices.ContainsFunc(t.in.Writes, func(w readgate.Write) bool { return w.RestsOn != nil })
	if o := w.view.Outcome; o == nil || o.Verdict != readgate.UnreadTarget && (o.Verdict != readgate.StaleRead || !namesVersions) {
		return nil
	}
	w.beforeWaiting()
	now, err := t.g.barrier(ctx)
	if err == nil {
		err = w.look(ctx, now)
	}
	if err == nil {
		w.describe(t.facts)
		t.surveyor.adoptView(ctx)
	}
	return err
}

func (t *teller) outcome(o *event.Outcome, at readgate.Position, absent []string) readgate.Outcome {
	taken := o.Taken
	if o.Verdict == readgate.Accepted && o.Fact != nil {
		t.line = o.Fact
		_, taken = o.Fact.Subject.Question.Split()
	}
	return readgate.Outcome{
		Verdict: o.Verdict, Position: at, Stale: t.shownReads(o.Stale, at), Shards: o.Shards, ToRead: t.toRead(o, absent), Taken: taken,
		Replayed: o.RequestID != t.request.requestID, Undelivered: o.Undelivered, Cancelled: o.Cancelled, Observed: o.Observed, Merged: o.Merged, NotMerged: o.NotMerged,
	}
}

func (t *teller) needsNoRead(w *readgate.Write) bool {
	return t.in.NeedsNoRead(w, cmp.Or(t.request.judgedBy, t.g.rules()))
}

// toRead returns the shards that an agent must fetch after an unread_target. It leaves out those
// that are absent or whose writes need no read, which the outcome has if its view was partial.
func (t *teller) toRead(o *event.Outcome, absent []string) []string {
	if o.Verdict != readgate.UnreadTarget || t.in.Take != nil {
		return nil
	}
	waived := map[string]bool{}
	for i := range t.in.Writes {
		waived[t.in.Writes[i].Shard] = t.needsNoRead(&t.in.Writes[i])
	}
	for _, shard := range absent {
		waived[shard] = true
	}
	return slices.DeleteFunc(slices.Clone(o.Shards), func(shard string) bool { return waived[shard] })
}

// crowd returns the sign, if there is one, that an accepted commit came from one of several agents under one
// name. Only a write of the whole shard counts, since edits and appends are made on the current text and lose nothing.
func (t *teller) crowd() *readgate.Crowd {
	for i := range t.in.Writes {
		if s := t.facts.SubjectOf(i); s.Replaced && len(s.Reads) == 1 && s.Reads[0].Crowd > 0 {
			return &readgate.Crowd{Shard: t.in.Writes[i].Shard, Writes: int(s.Reads[0].Crowd)}
		}
	}
	return nil
}
