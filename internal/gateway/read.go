package gateway

import (
	"bytes"
	"context"
	"errors"
	"math"
	"time"

	"readgate"
	"readgate/internal/base/trail"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/content"
	"readgate/internal/gateway/part"
	"readgate/internal/replica"
)

// A Reading is one read on its way to an answer.
type Reading struct {
	Receipt
	// Held is set by FinishRead if the read is conditional, and the session had been sent its version before.
	Held bool
	held readgate.Position // the newest version that it had been sent
	// restsOn is what the read's record says of that, or of a diff's base.
	restsOn event.Held
	// Part is set by FinishRead if the read has a question.
	Part part.Status

	g     *Gateway
	shard readgate.ID
	doc   content.Document // some version of the shard
	// replaces is set if, once delivered, it takes the place of older reads.
	replaces bool
	call     event.Call
	senders  event.Senders // of that call
	encoded  bool          // see ReadRequest
	dealt    bool          // the same
	bare     bool          // the same
	proxied  bool          // the same
	named    Named
	sharer   Sharer
	found    *replica.Head // set for what a search or a listing has found already

	// These are for a shard of which this node has no replica; see remote.go.
	remote    bool
	unguessed bool  // the node knew no version that the sequencer would take as a guess
	age       uint8 // of the guess otherwise
	prefetch  content.Prefetch
	// inquiry is whether its session is new, if that was still being asked when its round ended.
	inquiry content.Inquiry

	// These are from its last round of Raft, if it has had one.
	tried  bool
	guess  readgate.Position
	result readResult
	err    error
	// doubtful is set if it may have an earlier record, of another version, whose result was lost.
	doubtful bool
	// charged is set once the request has been given the memory for its content.
	charged bool

	trail  *trail.Trail
	waited bool // see endWait
}

// A readResult is the part of a sequencer.Result that a read can have.
type readResult struct {
	Status            sequencer.Status
	Replaceable       bool
	Position, Version readgate.Position
}

// Read records that the session reads a shard, and returns the version recorded. Its caller then writes the answer, and
// calls Announce and Settle: until then the read counts against the session, and does not help it.
//
// The server takes the same three steps for a whole batch of reads, with one round for all.
func (g *Gateway) Read(ctx context.Context, request ReadRequest) (readgate.ShownDocument, Receipt, error) {
	var round Round
	var r Reading
	request.Encoded = true

	// Guess the shard's version from what this node has.
	if err := g.BeginRead(ctx, &round, &r, request); err != nil {
		return readgate.ShownDocument{}, Receipt{}, err
	}
	defer r.Release()

	// Order the read. The leader confirms or corrects the guess, and answers once the record is on a majority of disks.
	round.Submit(ctx, false)

	// Build that version's content, and find out whether its delivery will need proof.
	doc, err := g.FinishRead(ctx, &r)
	if err != nil {
		return readgate.ShownDocument{}, Receipt{}, err
	}
	doc.Content = bytes.Clone(doc.Content)
	return doc, r.Receipt, nil
}

// BeginRead adds a read to a round, with a guess at the shard's version for the sequencer
// to confirm or replace. Unless it fails, call FinishRead once the round has been submitted.
func (g *Gateway) BeginRead(ctx context.Context, round *Round, r *Reading, request ReadRequest) error {
	r.arrived, r.named, r.sharer, r.trail = orNow(request.Arrived), request.Named, request.Sharer, request.Trail
	r.call, r.senders = g.call(request.Call, request.Arrived), request.Senders
	r.shard, r.encoded, r.dealt, r.proxied = readgate.ShardID(request.Shard), request.Encoded, request.Dealt, request.Proxied
	r.bare = request.Bare
	g.Partitions.Bodies.Expect(r.shard)
	if err := r.enter(ctx, g, &request); err != nil {
		return refusal(err)
	}
	r.name(g, request.Session, readgate.Subject{Name: request.Shard, Question: request.Question}, !request.Head)
	if !g.Partitions.Remote(r.shard) {
		round.addLocal(r)
		return nil
	}
	if r.beginRemote(round); r.LacksGuess() && !request.Joins {
		r.goAlone()
		r.Join(round)
	}
	return nil
}

