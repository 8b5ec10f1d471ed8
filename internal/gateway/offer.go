package gateway

// A rejection can show the current state of its stale reads, so that its agent need not fetch them. That is an offer. The
// agent accepts it by sending the offer's ID with its next commit, which is called an echo. Package session has the rules.
//
// An offer shows all that is stale or nothing. An agent that has to make one fetch gains little by
// being spared another, and each version that it is shown counts against it until a later decision.

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"readgate"
	"readgate/internal/base/pure"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/gateway/part"
	"readgate/internal/replica"
)

const (
	// MaxChanges is the most stale reads that an offer shows.
	MaxChanges = 16
	// MaxComparedBytes bounds a shard that is compared with an earlier version, or asked for a part.
	MaxComparedBytes = 1 << 20
	// CompareWorkPerByte is what that costs, in the units of package admission.
	CompareWorkPerByte = 2
	// maxOfferTries is how often an offer is made before its shards are taken to change too fast.
	maxOfferTries = 4
)

// A Change is the current state of something that a rejection names as stale.
type Change struct {
	// Now is the shard, or for a part the shard's version and that part. It does not exist if the part does not.
	Now readgate.ShownDocument
	// Held is the version that the rejection names, if the session was sent all of that and it is still kept.
	Held readgate.ShownDocument
}

// An OfferRequest asks for a rejection to show what has changed.
type OfferRequest struct {
	// Unasked is set if the agent may know nothing of offers. Once such a session has ignored one, it
	// gets no more until its next accept. Type unechoed also limits them for a whole token.
	Unasked bool
	// Dealt is as in a ReadRequest.
	Dealt bool
	// Render is given a change for each stale read, which is good until it returns. It reports whether it can show them all.
	Render func([]Change) bool
}

// An offering is an offer on its way to the log.
type offering struct {
	*witness
	stale   []readgate.ShownRead
	oldest  []*session.Counted // the read that each of those names
	offer   event.Offer
	claims  sequencer.Commit
	changes []Change
	work    int
	dealt   bool
}

// Offer records that a finished commit's rejection will show what Render was last given, and returns
// the ID for the agent to echo. If it returns 0, the answer must show none of that.
func (g *Gateway) Offer(ctx context.Context, finished Committing, outcome *readgate.Outcome, request OfferRequest) event.OfferID {
	c := &finished.parts.witness
	ignored := c.view != nil && c.view.Offer != 0 && c.view.Offer != c.intent.Echo
	if outcome.Verdict != readgate.StaleRead || len(outcome.Stale) > MaxChanges || request.Unasked && ignored || c.hasOutcome() || c.view.Partial {
		return 0
	}
	o := &offering{witness: c, stale: outcome.Stale, dealt: request.Dealt, offer: event.Offer{Rejection: outcome.Position}}
	if !o.findReads() || request.Unasked && !c.g.unechoed.allows(c.allowedBy) {
		return 0
	}
	if !o.awaitTurn(ctx, request.Render) {
		return 0
	}
	for try, atLeast := 0, outcome.Position; try < maxOfferTries && wait.HasLeft(ctx, timing.WorkMargin/2); try++ {
		if o.load(ctx, atLeast) != nil || !request.Render(o.changes) {
			return 0
		}
		answer, err := g.Sequencer.Submit(ctx, o.op(), nil)
		switch {
		case err == nil && answer.Status == sequencer.Placed:
			return o.offer.ID
		case err != nil || answer.Resent: // it may have been placed
			return 0
		case answer.Status == sequencer.Moved:
			//sim:probe offer overtaken by a write
			atLeast = answer.Position
		case answer.Status != sequencer.Behind || !o.lookAgain(ctx, answer.Position):
			return 0
		}
	}
	return 0
}

// lookAgain takes a newer view of the session, as after a long wait for a turn. It reports whether
// the offer can still be made: the session has had no reset, and the stale reads still count.
func (o *offering) lookAgain(ctx context.Context, atLeast readgate.Position) bool {
	view, err := o.g.sessions.Ask(ctx, replica.ViewRequest{Session: o.session, AtLeast: atLeast})
	if err != nil || view.Reset != o.view.Reset {
		return false
	}
	o.view = view
	return o.findReads()
}

// unechoed counts, by token, the unasked offers that have been due on this node since it last saw an echo.
// A fleet of programs that ignore them would otherwise pay for one in each session, in work and in rejections.
type unechoed [256]atomic.Uint32

// allows counts an offer, and reports whether to make it. A few tokens may share a count.
func (u *unechoed) allows(token sequencer.Right) bool {
	const patience = 64 // after this many offers without an echo, only one in this many is made
	n := u[token.Subject[0]].Add(1)
	return n <= patience || n%patience == 0
}

func (u *unechoed) noteEcho(token sequencer.Right) { u[token.Subject[0]].Store(0) }

// awaitTurn makes the rejection wait for a turn at each contended shard that it shows, as a fetch of that shard would. An
// agent that echoes would otherwise never get a turn, and would spoil those of others. It reports false if the agent had
// better fetch for itself: the queue is so long that the rejection has used up its time, or there is too much to show.
func (o *offering) awaitTurn(ctx context.Context, render func([]Change) bool) bool {
	hot := slices.DeleteFunc(slices.Clone(o.stale), func(s readgate.ShownRead) bool { return !s.Whole() || !o.g.Turns.MayHold(o.name, s.Name) })
	if len(hot) == 0 || !o.takesTurns() {
		return true
	}
	if !wait.HasLeft(ctx, 2*timing.WorkMargin) || o.load(ctx, o.offer.Rejection) != nil || !render(o.changes) {
		return false
	}
	//sim:probe offer waited for a turn
	o.bill.pass.Rest()
	o.changes, o.work = nil, 0
	return !slices.ContainsFunc(hot, func(s readgate.ShownRead) bool {
		return o.g.Turns.AwaitRead(ctx, o.name, s.Name, 0).Abandoned
	})
}

