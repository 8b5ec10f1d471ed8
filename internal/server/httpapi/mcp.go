package httpapi

import (
	"net/http"
	"slices"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/mcpapi"
	"readgate/internal/server/meaning"
)

const (
	mcpClientHeader = "Mcp-Session-Id"
	// maxNoticeBytes is the longest post that a node reads before it refuses it for load.
	maxNoticeBytes = 2 << 10
)

var kindOfAction = [...]Kind{
	mcpapi.Protocol: KindMCP, mcpapi.Read: KindRead, mcpapi.Diff: KindDiff, mcpapi.List: KindList, mcpapi.Commit: KindCommit,
}

// A post has the result of an MCP post: its answer if it was served, or toolErrors if it was refused.
type post struct {
	answer     *mcpapi.Answer
	toolErrors []byte // the body with which it is refused
	client     string // the Mcp-Session-Id to go with that
}

// serveMCP serves /mcp. The body and the answer are JSON, whatever Content-Type and Accept say.
func (x *exchange) serveMCP() *api.Problem {
	if p := x.caller.HasSession(); p != nil {
		return p
	}
	if !x.req.Header.IsPost() {
		// Clients ask for a stream of events and for the end of their transport. The
		// protocol declines both with 405, so that is no failure to count.
		p := allow("POST")(x)
		x.event.Code = ""
		return p
	}
	request := meaning.Request{Header: x.req.Header, Uncompressed: true} // a node that refuses a post for load must see the keys and notices in it
	if p := request.CheckHead(); p != nil {
		return p
	}
	body, p := x.readChecked(&request, readgate.MaxCommitBytes)
	if p != nil {
		if p.Code == readgate.TooLarge {
			skimTooLarge(x, p)
		}
		return p
	}
	return x.servePost(body)
}

// mayBeNotice reports whether the request is a post that has yet to be read, and could be a cancellation.
func (x *exchange) mayBeNotice() bool {
	return x.event.Kind == KindMCP && x.req.Header.IsPost() && x.req.Untouched() && x.req.Length <= x.noticeBytes()
}

// noticeBytes returns the longest post that is read before its 429. A node that only enforces a holder's rate has room for any.
func (x *exchange) noticeBytes() int {
	if x.overRate {
		return readgate.MaxCommitBytes
	}
	return maxNoticeBytes
}

// takeNotice serves a post that would get 429, if it only cancels calls. No client
// sends a notice twice, and without it an answer that was ignored would count as read.
func (x *exchange) takeNotice(refusal *api.Problem) *api.Problem {
	if !x.overRate {
		x.pass.Leave() // so that nothing is charged
	}
	if x.caller.HasSession() != nil {
		return refusal
	}
	if body, p := x.readBody(x.noticeBytes()); p == nil && mcpapi.OnlyCancels(body) {
		return x.servePost(body)
	}
	return refusal
}

func (x *exchange) servePost(body []byte) *api.Problem {
	var p *api.Problem
	if x.change.key, p = x.idempotencyKey(); p != nil {
		return p
	}
	defer x.takeInHand(body)()
	if p := x.filing.recallFirstCopy(x, body); p != nil {
		return p
	}
	x.caller.Wish = x.wish(api.Wish{Bytes: api.DefaultChangeBytes, Unasked: true}) // a model learns of receipts from the tools' schemas
	answer := mcpapi.Serve(x.ctx, mcpapi.Post{
		Caller: &x.caller, Body: body, Headers: x.req.Header, Key: x.change.key, Client: x.req.Header.Peek(mcpClientHeader), Arrive: x.arriveInBatch,
		Round: &x.batch.round, Reading: &x.fetch.reading, Committing: &x.change.committing,
	})
	// No client sends a notice twice, so one that went to the wrong session is served again.
	if answer.Status == http.StatusAccepted && mcpapi.OnlyCancels(body) {
		if renamed, p := x.rename(); renamed || p != nil {
			if answer.Release(); p != nil {
				return p
			}
			return x.servePost(body)
		}
	}
	if x.post.answer = answer; answer.AwaitsBegin() {
		return x.leave((*exchange).beginPost)
	}
	return x.awaitPost()
}

func (x *exchange) beginPost() *api.Problem {
	x.post.answer.Begin(x.ctx, &x.batch.round)
	return x.awaitPost()
}

// awaitPost answers the post, unless it has put an operation in the round.
func (x *exchange) awaitPost() *api.Problem {
	if x.post.answer.Pending() {
		x.next.await(begun, (*exchange).finishPost)
	} else {
		x.sendMCP(x.post.answer)
	}
	return nil
}

func (x *exchange) finishPost() *api.Problem {
	x.post.answer.Finish(x.ctx)
	x.sendMCP(x.post.answer)
	return nil
}

// arriveInBatch is called if a commit may have to wait behind other calls of its post.
func (x *exchange) arriveInBatch() {
	x.arrive()
	x.filing.addWhatCame(x)
}

func (x *exchange) sendMCP(answer *mcpapi.Answer) {
	// A batch may have run out of time before some of its calls were made.
	if slices.ContainsFunc(answer.Calls, func(c mcpapi.Call) bool {
		return c.Action == mcpapi.Commit && c.Problem != nil && retryable(c.Problem.Status)
	}) {
		x.filing.addWhatCame(x)
	} else {
		x.filing.withdraw(x)
	}
	x.begin(answer.Status)
	if answer.Client != "" {
		x.answer.Set(mcpClientHeader, answer.Client)
	}
	if retryable(answer.Status) {
		x.answer.Set("Retry-After", "1")
	}
	if len(answer.Body) == 0 {
		x.send(textType, nil) // a client would try to parse JSON
	} else {
		x.send(jsonType, answer.Body)
	}
}

// concludePost is called once the answer has been written.
func (x *exchange) concludePost() {
	if answer := x.post.answer; answer != nil {
		x.observeCalls(answer.Calls)
		answer.Release()
	}
}

// observeCalls shows each call of a post to observers as the plain request that does the same.
// It leaves the last in the request's own event. The first has the sizes of the bodies.
func (x *exchange) observeCalls(calls []mcpapi.Call) {
	for i, call := range calls {
		if i > 0 {
			x.observe()
			x.body.release()
			x.event.ReceivedBytes, x.event.SentBytes = 0, 0
		}
		e := &x.event
		e.Kind, e.Shard, e.Status, e.Code = kindOfAction[call.Action], call.Shard, http.StatusOK, ""
		if call.Problem != nil {
			e.Status, e.Code = call.Problem.Status, call.Problem.Code
		}
		x.caller.Outcome, x.caller.Writes = call.Outcome, call.Writes
	}
}
