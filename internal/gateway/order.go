package gateway

import (
	"context"
	"fmt"
	"slices"
	"sort"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/wire"
	"readgate/internal/replica"
)

// An order is a request from the program that launches agents: a reset, a fork or a join. It changes
// only its session's reads. Like a commit it gets a position, has a key and may be sent again.
type order interface {
	// digestBy tells the order from any other request that reuses its key.
	digestBy(hasher) [16]byte
	// judge says what the order does to the session in the request's view.
	judge(context.Context, *keyed) (ruling, error)
}

// A ruling is what an order comes to, if the gateway's view is current.
type ruling struct {
	*objection // in place of the rest
	effect     event.Effect
	handoff    *event.Handoff
	copied     readgate.Copied
}

func refused(refusal *readgate.Refusal) ruling { return ruling{objection: &objection{refusal}} }

// An obeying is an order on its way to an outcome.
type obeying struct {
	keyed
	order
	// previous is the position of the session's event before the order's. A replay does not know it.
	previous *readgate.Position
}

func (g *Gateway) newObeying(request *ResetRequest, o order) *obeying {
	b := &obeying{keyed: g.newKeyed(request, new(replica.ViewRoom)), order: o}
	if request.Key != "" {
		b.digest = o.digestBy(hasher{event.Highway, g.seed})
	}
	return b
}

// run judges the order, and has the sequencer check the view and place the ruling in one step.
func (b *obeying) run(ctx context.Context) (readgate.Outcome, error) {
	defer b.dropBarrier()
	err := b.begin(ctx)
	for err == nil && !b.hasOutcome() {
		var r ruling
		var answer submit.Answer
		if err = checkRoomForReads(b.g, b.name); err != nil {
			break
		}
		if r, err = b.judge(ctx, &b.keyed); err == nil {
			answer, err = b.submit(ctx, &r)
		}
		switch placed := answer.Status == sequencer.Placed; {
		case err != nil:
		case placed && r.objection == nil:
			b.previous = &answer.Link.Previous
			return readgate.Outcome{Verdict: readgate.Accepted, Position: answer.Position, Copied: r.copied}, nil
		case placed && r.refusal != nil:
			err = r.refusal
		default:
			err = b.catchUp(ctx, &answer)
		}
	}
	if err != nil {
		return readgate.Outcome{}, err
	}
	return b.replay(ctx)
}

// endsWithClient reports whether the client can call the order off by hanging up; see orderer.
func (b *obeying) endsWithClient() bool { return b.keyHash == readgate.ID{} && b.hungUp != nil }

// begin takes the session's reads at the order's arrival.
func (b *obeying) begin(ctx context.Context) error {
	if b.endsWithClient() {
		b.beforeWaiting()
	}
	now, err := b.enter(ctx, nil)
	b.born -= b.g.age(&b.span)                   // see forgettable: it must be refused before then
	if err == nil && b.g.Partitions.HoldsAll() { // an order often comes to another node than its session's reads did
		err = b.takeView(ctx, now)
	} else if err == nil {
		err = b.takeLatestView(ctx, now)
	}
	if err == nil && !b.hasOutcome() && !b.viewFitsSpan() {
		b.beforeWaiting()
		if err = b.barrier.Await(ctx); err == nil {
			err = b.fenceAt(ctx, b.barrier.span.To(), b.view.KeyAt)
		}
	}
	if err != nil {
		return err
	}
	return b.checkClient()
}

func (b *obeying) fenceAt(ctx context.Context, barrier, atLeast readgate.Position) error {
	b.boundSpan(barrier)
	return b.takeView(ctx, max(barrier, atLeast))
}

