package edge

import (
	"net/http"
	"slices"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
)

// A Read is what a front makes of a request for one shard, or for a part of one.
type Read struct {
	Shard    string
	Question readgate.Question  // names the part, if any
	Glance   bool               // see IsGlance
	Encoded  bool               // as in a gateway.ReadRequest
	Wanted   readgate.Condition // the zero one is always met
	// Show answers with the version that was recorded, which may not exist. It is not called if Wanted decides the answer.
	Show func(*Exchange, readgate.ShownDocument) *api.Problem
}

// A fetch is a Read from its round until its answer.
type fetch struct {
	Read
	reading gateway.Reading
	waited  bool // for content
}

// Read serves a request as a read. That joins its batch's round once the node has room, and is answered after the round.
func (x *Exchange) Read(r Read) *api.Problem {
	x.fetch.Read, x.Event.Shard = r, r.Shard
	if x.Event.Kind.mayCommit() { // it has turned out to be no commit
		x.filing.complete(x)
	}
	return x.inTurn(admission.ReadWork, beginRead)
}

func beginRead(x *Exchange) *api.Problem {
	f := &x.fetch
	request := gateway.ReadRequest{Shard: f.Shard, Question: f.Question, Head: f.Glance, Encoded: f.Encoded, Conditional: f.Wanted.NoneMatch != nil, Trail: &x.Event.Trail}
	request.Bare, request.Joins = f.Glance && x.Req.IsHead, true
	p := x.Caller.BeginRead(x.Ctx, &x.batch.making, &f.reading, request)
	if p == nil && !awaitsGuess(x) {
		x.next.await(joined, answerRead)
	}
	return p
}

// awaitsGuess has a read that lacks a guess leave its batch. It joins that of the next poll, or else all whose guesses come within a tick share one.
func awaitsGuess(x *Exchange) bool {
	if !x.fetch.reading.LacksGuess() {
		return false
	}
	s, tick := x.server, x.server.gathering()
	x.next.await(sleeping, joinRound)
	x.next.asleep = func() { x.fetch.reading.WhenGuessed(func() { s.guessed.EnterFor(x, tick) }) }
	return true
}

// takeGuessed adds such a read to a poll's batch, unless it is too old to share the deadline of new requests.
func (b *batch) takeGuessed(x *Exchange) bool {
	young := time.Since(x.budget.began) < maxDeadlineSpread/4
	if young {
		b.in[returning].push(x)
	}
	return young
}

func joinRound(x *Exchange) *api.Problem {
	if x.batch.polled && !x.suitsRound() {
		x.GoAlone()
	}
	if !x.fetch.reading.Join(&x.batch.making) {
		return answerRead(x)
	}
	x.next.await(joined, answerRead)
	return nil
}

func answerRead(x *Exchange) *api.Problem {
	if awaitsGuess(x) {
		return nil
	}
	doc, p := x.Caller.FinishRead(x.Ctx, &x.fetch.reading)
	if p != nil {
		return p
	}
	status, helps := x.fetch.status(doc.Version)
	if !doc.Exists || status == http.StatusOK {
		return x.fetch.Show(x, doc)
	}
	if !helps {
		x.Caller.Withhold() // it counts all the same
	}
	if status == http.StatusPreconditionFailed {
		return api.Problemf(readgate.PreconditionFailed, "%q is not at a version named in If-Match: fetch it without that header.", x.fetch.Shard)
	}
	x.BeginShard(status, doc.Version)
	x.Send("", nil)
	return nil
}

// Reading returns what the gateway has found for the request's Read.
func (x *Exchange) Reading() *gateway.Reading { return &x.fetch.reading }

// status returns that of the answer for a shard that exists. helps is false if
// the answer neither shows the content nor confirms a copy that the client has named.
func (f *fetch) status(version readgate.Shown) (status int, helps bool) {
	switch match, noneMatch := f.Wanted.Match, f.Wanted.NoneMatch; {
	case match != nil && !matches(match, version):
		return http.StatusPreconditionFailed, false
	case noneMatch != nil && matches(noneMatch, version) && f.reading.Held:
		return http.StatusNotModified, slices.Contains(noneMatch.List, readgate.Position(version))
	}
	return http.StatusOK, true
}

// BeginShard is Begin for an answer about a whole version of a shard.
func (x *Exchange) BeginShard(status int, version readgate.Shown) {
	x.Begin(status)
	x.Answer.SetVersion(version)
	x.Answer.SetETag(uint64(version))
	// A shard that holds HTML must not run as a page of the dashboard's origin.
	x.Answer.Set("Content-Security-Policy", "sandbox")
}
