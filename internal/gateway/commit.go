package gateway

import (
	"context"

	"readgate"
	"readgate/internal/base/assert"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
)

// Commit decides a commit. A rejection is an outcome, not an error.
func (g *Gateway) Commit(ctx context.Context, request CommitRequest) (readgate.Outcome, error) {
	var round Round
	c := g.BeginCommit(ctx, &round, request)
	defer c.Release()
	round.Submit(ctx, false)
	return g.FinishCommit(ctx, c)
}

// Committing is a commit that has been begun.
type Committing struct{ commit *commit }

// BeginCommit judges a commit on what is known, and adds the judgement to a round.
// Call FinishCommit once the round has been submitted.
func (g *Gateway) BeginCommit(ctx context.Context, round *Round, request CommitRequest) Committing {
	c := g.newCommit(request)
	c.err = c.begin(ctx)
	if c.err == nil && !c.hasOutcome() {
		c.err = c.prepare(ctx)
	}
	switch {
	case c.err != nil || c.attempt == nil || c.attempt.rides:
	case !c.endsWithClient():
		c.addAttempt(round)
	case c.barrier == nil:
		c.addBarrier(round)
	}
	return Committing{c}
}

// FinishCommit takes whatever steps a commit has left, mostly none, and returns what Commit does.
// Release the commit once there is no Offer or FetchTaken left to call.
func (g *Gateway) FinishCommit(ctx context.Context, begun Committing) (readgate.Outcome, error) {
	c := begun.commit
	outcome, err := c.run(ctx)
	err = refusal(c.bill.refusal(err))
	if c.noteEnd(err) {
		c.pursue()
	}
	if c.Echo != 0 {
		c.unechoed.noteEcho(c.allowedBy)
	}
	c.bill.pass.Rest() // a rejection may now be held
	c.runs.noteStale(c.session, outcome.Stale)
	c.report(ctx, &outcome, err)
	return outcome, err
}

// An attempt is a judgement on its way through the sequencer.
type attempt struct {
	*judgement
	op       sequencer.Op
	evidence sequencer.Commit
	decision event.Decision
	// readSetBytes is what the record of commits gets of its reads.
	readSetBytes int
	// submitted is set once it has its answer.
	submitted bool
	answer    submit.Answer
}

// A commit is one request on its way to an outcome.
type commit struct {
	witness
	CommitRequest
	// onlyRejects is set if the client has already had a 503. The commit may then be rejected, but never applied; see refused.go.
	onlyRejects bool

	// attempt is the current one, until its answer has been acted on. Setting err ends the commit.
	attempt *attempt
	err     error

	subjects []subject
	targets  []*target
	sources  []*source
	taking   *taking     // set for a take from a folder
	line     *event.Fact // set once it has taken a line
	searching
	// readSet stands for the rest of the subjects, if there are many.
	readSet *sequencer.ReadSet
	// checked is set once the sequencer has looked at every subject.
	checked bool
	// insists is set once the commit asks the leader for a ticket, which gives it precedence over later writers.
	// It then enters no queue on this gateway, where it might wait behind a commit that has a later ticket.
	insists bool
	// riding is set if the last judgement leaves some subjects to a convoy; see rider.go. setDown
	// counts the rides that have been of no use.
	riding  bool
	setDown int
	misfit  bool // a write has not fitted, or a part has changed, while it rode
	// tight is set if its folders lack room for the most that its riding writes can add. Its convoy then holds each to compose.PlainlyAdded.
	tight bool
	// leaveQueue is set once it has entered one of observedQueues.
	leaveQueue func()

	// fetches are the last judgement's claims that certain fetches are in a sent set.
	fetches []sequencer.Fetch
}

func (g *Gateway) newCommit(request CommitRequest) *commit {
	r := rooms.Get().(*room)
	c := &r.commit
	c.CommitRequest = request
	c.init(g, &request, r)
	if request.Take != nil {
		c.taking = new(taking)
	}
	return c
}

// setWrites gives a take the writes that it has chosen, or none.
func (c *commit) setWrites(writes []readgate.Write) {
	c.Writes, c.intent.Writes, c.targets = writes, writes, nil
}

