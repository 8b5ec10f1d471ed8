// Package commit is the loop that takes one commit to its answer: it gathers facts, decides, stages and submits.
//
// The rules are in package judge, and all that waits is behind the four interfaces here. So this is the whole of a commit's order of events.
// The loop can stop where a Witness or an Orderer would wait, and go on later on any goroutine. A commit that waits is then only a state.
package commit

import (
	"context"
	"errors"

	"readgate"
	"readgate/internal/base/assert"
	"readgate/internal/base/trail"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/judge"
	"readgate/internal/core/sequencer"
)

// A Witness finds out which of its session's reads count for the commit, and whether its key has been used.
type Witness interface {
	// Testify puts that in the facts, with the cluster's rules. It holds a roll call first if other nodes may know more than the log.
	// It may then fail with ErrParked, and is called again once that is over.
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

// An Orderer gets a judgement its place in the order. In place of waiting, either method
// may fail with ErrParked. It is then called again, with the same judgement, once that wait is over.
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

// ErrParked says that a step has begun to wait for something, and needs no goroutine meanwhile.
var ErrParked = errors.New("the commit is parked")

// A Loop serves one commit at a time. Set its exported fields before its first use.
type Loop struct {
	Intent   *judge.Intent
	Facts    *judge.Facts
	Witness  Witness
	Gatherer Gatherer
	Orderer  Orderer
	Teller   Teller
	Trail    *trail.Trail // may be nil

	next      step
	judgement judge.Judgement
	// Once the loop has ended it has an attempt that is final, or an error, or else a key that has been used.
	attempt *Attempt
	err     error
}

// A step is what a loop does next.
type step uint8

const (
	testifying step = iota
	deciding
	staging
	submitting
	ended
)

// Advance takes steps until the commit is parked or lacks only its Answer, and reports which. A judgement rests on what
// the node knows, and the sequencer places it only if that is still true. Mostly it is, and each step but deciding is taken once.
func (l *Loop) Advance(ctx context.Context) (parked bool) {
	for l.next != ended {
		next, err := l.take(ctx, l.next)
		switch l.time(); {
		case err == nil:
			l.next = next
		case errors.Is(err, ErrParked):
			return true
		case errors.Is(err, ErrOvertaken):
			l.Facts.Forget()
			l.next = deciding
		default:
			l.next, l.err = ended, err
		}
	}
	return false
}

// time tells the trail of the step that has just been taken.
func (l *Loop) time() {
	switch j := &l.judgement; {
	case l.next != deciding:
		l.Trail.End([...]trail.Step{testifying: trail.Session, staging: trail.Stage, submitting: trail.OwnRound}[l.next])
	case j.Need&(judge.NeedBases|judge.NeedContent) != 0:
		l.Trail.End(trail.Content)
	default:
		l.Trail.End(trail.Heads)
	}
}

// take takes one step, and returns the one that follows.
func (l *Loop) take(ctx context.Context, s step) (step, error) {
	switch j := &l.judgement; s {
	case testifying:
		if err := l.Witness.Testify(ctx, l.Facts); err != nil || l.Witness.KeyIsUsed() {
			return ended, err
		}
		l.Facts.Forget()
		l.Gatherer.Begin(ctx)
		return deciding, nil
	case deciding:
		if judge.Decide(l.Intent, l.Facts, j); j.Kind == judge.Lack && j.Need&metBySubmitting == 0 {
			return deciding, l.Gatherer.Meet(ctx, j)
		}
		return staging, nil
	case staging:
		return submitting, l.Orderer.Stage(ctx, j)
	default:
		return l.submit(ctx)
	}
}

// metBySubmitting are the needs that only the sequencer, or a convoy on its way there, can meet.
const metBySubmitting = judge.NeedFence | judge.NeedConvoy

// submit has the sequencer check and place what has been staged, and refreshes any fact that it could not confirm.
func (l *Loop) submit(ctx context.Context) (step, error) {
	attempt, err := l.Orderer.Submit(ctx)
	if attempt == nil || err != nil {
		return testifying, err
	} else if err := l.Witness.Follow(ctx, attempt); err != nil {
		return ended, err
	} else if err := l.Gatherer.Follow(ctx, attempt); err != nil || !attempt.IsFinal() {
		return testifying, err
	}
	l.attempt = attempt
	return ended, nil
}

// IsFinal reports whether the commit is answered from this attempt.
func (a *Attempt) IsFinal() bool {
	return a.Status == sequencer.Placed && a.Judgement.Kind != judge.Lack
}

// Answer returns the outcome of a commit that Advance has not parked. A rejection is an outcome, and a refusal is an error.
func (l *Loop) Answer(ctx context.Context) (readgate.Outcome, error) {
	assert.That(l.next == ended, "a commit is answered once its loop has ended")
	switch {
	case l.err != nil:
		return readgate.Outcome{}, l.err
	case l.attempt == nil:
		return l.Teller.Replay(ctx)
	}
	return l.Teller.Tell(ctx, l.attempt)
}

// Reset readies the loop for another commit.
func (l *Loop) Reset() {
	l.judgement.Reset()
	l.Facts.Reset()
	l.next, l.attempt, l.err = testifying, nil, nil
}
