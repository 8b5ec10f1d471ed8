// Package commit is the loop that takes one commit to its answer: it gathers facts, decides, stages and submits.
//
// The rules are in package judge, and all that waits is behind the four interfaces here. So this is the whole of a commit's order of events.
package commit

import (
	"context"
	"errors"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/judge"
	"readgate/internal/core/sequencer"
)

// A Witness finds out which of its session's reads count for the commit, and whether its key has been used.
type Witness interface {
	// Testify puts that in the facts, with the cluster's rules. It holds a roll call first if other nodes may know more than the log.
	Testify(context.Context, *judge.Facts) error
	// KeyIsUsed reports whether the key has an outcome, or had one that is no longer kept.
	KeyIsUsed() bool
	// Follow learns what the sequencer's answer says of the session, the rules and the token.
	Follow(context.Context, *Attempt) error
}

// A Gatherer finds out the facts about shards.
type Gatherer interface {
	// Begin comes before each judgement. It gives the facts their subjects, with what the node has at hand.
	Begin(context.Context)
	// Meet meets a judgement's need. It may fail with ErrOvertaken.
	Meet(context.Context, *judge.Judgement) error
	// Follow learns what the sequencer's answer says of the subjects.
	Follow(context.Context, *Attempt) error
}

// An Orderer gets a judgement its place in the order.
type Orderer interface {
	// Stage stores the blobs that a judgement needs, and makes its operation. It may fail with ErrOvertaken.
	Stage(context.Context, *judge.Judgement) error
	// Submit returns the sequencer's answer to that. It returns nil if a convoy has sent the commit back without one.
	Submit(context.Context) (*Attempt, error)
}

// A Teller makes the commit's answer. What that tells of any shard is a read, which it records first (rule 1).
type Teller interface {
	// Tell answers from an attempt that has been placed.
	Tell(context.Context, *Attempt) (readgate.Outcome, error)
	// Replay answers from the key's outcome.
	Replay(context.Context) (readgate.Outcome, error)
}

// An Attempt is a judgement and the sequencer's answer to it.
type Attempt struct {
	Judgement *judge.Judgement
	submit.Answer
}

// ErrOvertaken says that a subject has changed while facts were being gathered, so that the commit has to be judged afresh.
var ErrOvertaken = errors.New("a subject has changed")

// A Loop serves one commit at a time. Set its exported fields before its first use.
type Loop struct {
	Intent   *judge.Intent
	Facts    *judge.Facts
	Witness  Witness
	Gatherer Gatherer
	Orderer  Orderer
	Teller   Teller

	judgement judge.Judgement
	// early is set if Prepare has been called, and err is what came of that.
	early bool
	err   error
}

// Run returns the commit's outcome. A judgement rests on what the node knows, and the sequencer places it only if
// that is still true. Mostly it is, and the loop runs once. A rejection is an outcome, and a refusal is an error.
func (l *Loop) Run(ctx context.Context) (readgate.Outcome, error) {
	for err := l.prepareFirst(ctx); ; err = l.prepare(ctx) {
		if err != nil {
			return readgate.Outcome{}, err
		} else if l.Witness.KeyIsUsed() {
			return l.Teller.Replay(ctx)
		}
		attempt, err := l.submit(ctx)
		if err != nil {
			return readgate.Outcome{}, err
		} else if attempt.isFinal() {
			return l.Teller.Tell(ctx, attempt)
		}
	}
}

// prepare judges the commit and stages the result, unless its key has been used.
func (l *Loop) prepare(ctx context.Context) error {
	if err := l.Witness.Testify(ctx, l.Facts); err != nil || l.Witness.KeyIsUsed() {
		return err
	}
	l.Facts.Forget()
	l.Gatherer.Begin(ctx)
	for j := &l.judgement; ; {
		var err error
		if judge.Decide(l.Intent, l.Facts, j); j.Kind == judge.Lack && j.Need&metBySubmitting == 0 {
			err = l.Gatherer.Meet(ctx, j)
		} else if err = l.Orderer.Stage(ctx, j); err == nil {
			return nil
		}
		if errors.Is(err, ErrOvertaken) {
			l.Facts.Forget()
		} else if err != nil {
			return err
		}
	}
}

// metBySubmitting are the needs that only the sequencer, or a convoy on its way there, can meet.
const metBySubmitting = judge.NeedFence | judge.NeedConvoy

// submit has the sequencer check and place what has been staged, and refreshes any fact that it could not confirm.
func (l *Loop) submit(ctx context.Context) (*Attempt, error) {
	attempt, err := l.Orderer.Submit(ctx)
	if attempt == nil || err != nil {
		return nil, err
	} else if err := l.Witness.Follow(ctx, attempt); err != nil {
		return nil, err
	}
	return attempt, l.Gatherer.Follow(ctx, attempt)
}

func (a *Attempt) isFinal() bool {
	return a != nil && a.Status == sequencer.Placed && a.Judgement.Kind != judge.Lack
}

// Prepare takes Run's first step ahead of it, so that the operations of many commits can share a round. It reports whether one has been staged.
func (l *Loop) Prepare(ctx context.Context) (staged bool) {
	l.early, l.err = true, l.prepare(ctx)
	return l.err == nil && !l.Witness.KeyIsUsed()
}

func (l *Loop) prepareFirst(ctx context.Context) error {
	if l.early {
		return l.err
	}
	return l.prepare(ctx)
}

// Reset readies the loop for another commit.
func (l *Loop) Reset() {
	l.judgement.Reset()
	l.Facts.Reset()
	l.early, l.err = false, nil
}
