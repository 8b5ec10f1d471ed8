package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"readgate"
	"readgate/internal/consensus"
	"readgate/internal/event"
	"readgate/internal/partition"
	"readgate/internal/sequencer"
	"readgate/internal/wire"
)

// Commit decides a commit. A rejection is an outcome, not an error.
func (g *Gateway) Commit(ctx context.Context, request CommitRequest) (readgate.Outcome, error) {
	c := g.newCommit(request, false)
	outcome, err := c.run(ctx)
	if err == nil {
		c.report(ctx, &outcome)
	}
	return outcome, refusal(err)
}

// Reset ends a session's memory. It is ordered, keyed and retried like a commit.
func (g *Gateway) Reset(ctx context.Context, request ResetRequest) (replayed bool, err error) {
	outcome, err := g.newCommit(CommitRequest{Session: request.Session, Key: request.Key, HungUp: request.HungUp}, true).run(ctx)
	return outcome.Replayed, refusal(err)
}

// A commit is one request on its way to an outcome.
type commit struct {
	*Gateway
	CommitRequest
	reset        bool
	session, key readgate.ID
	digest       [16]byte
	ticket       event.Ticket
	began        time.Duration
	arrival      arrival

	view *partition.View
	// fence is the position whose reads the commit is judged by, once the
	// sequencer has fixed it. Later rounds cannot bring in later reads.
	fence    readgate.Position
	fenced   bool
	subjects []subject
	targets  []*target
	// checked is set once the sequencer has looked at every subject.
	checked bool
}

func (g *Gateway) newCommit(request CommitRequest, reset bool) *commit {
	c := &commit{
		Gateway: g, CommitRequest: request, reset: reset,
		session: readgate.SessionID(request.Session), ticket: newTicket(),
	}
	if request.Key == "" {
		// A key of its own lets the gateway send it again after a failover.
		rand.Read(c.key[:])
	} else {
		c.key, c.digest = readgate.KeyID(c.session, request.Key), digest(request.Writes)
	}
	return c
}

// run judges the commit on what is known, and has the sequencer check that
// knowledge and order the judgement in one step. Mostly that takes one round.
func (c *commit) run(ctx context.Context) (readgate.Outcome, error) {
	if _, err := c.Directory.Serving(ctx); err != nil {
		return readgate.Outcome{}, err
	}
	if err := c.open(ctx, c.CommitRequest.Session); err != nil {
		return readgate.Outcome{}, err
	}
	defer c.arrival.close()
	if !c.Partitions.HoldsAll() || c.retractable() {
		c.beforeWaiting()
	}
	now := c.Directory.Stamp()
	c.began = now.Time
	if err := c.firstLook(ctx, now.Position); err != nil {
		return readgate.Outcome{}, err
	}
	for c.view.Outcome == nil && !c.view.Expired {
		judgement, err := c.judge(ctx)
		if err != nil {
			return readgate.Outcome{}, err
		}
		answer, err := c.submit(ctx, judgement)
		if err != nil {
			return readgate.Outcome{}, err
		}
		if answer.Status == sequencer.Placed && !judgement.deferred {
			return c.finish(judgement, answer.Position)
		}
		if err := c.catchUp(ctx, answer); err != nil {
			return readgate.Outcome{}, err
		}
	}
	return c.replay()
}

// retractable reports whether the client can call the commit off by hanging up,
// having no key with which to learn its outcome.
func (c *commit) retractable() bool { return c.Key == "" && c.HungUp != nil }

// submit hands a judgement to the sequencer, unless its client has gone.
//
// What a leader has been sent cannot be called back, however long it then waits
// for a majority. So a retractable commit stays here until its barrier shows one.
func (c *commit) submit(ctx context.Context, j *judgement) (consensus.Answer, error) {
	if c.retractable() {
		c.arrival.await(ctx)
		if err := ctx.Err(); err != nil {
			return consensus.Answer{}, err
		}
	}
	return c.Sequencer.Submit(ctx, c.op(j), c.HungUp)
}

// catchUp refreshes whatever the sequencer could not confirm.
func (c *commit) catchUp(ctx context.Context, answer consensus.Answer) error {
	if !c.fenced {
		if c.fenced, c.fence = true, c.view.At; answer.Status == sequencer.Behind {
			c.arrival.await(ctx)
			c.fence = max(c.fence, c.arrival.earliest(answer.Barrier))
		}
	}
	switch answer.Status {
	case sequencer.Placed:
		return nil // it was deferred
	case sequencer.Behind:
		return c.look(ctx, answer.Position)
	case sequencer.Moved:
		c.checked = true
		moved := make([]*subject, len(answer.Moved))
		for i, index := range answer.Moved {
			moved[i] = &c.subjects[index]
		}
		return c.refresh(ctx, moved, answer.Position)
	case sequencer.Restage:
		for _, t := range c.targets {
			t.lives = nil
		}
		return pause(ctx)
	default:
		return errShed
	}
}

// firstLook takes the session's latest reads, unless that was so slow that they
// are known to be from after the commit's arrival.
func (c *commit) firstLook(ctx context.Context, atLeast readgate.Position) error {
	if err := c.look(ctx, atLeast); err != nil {
		return err
	}
	if at := c.arrival.earliest(c.view.At); at < c.view.At {
		c.fenced, c.fence = true, at
		return c.look(ctx, c.view.KeyAt)
	}
	return nil
}

