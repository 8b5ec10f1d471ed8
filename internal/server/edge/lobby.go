package edge

import (
	"errors"
	"slices"
	"time"

	"github.com/goccy/go-json/v2"

	"readgate"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
	"readgate/internal/server/schedule"
)

// This file keeps a flood in batches. A read or commit that has to queue leaves its batch and
// has no goroutine. When its turn comes it joins a new batch, with others whose turns came at
// about the same time. Refusals, which are held back for a moment, are sent in batches too.

const (
	// gatherDelay is how long a request whose turn has come waits for others, if the tick is shorter.
	gatherDelay = time.Millisecond
	// A round ends at the deadline of its first request, which must not be much earlier than the others'.
	maxDeadlineSpread = 200 * time.Millisecond
)

// overloaded is the refusal of a request for which nothing has been done. A handler returns
// this very value to have it held back without a goroutine.
var (
	overloaded     = api.ProblemOf(admission.ErrOverloaded)
	overloadedJSON = lineOf(overloaded)
)

// overRate takes its place if the cause is a holder's quota.
var (
	overRate     = api.Problemf(readgate.Overloaded, "Your token's holder is over its quota of requests a second: wait, and send the same request again, with the same Idempotency-Key if it had one.")
	overRateJSON = lineOf(overRate)
)

func lineOf(p *api.Problem) []byte {
	text, _ := json.Marshal(p) // our own types always encode
	return append(text, '\n')
}

// inTurn goes on to the rest of a handler, which may not use the parser, once the node has room for its work.
func (x *Exchange) inTurn(cost int, rest Handler) *api.Problem {
	if !x.pass.MustQueue(cost) {
		return rest(x)
	}
	if x.Event.Kind == KindCommit {
		x.filing.add(x, nil)
	}
	x.next.queue(cost, rest)
	return nil
}

// suitsRound reports whether the request's deadline is near that of its batch's round. After a stall it may not be.
func (x *Exchange) suitsRound() bool {
	round := x.batch.deadline
	if round == nil || round == x.budget.bare() {
		return true
	}
	deadline, _ := round.Deadline()
	return deadline.Sub(x.budget.deadline()).Abs() <= maxDeadlineSpread/2
}

// queueForWork sees to a request whose handler has stopped in inTurn.
func (b *batch) queueForWork(x *Exchange) {
	asleep, err := x.pass.Queue(x.Ctx, x.next.cost, b.turnFrom(x))
	if !asleep {
		b.turnTo(x)
		b.advance(x, x.afterQueue(err))
	}
}

// BeforeSleep implements admission.Sleeper. A commit's wait must not change the reads that it is judged by.
func (x *Exchange) BeforeSleep() {
	if x.Event.Kind == KindCommit && x.Caller.Arrival == nil {
		x.Caller.Arrival = x.server.cfg.Gateway.Arrive(x.Caller.Arrived)
	}
}

// Wake implements admission.Sleeper.
func (x *Exchange) Wake() { x.server.woken.EnterFor(x, x.server.gathering()) }

// gathering returns how long a request waits in a lobby for others, as it would have for a poll.
func (s *Server) gathering() time.Duration { return max(gatherDelay, s.ticker.Last()) }

func (x *Exchange) afterQueue(err error) *api.Problem {
	rest := x.next.take()
	switch {
	case err == nil:
		return rest(x)
	case errors.Is(err, admission.ErrOverloaded):
		return overloaded
	default:
		return api.ProblemOf(err)
	}
}

// turnAway gives back all that a refused request holds, and leaves its answer to a later batch.
func (b *batch) turnAway(x *Exchange, lobby *schedule.Lobby[*Exchange], send Handler) {
	x.Req.SkipBuffered()
	x.Req.ReleaseParser()
	x.body.release()
	x.pass.Leave()
	x.next.await(refused, send)
	lobby.Enter(b.turnFrom(x))
}

func sendOverloaded(x *Exchange) *api.Problem {
	if x.overRate {
		x.Refuse(overRate)
	} else {
		x.Refuse(overloaded)
	}
	return nil
}

// serveLobby starts batches in which the requests from a lobby take their next step. Their rounds go with the tick's message.
// With a message each, a node that holds work back would give the leader more to do than one that does not.
func (s *Server) serveLobby(waiting []*Exchange) {
	s.serveTogether(waiting, (*batch).start)
}

// serveTogether starts batches for requests that are in none, and gives the last to a function.
func (s *Server) serveTogether(waiting []*Exchange, serveLast func(*batch)) {
	slices.SortFunc(waiting, func(x, y *Exchange) int { return x.budget.deadline().Compare(y.budget.deadline()) })
	for {
		b := s.batches.Get().(*batch)
		b.polled = false
		latest := waiting[0].budget.deadline().Add(maxDeadlineSpread)
		for n := 0; n < maxBatch && len(waiting) > 0 && waiting[0].budget.deadline().Before(latest); n++ {
			b.in[returning].push(waiting[0])
			waiting = waiting[1:]
		}
		if len(waiting) == 0 {
			serveLast(b)
			return
		}
		s.workers.Run(b)
	}
}