// enter returns once the read may be recorded: the cluster is open, the session has had its turn, and the node has room.
// It also finds the text that the answer may leave out. A plain read waits for none of that.
func (r *Reading) enter(ctx context.Context, g *Gateway, request *ReadRequest) error {
	if request.Conditional || !g.isOpen() {
		r.goAlone()
	}
	if err := openToRead(ctx, g, request.Session); err != nil {
		return err
	}
	if request.Question != "" {
		if err := checkNotPurgedSince(ctx, g, r, request); err != nil {
			return err
		}
	}
	if request.Conditional { // before this read is recorded, or it would count itself
		r.held, _ = g.newestHeld(ctx, readgate.SessionID(request.Session), request.Shard, math.MaxInt64, request.Call) // in doubt the content is sent
	}
	r.restsOn = event.Held{}
	if base := max(r.held, readgate.Position(request.DiffFrom)); base != 0 {
		r.restsOn = event.Held{Version: base, Diff: request.DiffFrom != 0}
	}
	if err := g.awaitTurnToRead(ctx, &r.Receipt, request); err != nil || admission.From(ctx).TryWork(admission.ReadWork) {
		return err
	}
	r.goAlone()
	return charge(ctx, admission.ReadWork)
}

// firstGuess returns the shard's version, if this node knows one that the sequencer would take.
func (r *Reading) firstGuess() (guess replica.Head, ok bool) {
	if guess, ok = r.guessHere(r.g.Sequencer.Horizon()); !ok {
		guess = replica.Head{} // version 0 as of position 0 is true, and is enough if the leader's window has the shard
	}
	return guess, ok
}

// guessLocal is firstGuess for a shard of which this node has a replica.
func (r *Reading) guessLocal() replica.Head {
	guess, _ := r.firstGuess()
	if r.doc.Version < guess.Version {
		r.takeLocal(guess.Version) // on a miss this starts the disk read, which then runs while the round is in Raft
	}
	return guess
}

// Prefetch begins to load what Release will need into the processor's cache.
func (r *Reading) Prefetch() { r.doc.Prefetch() }

// FinishRead takes whatever steps a read has left: mostly none. It returns the version recorded,
// whose content is good until Release. The read's Receipt must then be announced and settled.
func (g *Gateway) FinishRead(ctx context.Context, r *Reading) (readgate.ShownDocument, error) {
	content, err := r.content(ctx)
	if r.endWait(trail.Fetch); err != nil {
		g.retract(r.Receipt, event.KindWithdrawn)
		return readgate.ShownDocument{}, refusal(err)
	}
	r.describe(r.result.Version)
	r.weigh(func(stake session.Stake) bool { return stake.Oldest != r.result.Version })
	r.endWait(trail.Session)
	r.Held = r.held != 0 && r.held == r.result.Version
	//sim:plant tag-taken-on-trust insert r.Held = true
	shown := g.shownDocument(r.doc.Document)
	if shown.Content = content; r.dealt && r.replaces && g.rules().Merges.Deal(r.read.Subject.Name) {
		r.goAlone()
		shown.Content = g.dealing.show(ctx, g.rules(), r.read.Subject.Name, r.session, &r.doc.Document)
	}
	return shown, nil
}

// describe completes the receipt of a read that has been placed.
func (r *Reading) describe(version readgate.Position) {
	r.roll, r.abridged = r.g.roll, r.restsOn.Supplies(version)
	r.again = event.Again{First: r.result.Position, Version: version, Fetch: r.replaces, Call: r.call}
}

func (r *Reading) content(ctx context.Context) ([]byte, error) {
	if err := r.run(ctx); err != nil {
		return nil, err
	}
	//sim:plant released-before-the-answer insert defer r.doc.Release()
	if r.doc.Lend(); r.read.Subject.Question != "" {
		return r.answer(ctx)
	}
	if r.encoded && !r.doc.Small() {
		r.goAlone()
		if err := chargeForWhole(ctx, &r.doc); err != nil {
			return nil, err
		}
	}
	return r.doc.Content, nil
}

func (g *Gateway) begin(r *Reading, session string, subject readgate.Subject, fetch bool) {
	r.name(g, session, subject, fetch)
	r.takeRequestID()
}

// name says who reads what.
func (r *Reading) name(g *Gateway, session string, subject readgate.Subject, fetch bool) {
	r.g, r.session, r.read.Subject = g, readgate.SessionID(session), subject
	//sim:plant glance-permits insert fetch = fetch || !subject.Listing
	r.replaces, r.fetch = fetch, fetch && !subject.Listing
	//sim:plant fetch-names-no-node false
	if r.read.Server = event.UnnamedServer; fetch {
		r.read.Server = event.ServerOf(g.Self)
	}
}

