package edge

import (
	"cmp"
	"sync"
	"sync/atomic"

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
	short       shortBody
	wakes       atomic.Uint32 // see waker
}

// OneWrite returns room for the writes of a request that has only one.
func (x *Exchange) OneWrite() []readgate.Write { return x.change.write[:] }

// Commit serves a request as a commit. That is judged once the node has room, joins its batch's round, and is answered after the round.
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
	if x.change.Intent = intent; x.change.key == "" {
		x.noteProxy()
	}
	x.pass.Committing()
	return x.inTurn(admission.WithReads(gateway.WorkOf(intent.Writes), x.pass.Reads()), beginCommit)
}

func beginCommit(x *Exchange) (p *api.Problem) {
	c, answer := &x.change, answerCommit
	x.filing.complete(x) // which a parked commit cannot do afterwards
	x.Caller.Waker = waker{x}
	if c.Take != nil {
		answer = answerTake
		c.committing, p = x.Caller.BeginTake(x.Ctx, &x.batch.making, c.key, c.Take)
	} else {
		c.committing, p = x.Caller.BeginCommit(x.Ctx, &x.batch.making, c.key, c.Writes)
	}
	if p == nil {
		x.next.await(joined, answer)
	}
	return p
}

// A waker is the gateway.Waker of a commit. Its batch calls it too, once it has let go of the request, and whichever call comes second counts.
type waker struct{ x *Exchange }

func (w waker) Wake() {
	if w.x.change.wakes.Add(1)%2 == 0 {
		w.x.server.resumed.enter(w.x)
	}
}

// resumed has the commits that have been woken. Those of one burst share a batch.
type resumed struct {
	server  *Server
	mu      sync.Mutex
	waiting []*Exchange
}

func (r *resumed) enter(x *Exchange) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting = append(r.waiting, x); len(r.waiting) == 1 {
		r.server.workers.Run(r)
	}
}

// Serve implements schedule.Task.
func (r *resumed) Serve() {
	r.mu.Lock()
	waiting := r.waiting
	r.waiting = nil
	r.mu.Unlock()
	r.server.serveTogether(waiting, (*batch).Serve)
}

func answerCommit(x *Exchange) *api.Problem {
	position, p := x.Caller.FinishCommit(x.Ctx, x.change.committing)
	noteAttempt(x)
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
	if len(x.Caller.Outcome.Merged) == 0 { // or the client would take the tag for that of the text which it sent (RFC 9110, 9.3.4)
		x.Answer.SetETag(uint64(position))
	}
	x.Answer.SetReplayed(x.Caller.Outcome.Replayed)
	if observed := x.Caller.Outcome.Observed; observed != 0 {
		x.Answer.Set("Readgate-Observed", string(observed.Code()))
	}
}

// IdempotencyKey returns the key in the request's head, or "".
func (x *Exchange) IdempotencyKey() (string, *api.Problem) {
	return x.Target.idempotencyKey(x.Req.Header)
}
