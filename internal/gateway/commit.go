package gateway

import (
	"context"
	"sync"

	"readgate"
	"readgate/internal/core/judge"
	"readgate/internal/gateway/commit"
	"readgate/internal/gateway/convoy"
	"readgate/internal/gateway/maker"
	"readgate/internal/gateway/take"
)

// Commit decides a commit. A rejection is an outcome, not an error. Follow it in commit.Loop.Run.
func (g *Gateway) Commit(ctx context.Context, request CommitRequest) (readgate.Outcome, error) {
	var round Round
	c := g.BeginCommit(ctx, &round, request)
	defer c.Release()
	round.Submit(ctx, false)
	return g.FinishCommit(ctx, c)
}

// Committing is a commit that has been begun.
type Committing struct{ parts *commitParts }

// BeginCommit judges a commit on what is known, and adds the judgement to a round.
// Call FinishCommit once the round has been submitted.
func (g *Gateway) BeginCommit(ctx context.Context, round *Round, request CommitRequest) Committing {
	c := g.newCommit(&request)
	if c.loop.Prepare(ctx) {
		c.orderer.join(round)
	}
	return Committing{c}
}

// FinishCommit takes whatever steps a commit has left, mostly none, and returns what Commit does.
// Release the commit once there is no Offer or FetchTaken left to call.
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
	c.turn.report(ctx, &outcome, err)
	return outcome, err
}

// commitParts are the loop of one commit and all that serves it. Each part is given only the others that it needs.
//
// Later commits use the memory again, so the usual one allocates nothing. Nothing in it may be kept
// past Committing.Release, and an outcome never points into it. See journal/flat.md.
type commitParts struct {
	loop  commit.Loop
	facts judge.Facts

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
	w.init(g, request, &c.room)
	c.surveyor = surveyor{g: g, request: w, in: in, f: f}
	c.maker.Begin(&g.makers, maker.Commit{Caller: &c.gatherer, Intent: in, Facts: f, OverDamage: request.OverDamage, AnyFormat: request.Session == RestoreSession})
	c.rider.Rider = convoy.Rider{Station: &g.convoys, Caller: &c.gatherer, Intent: in, Facts: f, HungUp: request.HungUp}
	c.turn = turnTaker{turns: g.Turns, request: w, facts: f, rider: &c.rider}
	c.gatherer = gatherer{request: w, facts: f, surveyor: &c.surveyor, maker: &c.maker, rider: &c.rider, turn: &c.turn}
	if request.Take != nil {
		c.gatherer.chooser = &take.Chooser{Folders: &g.takes, Caller: &c.gatherer, Intent: in, Facts: f}
	}
	c.teller = teller{g: g, request: w, surveyor: &c.surveyor, in: in, facts: f, call: request.Call, arrived: request.Arrived}
	c.orderer = orderer{sequencer: g.Sequencer, request: w, teller: &c.teller, facts: f, maker: &c.maker, rider: &c.rider}
	l := &c.loop
	l.Intent, l.Facts, l.Witness, l.Gatherer, l.Orderer, l.Teller = in, f, w, &c.gatherer, &c.orderer, &c.teller
	return c
}

// run runs the loop, and then gives up whatever other commits may be waiting for.
func (c *commitParts) run(ctx context.Context) (readgate.Outcome, error) {
	defer func() {
		if c.rider.Leave(); c.gatherer.chooser != nil {
			c.gatherer.chooser.EndTry()
		}
		c.witness.dropBarrier()
		c.maker.Drop()
	}()
	return c.loop.Run(ctx)
}

// Release lets a later commit use the memory of one that has been finished. The outcome stays good.
func (finished Committing) Release() {
	if c := finished.parts; c != nil {
		c.loop.Reset()
		c.maker.Release()
		c.room.reset()
		c.witness, c.gatherer, c.orderer, c.teller, c.surveyor, c.rider = witness{}, gatherer{}, orderer{}, teller{}, surveyor{}, rider{}
		spareCommits.Put(c)
	}
}
