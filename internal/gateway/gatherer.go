package gateway

import (
	"cmp"
	"context"

	"readgate"
	"readgate/internal/base/assert"
	"readgate/internal/core/judge"
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/commit"
	"readgate/internal/gateway/maker"
	"readgate/internal/gateway/take"
)

// A gatherer passes each need of a judgement to the part that can meet it, and lets those parts call on each other.
type gatherer struct {
	request  *witness
	parking  *parking
	facts    *judge.Facts
	surveyor *surveyor
	maker    *maker.Maker
	rider    *rider
	chooser  *take.Chooser // nil unless the commit is a take
	turn     *turnTaker
}

// Begin implements commit.Gatherer.
func (g *gatherer) Begin(ctx context.Context) {
	g.surveyor.adoptView(ctx)
	g.maker.Born, g.facts.Contended = g.request.born, g.turn.mayWait()
}

// Meet implements commit.Gatherer.
func (g *gatherer) Meet(ctx context.Context, j *judge.Judgement) error {
	//sim:plant own-read-of-source-counts insert for i, w := range g.request.intent.Writes { if w.From != "" && g.chooser == nil && j.Need == judge.NeedBases && !g.facts.Subjects[g.facts.Targets[i].Source].Counted() { if _, r, err := g.request.g.Read(context.Background(), ReadRequest{Session: g.request.name, Named: g.request.named, Shard: w.From}); err == nil { g.request.g.Announce(r); g.request.g.Settle(r, true) } } }
	if g.mayBlock(j.Need) {
		g.request.goAlone()
	}
	switch {
	case j.Need&maker.Needs != 0:
		return g.maker.Meet(ctx, j)
	case j.Need&take.Needs != 0:
		return g.chooser.Meet(ctx, j)
	}
	g.facts.Met |= j.Need
	switch j.Need {
	case judge.NeedHeads:
		return g.surveyor.findHeads(ctx, j.Of, j.AsOf)
	case judge.NeedParts:
		return g.surveyor.checkParts(ctx)
	case judge.NeedStreaks:
		return g.surveyor.findStreaks(ctx, j.Of)
	case judge.NeedOrigins:
		return g.surveyor.findUnseen(ctx, j.Of)
	case judge.NeedRiders:
		if again, err := g.rider.Board(ctx, j, g.rider.insists); again || err != nil {
			return cmp.Or(err, commit.ErrOvertaken)
		}
		return nil
	case judge.NeedNamed:
		g.surveyor.checkNamed(ctx, j.Of, j.Permits)
		return nil
	}
	assert.That(j.Need == judge.NeedTurn, "every need can be met")
	return g.turn.await(ctx)
}

// mayBlock reports whether meeting a need may block, or take long, with no call of BeforeAsking, BeforeWaiting or Pay first.
func (g *gatherer) mayBlock(need judge.Need) bool {
	switch need {
	case judge.NeedHeads, judge.NeedBases, judge.NeedRoom:
		return false
	case judge.NeedContent:
		return g.facts.Rules.Merges.EverDealt()
	case judge.NeedRiders:
		return g.facts.Checked // it may then stand in a line
	}
	return true
}

// Follow implements commit.Gatherer.
func (g *gatherer) Follow(ctx context.Context, a *commit.Attempt) error {
	if g.chooser != nil {
		g.chooser.NoteAnswer(a.Position)
	}
	if g.surveyor.followPack(a) {
		return nil
	} else if a.Status == sequencer.Moved {
		return g.surveyor.catchUp(ctx, &a.Answer)
	} else if a.Status == sequencer.Placed && len(a.Rejection) == 0 && a.Judgement.Claims.Folders != nil {
		g.surveyor.noteCurrent(g.surveyor.g, max(1, a.Position)-1) // its own writes have yet to be checked
	}
	return nil
}

// BeforeWaiting implements the Caller of packages maker, convoy and take.
func (g *gatherer) BeforeWaiting() { g.request.beforeWaiting() }

// BeforeAsking implements maker.Caller.
func (g *gatherer) BeforeAsking() { g.request.beforeAsking() }

// Park implements maker.Caller.
func (g *gatherer) Park() (wake func()) {
	g.request.endSpanSoon()
	if waker := g.parking.untilWoken(); waker != nil {
		return waker.Wake
	}
	return nil
}

// Pay implements maker.Caller.
func (g *gatherer) Pay(ctx context.Context, work int) error {
	g.request.bill.made = work
	return g.request.pay(ctx)
}

// Overtake implements maker.Caller.
func (g *gatherer) Overtake(ctx context.Context, subject int) error {
	return g.surveyor.overtake(ctx, subject)
}

// Refresh implements convoy.Caller.
func (g *gatherer) Refresh(ctx context.Context, subjects []int, atLeast readgate.Position) error {
	return g.surveyor.refresh(ctx, subjects, atLeast)
}

// PayForListings implements take.Caller.
func (g *gatherer) PayForListings(ctx context.Context, n int) error {
	g.request.bill.search = n * listingWork
	return g.request.pay(ctx)
}

// Adopt implements take.Caller.
func (g *gatherer) Adopt(ctx context.Context, writes []readgate.Write, asOf readgate.Position) error {
	g.request.choose(writes, g.facts)
	g.facts.Forget()
	g.maker.QuotaSince, g.facts.Contended = g.chooser.Began(), g.turn.mayWait()
	return g.surveyor.listAsOf(ctx, asOf)
}