// findReads reports whether each stale entry is a read that an echo could replace. A listing is not, nor is a
// fact, nor a version that only the write names.
func (o *offering) findReads() bool {
	o.oldest = nil
	for _, s := range o.stale {
		i := slices.IndexFunc(o.view.Reads, func(r session.Counted) bool { // see shownReads
			return r.Subject == s.Subject && (o.g.shown(r.Version) == s.Version || readgate.Shown(r.Version) == s.Version)
		})
		if i < 0 || s.Listing || o.view.Reads[i].Fact {
			return false
		}
		o.oldest = append(o.oldest, &o.view.Reads[i])
	}
	return true
}

var errNotShown = errors.New("a change cannot be shown")

// load finds the changes as of a position or later.
func (o *offering) load(ctx context.Context, atLeast readgate.Position) error {
	o.changes, o.offer.Shown, o.claims = o.changes[:0], o.offer.Shown[:0], sequencer.Commit{}
	var head *replica.Head
	var now readgate.Document
	for i, read := range o.oldest {
		if i == 0 || o.oldest[i-1].Name != read.Name { // the parts of a shard come together
			var err error
			if head, err = o.g.Partitions.Head(ctx, readgate.Subject{Name: read.Name}, stranger, atLeast); err != nil {
				return err
			}
			if now, err = o.version(ctx, read.ID(), head.Version); err != nil {
				return err
			}
			o.claims.Checks = append(o.claims.Checks, sequencer.Check{Subject: read.ID(), AsOf: head.AsOf})
		}
		change, shown := Change{Now: o.g.shownDocument(now)}, event.Fact{Subject: read.Subject, Version: head.Version}
		switch {
		case read.Whole() && (read.Holding != nil || o.g.rules().Merges.Declare(read.Name)): // its next PUT is compared with this text, so it had better have all of it
			if o.dealt && o.g.rules().Merges.Deal(read.Name) {
				change.Now.Content = o.g.dealing.show(ctx, o.g.rules(), read.Name, o.session, &now)
			}
		case read.Whole():
			change.Held = o.g.shownDocument(o.held(ctx, read))
		default:
			var answer part.Answer
			o.work += part.WorkOn(now.Content, read.Question)
			if err := cmp.Or(ctx.Err(), charge(ctx, o.work)); err != nil {
				return err
			}
			err := pure.Do(func() { answer = part.Of(now).Ask(read.Question) })
			if err != nil || answer.Status != part.Found && answer.Status != part.Absent && answer.Status != part.NoShard {
				return errNotShown
			}
			change.Now = readgate.ShownDocument{Version: change.Now.Version, Exists: answer.Status == part.Found, Content: answer.Text}
			shown.Answer = answer.Digest()
		}
		o.changes, o.offer.Shown = append(o.changes, change), append(o.offer.Shown, shown)
	}
	return nil
}

// version returns a version of a shard, once the request may do the work of comparing it.
func (o *offering) version(ctx context.Context, shard readgate.ID, version readgate.Position) (readgate.Document, error) {
	doc, err := o.g.cache.Version(ctx, shard, version, MaxComparedBytes)
	if err != nil {
		return readgate.Document{}, err
	}
	defer doc.Release()
	if doc.Withheld() || doc.Size() > MaxComparedBytes {
		return readgate.Document{}, errNotShown
	}
	o.work += CompareWorkPerByte * doc.Size()
	if err := charge(ctx, o.work); err != nil {
		return readgate.Document{}, err
	}
	return doc.Owned(), nil
}

// held returns the version of a read if a diff may rest on it, and otherwise a document that does not exist.
func (o *offering) held(ctx context.Context, oldest *session.Counted) readgate.Document {
	_, fetches := newestFetches(o.view.Reads, oldest.Name, oldest.Version)
	settled, requestIDs := judge.AppendFetches(nil, fetches, o.unheard)
	//sim:plant diff-on-unsent-version insert settled = true
	if !settled && requestIDs == nil {
		return readgate.Document{}
	}
	doc, _ := o.version(ctx, oldest.ID(), oldest.Version) // without it the content is shown whole
	if doc.Exists && !settled {
		o.claims.Fetches = append(o.claims.Fetches, sequencer.Fetch{RequestIDs: requestIDs})
	}
	return doc
}

// repeatsOpenOffer reports whether the session's open offer shows just the same versions. It then keeps its ID,
// or the calls of one turn would each withdraw the offer that the other is about to echo.
func (o *offering) repeatsOpenOffer() bool {
	return o.view.Offer != 0 && o.view.Offer != o.intent.Echo && o.view.Offers(o.offer.Shown)
}

// op returns the operation that records the offer. It is placed only if the versions are still current, the fetches that the
// diffs rest on were sent, and the session has had no reset, cancelled call or take-back since the view.
func (o *offering) op() *sequencer.Op {
	if o.offer.ID = o.view.Offer; !o.repeatsOpenOffer() {
		var secret [8]byte
		rand.Read(secret[:])
		o.offer.ID = event.OfferID(binary.LittleEndian.Uint64(secret[:]) | 1)
	}
	claims := o.claims
	claims.Began, claims.Session, claims.Fenced = o.g.Directory.Stamp().Time, sequencer.Check{Subject: o.session}, true
	// With a key of its own it is not placed twice.
	claims.Key.AsOf = o.view.KeyAt
	rand.Read(claims.Key.Subject[:])
	return &sequencer.Op{Commit: &claims, Events: []event.Event{event.New(event.KindOffer, o.session, &o.offer)}}
}