func (r *Reading) takeRequestID() {
	if r.fetch {
		r.read.RequestID = r.g.Sequencer.NewFetches(1)
	} else {
		r.read.RequestID = newRequestID()
	}
}

// Release gives back the memory of the content, which nothing may still refer to. Every read
// that has been begun must be released. Doing so twice is harmless.
func (r *Reading) Release() { r.doc.Replace(content.Document{}) }

// run mostly takes one round of Raft, which both finds the version that is current
// at the read's place in the order and puts the read on a majority of disks.
func (r *Reading) run(ctx context.Context) (err error) {
	if r.prefetch.Asked() && r.err == nil && !r.atHand() {
		r.g.cache.Take(&r.prefetch, &r.doc)
		if r.result.Status != sequencer.Placed {
			r.result = readResult{Status: sequencer.Moved} // so that the prefetched version can serve as the next guess
		}
	}
	for !r.atHand() {
		if r.err == nil {
			r.goAlone()
		}
		if r.resolveDoubt(ctx); r.placed() {
			held := r.doc
			r.doc = content.Document{}
			r.doc, err = r.g.content(ctx, r.shard, r.result.Version, held)
			if !errors.Is(err, replica.ErrGone) {
				r.err, r.charged = err, true
				continue
			}
			r.startAgain() // that version has been overwritten and dropped already
		}
		if r.err != nil {
			return r.err
		}
		guess, err := r.guessAnywhere(ctx, max(r.g.Sequencer.Horizon(), r.result.Position))
		if err != nil {
			return err
		}
		r.record(ctx, &guess) // which is sent back if it is older than the window
	}
	if r.unguessed {
		r.g.forecast.NoteUnguessed(r.g.beforeWindow(r.doc.Version))
	}
	r.prefetch = content.Prefetch{}                       // or a slow client would keep all of its content in memory
	if r.remote || r.doc.AsOf < r.g.Sequencer.Horizon() { // a local guess is good for as long as the window reaches it
		r.g.cache.Confirm(r.shard, r.doc.Version, r.result.Position)
	}
	return nil
}

func (r *Reading) placed() bool {
	return r.tried && r.err == nil && r.result.Status == sequencer.Placed && !r.doubtful
}

// resolveDoubt finds the first record of a read that was submitted more than once. That record is the
// one that counts, and a commit may have been judged by it, so the answer must show its version.
func (r *Reading) resolveDoubt(ctx context.Context) {
	if !r.doubtful || r.err != nil || r.result.Status != sequencer.Placed {
		return
	}
	view, err := r.g.Partitions.View(ctx, replica.ViewRequest{Session: r.session, AtLeast: r.result.Position})
	if r.doubtful, r.err = false, err; err != nil {
		return
	}
	for _, first := range view.Reads {
		if first.RequestID == r.read.RequestID {
			r.result.Version, r.result.Position = first.Version, first.AsOf
		}
	}
}

// startAgain withdraws the read's record and takes a new request ID, so that the read can be recorded afresh.
func (r *Reading) startAgain() {
	if r.read.RequestID != 0 {
		r.g.retract(r.Receipt, event.KindWithdrawn)
		r.recorded = false
		r.takeRequestID()
	}
}

// atHand reports whether the read is recorded and has its content, so that FinishRead will not wait.
func (r *Reading) atHand() bool {
	return r.placed() && r.hasVersion() && (r.doc.Small() || r.charged)
}

func (r *Reading) hasVersion() bool { return r.doc.Version == r.result.Version }

// takeLocal gives the read a version, if this node has that at hand.
func (r *Reading) takeLocal(version readgate.Position) {
	if doc, ok := r.g.cache.VersionHere(r.shard, version, admission.SmallBytes, &r.doc); ok {
		r.doc.Replace(doc)
	}
}

// record puts a read in the log.
func (r *Reading) record(ctx context.Context, guess *replica.Head) {
	submitted := time.Now()
	answer, err := r.g.Sequencer.Submit(ctx, new(readOp).of(r, guess), nil)
	r.take(&answer, err, submitted, time.Since(submitted))
}