// gatherIfRenewed makes the reads of a new view the commit's subjects.
func (c *commit) gatherIfRenewed(ctx context.Context) {
	if c.hasNewView() {
		c.setAsideSearches()
		c.gather(ctx, 0)
	}
}

// run judges the commit on what is known, and has the sequencer check that
// knowledge and order the judgement in one step. Mostly that takes one round.
func (c *commit) run(ctx context.Context) (readgate.Outcome, error) {
	defer func() {
		if c.leaveQueue != nil {
			c.leaveQueue()
		}
		c.taking.endTry()
		c.dropBarrier()
		c.releaseTargets()
	}()
	for c.err == nil && !c.hasOutcome() {
		switch a := c.attempt; {
		case a == nil:
			c.err = c.prepare(ctx)
		case !a.submitted:
			c.submit(ctx)
		case len(a.answer.Rejection) > 0:
			return c.finishRejected(a.answer.Rejection, a.answer.Position)
		case a.answer.Status == sequencer.Placed && !a.deferred:
			if a.evidence.Folders != nil {
				c.noteCurrent(c.Gateway, max(1, a.answer.Position)-1) // its own writes have yet to be checked
			}
			return c.finish(ctx, a.judgement, a.answer.Position)
		default:
			c.attempt, c.err = nil, c.catchUp(ctx, a.answer)
		}
	}
	if c.err == nil && c.view.Expired && !c.Forced && c.quarantined() {
		c.err = c.keepPruned(ctx)
	}
	if c.err != nil {
		return readgate.Outcome{}, c.err
	}
	return c.replay(ctx)
}

// prepare judges the commit, and makes the operation that orders the judgement.
func (c *commit) prepare(ctx context.Context) error {
	assert.That(!c.hasOutcome(), "a commit whose key has been used is not judged again")
	if err := c.checkRoom(); err != nil && !c.Forced {
		return err
	}
	if err := c.consult(ctx); err != nil || c.hasOutcome() {
		return err
	}
	c.gatherIfRenewed(ctx)
	j, err := c.judgeByRules(ctx)
	if err == nil {
		c.noteVersions(ctx, &j.outcome)
		err = c.attachIfLong(ctx, j)
	}
	if err == nil {
		c.insists = c.checked && !j.rides
		c.attempt = c.newAttempt(ctx, j)
	}
	return err
}

func (c *commit) addAttempt(round *Round) {
	round.add(c.Gateway, c, &c.attempt.op)
}

// take notes the sequencer's answer to the attempt.
func (c *commit) take(answer submit.Answer, err error) {
	assert.That(!c.attempt.submitted, "an attempt has one answer")
	c.attempt.submitted, c.attempt.answer, c.err = true, answer, err
	c.bill.resent = c.bill.resent || answer.Resent
	if c.taking != nil {
		c.taking.answered = max(c.taking.answered, answer.Position)
	}
	if err == nil && answer.Status == sequencer.Placed {
		c.payForLog(c.attempt)
	}
}

// catchUp refreshes whatever the sequencer could not confirm.
func (c *commit) catchUp(ctx context.Context, answer submit.Answer) error {
	if err := c.followAnswer(ctx, &answer, c.fetches); err != nil {
		return err
	}
	switch answer.Status {
	case sequencer.Placed, sequencer.Behind, sequencer.Unheard:
		return nil
	case sequencer.Moved:
		if err := c.catchUpSearches(ctx, &answer); err != nil {
			return err
		} else if answer.ReadSetMoved {
			return c.siftAgain(ctx, answer.Position)
		}
		//sim:probe checks refreshed
		c.checked = true
		moved := make([]*subject, len(answer.Moved))
		for i, index := range answer.Moved {
			moved[i] = &c.subjects[index]
			moved[i].sentBack = true
		}
		return c.refresh(ctx, moved, answer.Position)
	case sequencer.Outdated:
		return c.awaitRules(ctx)
	case sequencer.Lapsed, sequencer.Doubted:
		return c.Right.Recheck(ctx, answer.Result)
	case sequencer.Restage:
		//sim:probe blob staged again
		for _, t := range c.targets {
			t.incarnations, t.trashed = nil, nil
		}
		return pause(ctx)
	default:
		return errShed
	}
}
