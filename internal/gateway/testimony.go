package gateway

// This file has the witness as the commit's loop sees it.

import (
	"context"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/commit"
)

// Testify implements commit.Witness.
func (w *witness) Testify(ctx context.Context, f *judge.Facts) (err error) {
	if w.view == nil {
		err = w.begin(ctx)
	}
	if err != nil || w.hasOutcome() {
		return err
	}
	if err := w.checkRoom(); err != nil {
		return err
	}
	if err := w.consult(ctx); err != nil || w.hasOutcome() {
		return err
	}
	o, err := w.adoptRules(ctx)
	if o == nil {
		o, err = w.checkRestore(ctx)
	}
	if err != nil {
		return err
	}
	if f.Rules, f.Barred, f.Deferred = w.judgedBy, nil, false; o != nil {
		f.Barred, f.Deferred = o.refusal, o.refusal == nil
	}
	w.describe(f)
	return nil
}

// describe puts the witness's view in the facts.
func (w *witness) describe(f *judge.Facts) {
	accepted := event.Decision{Effect: event.Accepted}
	w.noteWitnesses(&accepted)
	f.Floor, f.Testimony = readgate.Position(w.g.shown(0)), w.testimony()
	f.Unheard, f.SparesForgiven, f.BesideCopy, f.Version = w.unheard, accepted.SparesForgiven, accepted.BesideCopy, accepted.Version
	f.Unwitnessed, f.Mended = accepted.Unwitnessed, w.mended()
	w.setAsideChosen(f)
}

// KeyIsUsed implements commit.Witness.
func (w *witness) KeyIsUsed() bool { return w.hasOutcome() }

// Follow implements commit.Witness.
func (w *witness) Follow(ctx context.Context, a *commit.Attempt) error {
	if !a.IsFinal() { // whatever has been found wanting is looked up again, at a position that replicas have yet to reach
		w.goAlone()
	}
	if err := w.followAnswer(ctx, &a.Answer, a.Judgement.Claims.Fetches); err != nil {
		return err
	}
	switch a.Status {
	case sequencer.Outdated:
		return w.awaitRules(ctx)
	case sequencer.Lapsed, sequencer.Doubted:
		return w.right.Recheck(ctx, a.Result)
	}
	return nil
}

// endsWithClient reports whether the client can call the commit off by hanging up,
// having no key with which to learn its outcome.
func (w *witness) endsWithClient() bool { return w.clientKey == "" && w.hungUp != nil }
