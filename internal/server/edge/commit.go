package edge

import (
	"cmp"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
)

// An Intent is what a front makes of a request to commit.
type Intent struct {
	Writes []readgate.Write
	Take   *api.JSONTake // in place of the writes
	// Receipt is the one in the request's body, if any.
	Receipt string
	// Mute is set if the protocol's clients show their agents nothing of a rejection but its message.
	Mute bool
	// Show answers an accept, and ShowTake that of a take. A rejection goes to the Front, like any problem.
	Show     func(*Exchange, readgate.Position)
	ShowTake func(*Exchange, api.Taken)
}

// A change is a commit, from its request until its outcome.
type change struct {
	Intent
	key         string
	receiptLine string            // see CutReceipt
	write       [1]readgate.Write // see OneWrite
	committing  gateway.Committing
	mayBeRepeat bool // see warnOfRepeat
	upload      upload
}

// OneWrite returns room for the writes of a request that has only one.
func (x *Exchange) OneWrite() []readgate.Write { return x.change.write[:] }

// Commit serves a request as a commit. That is judged in a batch of its own once the node has room, and is answered after its round.
func (x *Exchange) Commit(intent Intent) *api.Problem {
	p := x.noteReceipt(&intent)
	if p != nil {
		return p
	}
	if x.change.key, p = x.IdempotencyKey(); p != nil {
		return p
	}
	if p := x.filing.recallFirstCopy(x, nil); p != nil {
		return p
	}
	x.change.Intent, x.change.mayBeRepeat = intent, x.change.key == "" && x.proxyMayRepeat()
	x.pass.Committing()
	return x.inTurn(gateway.WorkOf(intent.Writes)+x.pass.Reads()*admission.ItemWork, leaveToCommit)
}

// leaveToCommit takes a commit out of its batch. Judging it takes as long as dozens of reads, and may wait at many places.
func leaveToCommit(x *Exchange) *api.Problem {
	x.server.cfg.Gateway.PrefetchCommit(x.Caller.Session, x.change.key) // the disk works while the batch's other requests are parsed
	return x.leave(beginCommit)
}

func beginCommit(x *Exchange) (p *api.Problem) {
	c, answer := &x.change, answerCommit
	if c.Take != nil {
		answer = answerTake
		c.committing, p = x.Caller.BeginTake(x.Ctx, &x.batch.round, c.key, c.Take)
	} else {
		c.committing, p = x.Caller.BeginCommit(x.Ctx, &x.batch.round, c.key, c.Writes)
	}
	if p == nil {
		x.next.await(begun, answer)
	}
	return p
}

func answerCommit(x *Exchange) *api.Problem {
	position, p := x.Caller.FinishCommit(x.Ctx, x.change.committing)
	if x.change.upload.end(x, p); p != nil {
		return x.warnOfRepeat(p)
	}
	x.change.Show(x, position)
	return nil
}

func answerTake(x *Exchange) *api.Problem {
	taken, p := x.Caller.FinishTake(x.Ctx, x.change.committing)
	if p == nil {
		x.Event.Shard = cmp.Or(taken.Shard, x.change.Take.Shard)
		x.change.ShowTake(x, taken)
	}
	return p
}

// BeginAccepted is Begin for an accepted commit.
func (x *Exchange) BeginAccepted(status int, position readgate.Position) {
	x.Begin(status)
	x.Answer.SetVersion(position.Made())
	x.Answer.SetETag(uint64(position))
	x.Answer.SetReplayed(x.Caller.Outcome.Replayed)
	if observed := x.Caller.Outcome.Observed; observed != 0 {
		x.Answer.Set("Readgate-Observed", string(observed.Code()))
	}
}

// IdempotencyKey returns the key in the request's head, or "".
func (x *Exchange) IdempotencyKey() (string, *api.Problem) {
	return x.Target.idempotencyKey(x.Req.Header)
}
