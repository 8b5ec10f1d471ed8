package gateway

import (
	"context"
	"time"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/judge"
	"readgate/internal/core/record"
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/commit"
	"readgate/internal/gateway/convoy"
	"readgate/internal/gateway/maker"
)

// An orderer takes a commit's judgements to the sequencer: in a round, alone, or with a convoy.
//
// A commit without a key must not be applied once its client is seen to have hung up, because that client cannot learn the outcome and
// will plan afresh. What a leader has been sent cannot be called back, however long it then waits for a majority. So such a commit stays
// here until a barrier has shown that there is a majority now, and the client is looked at each time that it is sent. That takes two rounds.
type orderer struct {
	sequencer *submit.Client
	request   *witness
	parking   *parking
	room      *room
	teller    *teller
	facts     *judge.Facts
	maker     *maker.Maker
	rider     *rider

	hadBarrier bool // in a round

	// These are of the latest judgement. heard is set once that has its answer, or err.
	attempt   commit.Attempt
	stored    *maker.Stored
	operation maker.Operation
	heard     bool
	sentAlone bool // it is in room.alone
	err       error
}

// A rider is a commit's side of convoys.
type rider struct {
	convoy.Rider
	// insists is set once the commit asks the leader for a ticket, which gives it precedence over later writers.
	insists bool
}

// Stage implements commit.Orderer.
func (o *orderer) Stage(ctx context.Context, j *judge.Judgement) (err error) {
	w := o.request
	if j.Spends != nil {
		o.sequencer.Post(noticeOp(w.session, j.Spends))
	}
	if o.stored, err = o.maker.Store(ctx, j); err != nil {
		return err
	}
	o.teller.noteVersions(ctx, &j.Outcome)
	if err := o.attachIfLong(ctx, &j.Outcome); err != nil {
		return err
	}
	o.attempt, o.heard = commit.Attempt{Judgement: j}, false
	o.rider.insists = o.facts.Checked && !o.rides()
	j.Claims.Began, j.Claims.Right, j.Claims.Insists, j.Claims.Doubts = w.born, w.allowedBy, o.rider.insists, w.claimOnDoubts()
	if j.Kind != judge.Reject && maker.MayDiffer(&w.intent, o.facts) {
		o.stored.Baseline = o.baseline()
	}
	o.operation = o.maker.Operation(j, o.stored)
	return nil
}

// baseline returns the session's, unless it is too old or the record has lost it.
//
// A record that is over its budget may have dropped it too. Logging the set again for that would only fill the record faster.
func (o *orderer) baseline() *record.Baseline {
	w := o.request
	if b := w.g.sessions.Baseline(w.session); b != nil && w.born-b.Born < record.MaxBaselineAge && b.At > o.facts.Floor {
		return b
	}
	return nil
}

// noteAccept takes the position of an accepted commit.
func (o *orderer) noteAccept(at readgate.Position) {
	o.maker.Accepted(at)
	if w, b := o.request, o.operation.Baseline; b != nil {
		if b.At == 0 {
			b.At, b.Born = at, w.born
		}
		w.g.sessions.KeepBaseline(w.session, b)
	}
}

func (o *orderer) rides() bool { return o.attempt.Judgement.Need == judge.NeedConvoy }

// park has the commit wait without a goroutine, if it can: for the operation that has been staged, or for the barrier that must come before that.
func (o *orderer) park(ctx context.Context) bool {
	switch w, p := o.request, o.parking; {
	case p.round == nil || o.rides():
		return false
	case !w.endsWithClient():
		p.round.add(w.g, w.session, o, &o.operation.Op)
	case w.barrier == nil || !w.barrier.known() && !o.hadBarrier && !p.alone:
		p.round.add(w.g, w.session, (*roundBarrier)(o), &sequencer.Op{})
	default:
		return w.barrier.known() && o.startAlone(ctx)
	}
	o.parking.waits = ForRound
	return true
}

// startAlone is send without the wait. A round cannot be withheld for one of its clients.
func (o *orderer) startAlone(ctx context.Context) bool {
	waker := o.parking.untilWoken()
	if o.sentAlone = waker != nil; o.sentAlone {
		o.room.alone.Add(&o.operation.Op).Unless(o.request.hungUp)
		o.sequencer.Start(ctx, &o.room.alone, false, waker.Wake)
	}
	return o.sentAlone
}

func (o *orderer) hear(answer submit.Answer, err error, _ time.Time) {
	o.attempt.Answer, o.err, o.heard = answer, err, true
}

// A roundBarrier is a commit's barrier as a participant in a round.
type roundBarrier orderer

func (b *roundBarrier) hear(answer submit.Answer, err error, _ time.Time) {
	w := b.request
	if b.hadBarrier, b.err = true, err; w.barrier == nil { // or else that one has come before it
		w.barrier = w.g.arrivedBy(w.span.FirstByte(), answer.Barrier)
	}
}

// Submit implements commit.Orderer.
func (o *orderer) Submit(ctx context.Context) (*commit.Attempt, error) {
	w, a := o.request, &o.attempt
	switch ops := &o.room.alone; {
	case o.sentAlone:
		a.Answer, o.err, o.heard, o.sentAlone = ops.Answer(0), ops.Err(), true, false
		ops.Reset()
	case o.heard || o.err != nil:
	case o.park(ctx):
		return nil, commit.ErrParked
	default:
		w.goAlone()
		o.err = o.send(ctx)
	}
	if w.bill.resent = w.bill.resent || a.Resent; o.err != nil || !o.heard {
		return nil, o.err
	}
	switch a.Status {
	case sequencer.Placed:
		if w.bill.pass.Logged(o.operation.LoggedBytes); a.Judgement.Kind == judge.Accept && len(a.Rejection) == 0 {
			o.noteAccept(a.Position)
		}
	case sequencer.Restage:
		//sim:probe blob staged again
		o.maker.Restage()
		w.goAlone()
		return a, pause(ctx)
	case sequencer.Expired, sequencer.Shed:
		return nil, errShed
	}
	return a, nil
}

// send submits the operation outside any round, unless the commit's client has gone.
func (o *orderer) send(ctx context.Context) (err error) {
	w, a := o.request, &o.attempt
	if w.endsWithClient() {
		if err := w.barrier.Await(ctx); err != nil {
			return err
		}
	}
	if !o.rides() {
		a.Answer, err = o.sequencer.Submit(ctx, &o.operation.Op, w.hungUp)
		o.heard = true
		return err
	}
	trip, err := o.rider.Ride(ctx, a.Judgement, o.stored)
	if w.bill.resent, o.rider.insists = w.bill.resent || trip.Resent, trip.Ticketed; trip.Answer != nil {
		a.Judgement, a.Answer, o.operation, o.heard = trip.Judgement, *trip.Answer, trip.Operation, true
	}
	return err
}