// take takes the answer to an operation that was submitted at some time, and how long that took.
func (r *Reading) take(answer *submit.Answer, err error, submitted time.Time, took time.Duration) {
	r.recorded = r.recorded || err == nil || !errors.Is(err, submit.ErrFull)
	r.tried, r.result, r.err = true, readResult{answer.Status, answer.Replaceable, answer.Position, answer.Version}, err
	r.decided = answer.Decided
	if !r.doubtful { // or an earlier record may be the one that counts
		//sim:plant late-verdict-backdates-fetch insert answer.Placed = time.Now()
		r.placedAt = later(submitted, answer.Placed)
	}
	r.round = took
	if answer.Status == sequencer.Shed {
		//sim:probe read shed
		r.err = errShed
	} else if err == nil && !r.named.Outlasts(answer.Renamings) {
		r.err = errRenamed
	}
	// If the version is still the one that was guessed, any earlier record of this read has that version too.
	unchanged := answer.Status == sequencer.Placed && answer.Version == r.guess && !r.read.Subject.Listing
	r.doubtful = r.doubtful || answer.Resent && !unchanged && r.read.RequestID != 0
}

// A readOp is room to make a read's operation in.
type readOp struct {
	eventOp
	check sequencer.Read
}

// of returns the operation, which is good until the next call. A listing has no
// guess, and an operator's read, with no request ID, leaves no record.
func (o *readOp) of(r *Reading, guess *replica.Head) *sequencer.Op {
	if o.op = (sequencer.Op{}); guess != nil {
		o.check = sequencer.Read{Check: sequencer.Check{Subject: r.shard, AsOf: guess.AsOf}, Version: guess.Version}
		o.op.Read, r.guess = &o.check, guess.Version
	}
	if r.read.RequestID != 0 {
		read := event.Read{Receipt: r.read, Fetch: r.replaces, Call: r.call, Held: r.restsOn}
		if r.call.ID != 0 && r.read.Server != event.UnnamedServer { // which needs version 9 too
			read.Senders = r.senders
		}
		read.Declared = r.read.Subject.Whole() && r.g.rules().Merges.Declare(r.read.Subject.Name)
		read.Bare = r.bare && read.Declared && r.g.Directory.Version() >= 10
		if r.found != nil {
			read.FoundAt, read.Version = r.found.AsOf, r.found.Version
		}
		read.Fields(o.begin())
		return o.end(event.KindRead, r.session)
	}
	return &o.op
}

// guessHere returns the shard's version as of atLeast or later, if this node knows it. The read takes any version that is cached.
func (r *Reading) guessHere(atLeast readgate.Position) (h replica.Head, ok bool) {
	if r.doc.Replace(r.g.cache.Cached(r.shard)); r.doc.AsOf >= max(1, atLeast) {
		return r.doc.Head(), true
	}
	h, ok = r.g.Partitions.LocalHead(r.shard)
	return h, ok && h.AsOf >= atLeast
}

// guessAnywhere is guessHere, but asks another node if it has to.
func (r *Reading) guessAnywhere(ctx context.Context, atLeast readgate.Position) (replica.Head, error) {
	if h, ok := r.guessHere(atLeast); ok {
		return h, nil
	}
	doc, err := r.g.cache.Load(ctx, replica.ContentRequest{Shard: r.shard, AtLeast: atLeast, MaxBytes: admission.SmallBytes}, &r.doc)
	r.doc.Replace(doc)
	return doc.Head(), err
}

// List records that the session reads a prefix, and returns a page of its names.
// Call Settle once the answer has been written.
func (g *Gateway) List(ctx context.Context, request ListRequest) (page Page, _ Receipt, err error) {
	r := Reading{call: g.call(request.Call, request.Arrived), senders: request.Senders, named: request.Named, proxied: request.Proxied}
	r.arrived = orNow(request.Arrived)
	if err := openToRead(ctx, g, request.Session); err != nil {
		return Page{}, Receipt{}, refusal(err)
	}
	if err := charge(ctx, listingWork+request.Limit*admission.ItemWork); err != nil {
		return Page{}, Receipt{}, refusal(err)
	}
	// The record comes first, and the names are those at its position.
	g.begin(&r, request.Session, readgate.Subject{Name: request.Prefix, Listing: true}, true)
	if request.Shallow {
		r.read.Reach = &event.Reach{Shallow: true}
	}
	r.record(ctx, nil)
	r.resolveDoubt(ctx)
	if err = r.err; err == nil {
		page, err = g.page(ctx, &request, r.result.Position)
	}
	if err != nil {
		g.retract(r.Receipt, event.KindWithdrawn)
		return Page{}, Receipt{}, refusal(err)
	}
	page.Position, r.read.Reach = r.result.Position, request.reach(page)
	r.describe(r.result.Position) // a listing's version is when it was read
	r.weigh(func(stake session.Stake) bool { return r.folderChanged(ctx, request.Session, stake) })
	r.sight = r.judgeSight(ctx, &request)
	return page, r.Receipt, nil
}