// submit has a ruling placed. An objection changes nothing, but must rest on the truth too.
func (b *obeying) submit(ctx context.Context, r *ruling) (submit.Answer, error) {
	op := sequencer.Op{Commit: new(b.claims())}
	if r.objection == nil {
		decision := event.Decision{Effect: r.effect, Handoff: r.handoff, View: b.judgedFrom(), Key: b.key, Remembered: true, Version: b.g.Directory.Version()}
		if r.effect != event.Copied {
			decision.Dated, decision.View = true, b.resetsThrough()
		}
		decision.Outcome = wire.Marshal(&event.Outcome{
			Verdict: readgate.Accepted, Copied: r.copied,
			Internal: b.keyHash == readgate.ID{}, Digest: b.digest, Hash: event.Highway, RequestID: b.requestID,
		})
		op.Commit.Retires, op.Commit.Divides = r.effect == event.Reset, decision.Dated || b.precedesReset()
		op.Events = []event.Event{event.New(event.KindDecision, b.session, &decision)}
	}
	if b.endsWithClient() {
		if err := b.barrier.Await(ctx); err != nil {
			return submit.Answer{}, err
		}
	}
	answer, err := b.g.Sequencer.Submit(ctx, &op, b.hungUp)
	if err == nil && answer.Status == sequencer.Placed && op.Events != nil {
		b.bill.pass.Logged(len(op.Events[0].Body))
	}
	return answer, err
}

// catchUp refreshes whatever the sequencer could not confirm.
func (b *obeying) catchUp(ctx context.Context, answer *submit.Answer) error {
	switch {
	case answer.Status == sequencer.Behind && b.span.Closed():
		return b.takeView(ctx, answer.Position)
	case answer.Status == sequencer.Behind:
		return b.fenceAt(ctx, b.earliestBarrier(ctx, answer.Barrier), answer.Position)
	case !b.span.Closed():
		b.span.Confirm(b.view.At)
	}
	switch answer.Status {
	case sequencer.Placed:
		return nil
	case sequencer.Outdated:
		return b.awaitRules(ctx)
	case sequencer.Lapsed, sequencer.Doubted:
		return b.right.Recheck(ctx, answer.Result)
	}
	return errShed
}

// replay answers from the key's outcome, which may be this very request's: an earlier round whose result was lost.
func (b *obeying) replay(ctx context.Context) (readgate.Outcome, error) {
	if b.view.Expired && b.quarantined() {
		if err := b.keepPruned(ctx); err != nil {
			return readgate.Outcome{}, err
		}
	}
	held := b.view.Outcome
	if held == nil {
		return readgate.Outcome{}, errKeyExpired
	} else if !isOutcomeOf(held, b.digest, b.digestBy) {
		return readgate.Outcome{}, errKeyReused
	}
	return readgate.Outcome{Verdict: held.Verdict, Position: b.view.Decided, Copied: held.Copied, Replayed: held.RequestID != b.requestID}, nil
}

// objectToReads returns the objection, if any, to an order that needs its session's reads.
func (k *keyed) objectToReads(ctx context.Context) (o *objection, err error) {
	if o, err = k.adoptRules(ctx); o == nil {
		o, err = k.checkQuarantine(ctx, k.takeView)
	}
	if o == nil && k.view.Pruned {
		o = &objection{errPruned}
	}
	return o, err
}

// names are the shards and listings that an order keeps or copies, sorted. Nil stands for all.
type names []readgate.Subject

func namesOf(subjects []readgate.Subject) names {
	subjects = slices.Clone(subjects)
	slices.SortFunc(subjects, readgate.Subject.Compare)
	return slices.Compact(subjects)
}

// digestBy returns the digest of an order with these names. It begins as that of a commit with no writes and no echo, as stored ones do.
func (n names) digestBy(h hasher, effect event.Effect, from readgate.ID) [16]byte {
	c := wire.Writer(new(h.hash(nil))[:])
	wire.Int(&c, new(event.OfferID))
	wire.Int(&c, &effect)
	c.Array(from[:])
	c.Bool(new(n == nil))
	for i := range n {
		event.Subject(&c, &n[i])
	}
	return h.hash(c.Buffer())
}

// refuseUnread refuses a name of which a session has no read. If it was misspelt, the read that was meant would go unchecked.
func refuseUnread[R any](n names, reads []R, subjectOf func(*R) readgate.Subject) *readgate.Refusal {
	for _, name := range n {
		i := sort.Search(len(reads), func(i int) bool { return subjectOf(&reads[i]).Compare(name) >= 0 })
		if i == len(reads) || subjectOf(&reads[i]).Name != name.Name {
			return &readgate.Refusal{Code: readgate.NotRead, Detail: fmt.Sprintf(
				"Nothing was done, because the session has no read of %q that counts: name only the shards and prefixes that its GET /v1/session shows.", name.Name)}
		}
	}
	return nil
}