// look takes the session's reads and the key's outcome from a replica that has
// applied a position.
func (c *commit) look(ctx context.Context, atLeast readgate.Position) (err error) {
	request := partition.ViewRequest{Session: c.session, Key: c.key, AtLeast: atLeast, Fenced: c.fenced, At: c.fence}
	c.view, err = c.Gateway.view(ctx, request, c.beforeWaiting)
	if errors.Is(err, partition.ErrGone) && c.fenced {
		// The reads at its arrival are no longer known. Judging it by later ones could
		// accept a stale plan, so its client has to send it again.
		return errUnavailable
	}
	if err == nil && !c.reset {
		c.gather()
	}
	return err
}

// settleWait is how long a view waits to hear whether a fetch was delivered. It
// runs out only if that fetch's gateway has died or its client is very slow.
const settleWait = 250 * time.Millisecond

// view returns a session's reads, once it is known which of them were replaced.
func (g *Gateway) view(ctx context.Context, request partition.ViewRequest, beforeWaiting func()) (*partition.View, error) {
	view, err := g.Partitions.View(ctx, request)
	for start := time.Now(); err == nil && view.Unsettled && view.Outcome == nil && time.Since(start) < settleWait; {
		beforeWaiting()
		if err = pause(ctx); err == nil {
			request.Fenced, request.At, request.AtLeast = true, view.At, view.KeyAt
			view, err = g.Partitions.View(ctx, request)
		}
	}
	return view, err
}

func pause(ctx context.Context) error {
	time.Sleep(time.Millisecond)
	return ctx.Err()
}

// op returns the operation that orders a judgement, if all that it rests on holds.
func (c *commit) op(j *judgement) *sequencer.Op {
	evidence := &sequencer.Commit{
		Began:   c.began,
		Session: sequencer.Check{Subject: c.session, AsOf: c.view.At}, Fenced: c.fenced || c.Blind,
		Key:    sequencer.Check{Subject: c.key, AsOf: c.view.KeyAt},
		Staged: j.staged,
	}
	// What is stale stays stale, so a rejection needs checks only to be complete.
	if j.outcome.Verdict != readgate.StaleRead || !c.checked {
		evidence.Checks = make([]sequencer.Check, len(c.subjects))
		for i := range c.subjects {
			evidence.Checks[i] = sequencer.Check{Subject: c.subjects[i].id, AsOf: c.subjects[i].head.AsOf}
		}
	}
	if j.refusal != nil || j.deferred {
		return &sequencer.Op{Commit: evidence} // it decides nothing, but must rest on the truth too
	}
	j.outcome.Internal, j.outcome.Digest, j.outcome.Ticket = c.Key == "", c.digest, c.ticket
	decision := event.Decision{View: c.view.At, Key: c.key, Outcome: wire.Marshal(&j.outcome)}
	switch {
	case c.reset:
		decision.Effect = event.Reset
	case j.outcome.Verdict != readgate.Accepted:
		decision.Effect = event.Rejected
	case c.Scope == readgate.ScopeCommit:
		decision.Effect = event.AcceptedOnly
	default:
		decision.Effect = event.Accepted
		for _, w := range c.Writes {
			decision.Written = append(decision.Written, w.Shard)
		}
	}
	evidence.Retires = decision.Effect == event.Reset || decision.Effect == event.AcceptedOnly
	return &sequencer.Op{Commit: evidence, Events: append(j.events, event.New(event.KindDecision, c.session, &decision))}
}

func (c *commit) finish(j *judgement, at readgate.Position) (readgate.Outcome, error) {
	if j.refusal != nil {
		return readgate.Outcome{}, j.refusal
	}
	if j.outcome.Verdict == readgate.Accepted {
		for _, t := range c.targets {
			c.bodies.keep(t.subject.id, t.written(at))
		}
	}
	return c.outcome(&j.outcome, at), nil
}

var (
	errKeyExpired = &readgate.Refusal{
		Code:   readgate.KeyExpired,
		Detail: "The outcome of this Idempotency-Key is no longer held and this request applied nothing; stop, and start again with empty memory.",
	}
	errKeyReused = &readgate.Refusal{
		Code:   readgate.KeyReused,
		Detail: "This Idempotency-Key was used for a different request and nothing was applied; send this one with a new key.",
	}
)

// replay answers from the key's outcome, which may be this very request's: an
// earlier round whose result was lost.
func (c *commit) replay() (readgate.Outcome, error) {
	switch held := c.view.Outcome; {
	case held == nil:
		return readgate.Outcome{}, errKeyExpired
	case held.Digest != c.digest:
		return readgate.Outcome{}, errKeyReused
	default:
		return c.outcome(held, c.view.Decided), nil
	}
}

func (c *commit) outcome(o *event.Outcome, at readgate.Position) readgate.Outcome {
	for i := range o.Stale {
		o.Stale[i].Version = c.shown(o.Stale[i].Version)
	}
	return readgate.Outcome{Verdict: o.Verdict, Position: at, Stale: o.Stale, Shards: o.Shards, Replayed: o.Ticket != c.ticket}
}
