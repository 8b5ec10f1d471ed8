package httpapi

import (
	"bytes"
	"net/http"
	"slices"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/mcpapi"
	"readgate/internal/server/meaning"
)

const mcpClientHeader = "Mcp-Session-Id"

var kindOfAction = [...]edge.Kind{
	mcpapi.Protocol: edge.KindCalls, mcpapi.Read: edge.KindRead, mcpapi.Diff: edge.KindDiff, mcpapi.List: edge.KindList, mcpapi.Commit: edge.KindCommit,
}

// MCPRoute returns the route of one request to the endpoint.
func MCPRoute() edge.Route {
	return edge.Route{Kind: edge.KindCalls, Serve: serveMCP, Front: new(mcpFront)}
}

// A mcpFront is the edge.Calls of one post. It has the answer if that was served, or toolErrors if it was refused.
type mcpFront struct {
	edge.Plain
	answer     *mcpapi.Answer
	toolErrors []byte // the body with which it is refused
	client     string // the Mcp-Session-Id to go with that
}

var _ edge.Calls = (*mcpFront)(nil)

func (*mcpFront) Keys(body []byte) []string    { return mcpapi.Keys(body) }
func (*mcpFront) Commits(body []byte) bool     { return mcpapi.Commits(body) }
func (*mcpFront) OnlyCancels(body []byte) bool { return mcpapi.OnlyCancels(body) }

func mcpFrontOf(x *edge.Exchange) *mcpFront { return x.Front.(*mcpFront) }

// serveMCP serves /mcp. The body and the answer are JSON, whatever Content-Type and Accept say.
func serveMCP(x *edge.Exchange) *api.Problem {
	if p := x.Caller.HasSession(); p != nil {
		return p
	}
	if !x.Req.Header.IsPost() {
		// Clients ask for a stream of events and for the end of their transport. The
		// protocol declines both with 405, so that is no failure to count.
		p := edge.Allow("POST")(x)
		x.Event.Code = ""
		return p
	}
	request := meaning.Request{Header: x.Req.Header, Uncompressed: true} // a node that refuses a post for load must see the keys and notices in it
	if p := request.CheckHead(); p != nil {
		return p
	}
	body, p := x.ReadChecked(&request, readgate.MaxCommitBytes)
	if p != nil {
		if p.Code == readgate.TooLarge {
			skimTooLarge(x, p)
		}
		return p
	}
	return mcpFrontOf(x).Serve(x, body)
}

func (f *mcpFront) Serve(x *edge.Exchange, body []byte) *api.Problem {
	key, p := x.IdempotencyKey()
	if p != nil {
		return p
	}
	if bytes.Contains(body, []byte("cancelled")) || bytes.Contains(body, []byte(`\u006`)) { // which begins any escape of those letters
		defer x.Post().TakeInHand(mcpapi.Cancelled(mcpapi.Notices(body, edge.MaxNoticeBytes), x.Req.Header.Peek(mcpClientHeader)))()
	}
	if p := x.Post().RecallFirstCopies(key, body); p != nil {
		return p
	}
	x.Caller.Wish = x.Wish(api.Wish{Bytes: api.DefaultChangeBytes, Unasked: true}) // a model learns of receipts from the tools' schemas
	round, reading, committing := x.Post().Operation()
	answer := mcpapi.Serve(x.Ctx, mcpapi.Post{
		Caller: &x.Caller, Body: body, Headers: x.Req.Header, Key: key, Client: x.Req.Header.Peek(mcpClientHeader),
		Arrive: func() { x.Arrive(); x.Post().File() }, Round: round, Reading: reading, Committing: committing,
	})
	// No client sends a notice twice, so one that went to the wrong session is served again.
	if answer.Status == http.StatusAccepted && mcpapi.OnlyCancels(body) {
		if renamed, p := x.Rename(); renamed || p != nil {
			if answer.Release(); p != nil {
				return p
			}
			return f.Serve(x, body)
		}
	}
	if f.answer = answer; answer.AwaitsBegin() {
		return x.Post().Alone(beginPost)
	}
	return awaitPost(x)
}

func beginPost(x *edge.Exchange) *api.Problem {
	round, _, _ := x.Post().Operation()
	mcpFrontOf(x).answer.Begin(x.Ctx, round)
	return awaitPost(x)
}

// awaitPost answers the post, unless it has put an operation in the round.
func awaitPost(x *edge.Exchange) *api.Problem {
	if mcpFrontOf(x).answer.Pending() {
		x.Post().AfterRound(finishPost)
	} else {
		sendMCP(x, mcpFrontOf(x).answer)
	}
	return nil
}

func finishPost(x *edge.Exchange) *api.Problem {
	mcpFrontOf(x).answer.Finish(x.Ctx)
	sendMCP(x, mcpFrontOf(x).answer)
	return nil
}

func sendMCP(x *edge.Exchange, answer *mcpapi.Answer) {
	// A batch may have run out of time before some of its calls were made.
	if slices.ContainsFunc(answer.Calls, func(c mcpapi.Call) bool {
		return c.Action == mcpapi.Commit && c.Problem != nil && edge.Retryable(c.Problem.Status)
	}) {
		x.Post().File()
	} else {
		x.Post().Withdraw()
	}
	x.Begin(answer.Status)
	if answer.Client != "" {
		x.Answer.Set(mcpClientHeader, answer.Client)
	}
	if edge.Retryable(answer.Status) {
		x.Answer.Set("Retry-After", "1")
	}
	if len(answer.Body) == 0 {
		x.Send(edge.TextType, nil) // a client would try to parse JSON
	} else {
		x.Send(edge.JSONType, answer.Body)
	}
}

func (f *mcpFront) Answered(x *edge.Exchange) {
	if answer := f.answer; answer != nil {
		observeCalls(x, answer.Calls)
		answer.Release()
	}
}

// observeCalls shows each call of a post to observers as the plain request that does the same.
// It leaves the last in the request's own event.
func observeCalls(x *edge.Exchange, calls []mcpapi.Call) {
	for i, call := range calls {
		if i > 0 {
			x.Post().ObserveCall()
		}
		e := &x.Event
		e.Kind, e.Shard, e.Status, e.Code = kindOfAction[call.Action], call.Shard, http.StatusOK, ""
		if call.Problem != nil {
			e.Status, e.Code = call.Problem.Status, call.Problem.Code
		}
		x.Caller.Outcome, x.Caller.Writes = call.Outcome, call.Writes
	}
}
