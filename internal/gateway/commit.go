package gateway

import (
	"context"
	"sync"

	"readgate"
	"readgate/internal/base/trail"
	"readgate/internal/core/judge"
	"readgate/internal/gateway/commit"
	"readgate/internal/gateway/convoy"
	"readgate/internal/gateway/maker"
	"readgate/internal/gateway/take"
)

// Commit decides a commit. A rejection is an outcome, not an error. Follow it in commit.Loop.Advance.
func (g *Gateway) Commit(ctx context.Context, request CommitRequest) (readgate.Outcome, error) {
	var round Round
	c := g.BeginCommit(ctx, &round, request)
	defer c.Release()
	round.Submit(ctx, false)
	return g.FinishCommit(ctx, c)
}

// Committing is a commit that has been begun.
type Committing struct{ parts *commitParts }

// A Wait is what a commit is parked for. It needs no goroutine meanwhile.
type Wait uint8

const (
	// ForNothing means that FinishCommit comes next.
	ForNothing Wait = iota
	// ForRound means that it is in the round. Resume it once that has been heard.
	ForRound
	// ForWake means that its Waker will be called, or just has been. Resume it after that.
	ForWake
)

// BeginCommit judges a commit on what is known, and takes it as far as its first wait. That is mostly for the round.
func (g *Gateway) BeginCommit(ctx context.Context, round *Round, request CommitRequest) Committing {
	c := Committing{g.newCommit(&request)}
	c.Resume(ctx, round)
	return c
}

// Waits returns what the commit waits for.
func (begun Committing) Waits() Wait {
	if begun.parts == nil {
		return ForNothing
	}
	return begun.parts.parking.waits
}

// Resume takes a commit whose wait is over as far as the next, which may be for a round again.
func (begun Committing) Resume(ctx context.Context, round *Round) {
	if c := begun.parts; c != nil {
		c.parking.resume(round)
		c.loop.Advance(ctx)
	}
}

// FinishCommit takes whatever steps a commit has left without parking it, and returns what Commit does. It may take the
// place of Resume. Release the commit once there is no Offer or FetchTaken left to call.
func (g *Gateway) FinishCommit(ctx context.Context, begun Committing) (readgate.Outcome, error) {
	c, w := begun.parts, &begun.parts.witness
	outcome, err := c.run(ctx)
	if err = refusal(w.bill.refusal(err)); w.noteEnd(err) {
		g.pursue(w)
	}
	if w.intent.Echo != 0 {
		g.unechoed.noteEcho(w.allowedBy)
	}
	if err == nil && outcome.Verdict == readgate.Accepted && !outcome.Replayed {
		g.dealing.noteAccept(g.rules(), w.session, w.intent.Writes)
	}
	w.bill.pass.Rest() // a rejection may now be held
	g.runs.noteStale(w.session, outcome.Stale)
	w.noteOutcome(&outcome)
	w.trail.End(trail.Finish)
	c.turn.report(ctx, &outcome, err)
	w.trail.End(trail.Turn)
	return outcome, err
}

// commitParts are the loop of one commit and all that serves it. Each part is given only the others that it needs.
//
// Later commits use the memory again, so the usual one allocates nothing. Nothing in it may be kept
// past Committing.Release, and an outcome never points into it. See journal/flat.md.
type commitParts struct {
	loop  commit.Loop
	facts judge.Facts

	parking  parking
	witness  witness
	room     room
	gatherer gatherer
	orderer  orderer
	teller   teller
	surveyor surveyor
	maker    maker.Maker
	rider    rider
	turn     turnTaker
}

var spareCommits = sync.Pool{New: func() any { return new(commitParts) }}

func (g *Gateway) newCommit(request *CommitRequest) *commitParts {
	c := spareCommits.Get().(*commitParts)
	w, in, f := &c.witness, &c.witness.intent, &c.facts
	c.parking = parking{sharer: request.Sharer, waker: request.Waker}
	w.init(g, request, &c.room)
	w.sharer, w.parking = &c.parking, &c.parking
	c.surveyor = surveyor{g: g, request: w, in: in, f: f}
	c.maker.Begin(&g.makers, maker.Commit{Caller: &c.gatherer, Intent: in, Facts: f, OverDamage: request.OverDamage, AnyFormat: request.Session == RestoreSession})
	c.rider.Rider = convoy.Rider{Station: &g.convoys, Caller: &c.gatherer, Intent: in, Facts: f, HungUp: request.HungUp}
	c.turn = turnTaker{turns: g.Turns, request: w, facts: f, rider: &c.rider}
	c.gatherer = gatherer{request: w, parking: &c.parking, facts: f, surveyor: &c.surveyor, maker: &c.maker, rider: &c.rider, turn: &c.turn}
	if request.Take != nil {
		c.gatherer.chooser = &take.Chooser{Folders: &g.takes, Caller: &c.gatherer, Intent: in, Facts: f}
	}
	c.teller = teller{g: g, request: w, surveyor: &c.surveyor, in: in, facts: f, call: request.Call, arrived: request.Arrived}
	c.orderer = orderer{sequencer: g.Sequencer, request: w, parking: &c.parking, room: &c.room, teller: &c.teller, facts: f, maker: &c.maker, rider: &c.rider}
	l := &c.loop
	l.Trail, w.trail = request.Trail, request.Trail
	l.Trail.End(trail.Prepare)
	l.Intent, l.Facts, l.Witness, l.Gatherer, l.Orderer, l.Teller = in, f, w, &c.gatherer, &c.orderer, &c.teller
	return c
}

// run runs the loop to its end, and then gives up whatever other commits may be waiting for.
func (c *commitParts) run(ctx context.Context) (readgate.Outcome, error) {
	defer func() {
		if c.rider.Leave(); c.gatherer.chooser != nil {
			c.gatherer.chooser.EndTry()
		}
		c.witness.dropBarrier()
		c.maker.Drop()
	}()
	c.parking.resume(nil)
	c.loop.Advance(ctx)
	return c.loop.Answer(ctx)
}

// Release lets a later commit use the memory of one that has been finished. The outcome stays good.
func (begun Committing) Release() {
	if c := begun.parts; c != nil {
		c.loop.Reset()
		c.maker.Release()
		c.room.reset()
		c.parking = parking{}
		c.witness, c.gatherer, c.orderer, c.teller, c.surveyor, c.rider = witness{}, gatherer{}, orderer{}, teller{}, surveyor{}, rider{}
		spareCommits.Put(c)
	}
}
