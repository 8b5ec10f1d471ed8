package mcpapi

import (
	"net/http"
	"slices"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/meaning"
)

const clientHeader = "Mcp-Session-Id"

var kindOfAction = [...]edge.Kind{
	Protocol: edge.KindCalls, Read: edge.KindRead, Diff: edge.KindDiff, List: edge.KindList, Commit: edge.KindCommit,
}

// Route returns the route of one request to the endpoint.
func Route() edge.Route {
	return edge.Route{Kind: edge.KindCalls, Serve: readPost, Front: new(front)}
}

// A front is the edge.Calls of one post. It has the answer if that was served, or toolErrors if it was refused.
type front struct {
	edge.Plain
	answer     *Answer
	digested   bool   // its head has a digest of its body
	toolErrors []byte // the body with which it is refused
	client     string // the Mcp-Session-Id to go with that
}

var _ edge.Calls = (*front)(nil)

func (*front) Keys(body []byte) []string    { return Keys(body) }
func (*front) Commits(body []byte) bool     { return Commits(body) }
func (*front) OnlyCancels(body []byte) bool { return OnlyCancels(body) }

func frontOf(x *edge.Exchange) *front { return x.Front.(*front) }

// readPost serves /mcp. The body and the answer are JSON, whatever Content-Type and Accept say.
func readPost(x *edge.Exchange) *api.Problem {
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
	frontOf(x).digested = request.HasDigests()
	return frontOf(x).Serve(x, body)
}

func (f *front) Serve(x *edge.Exchange, body []byte) *api.Problem {
	key, p := x.IdempotencyKey()
	if p != nil {
		return p
	}
	answer := NewAnswer()
	if answer.MayCancel(body) {
		defer x.Post().TakeInHand(Cancelled(Notices(body, edge.MaxNoticeBytes), x.Req.Header.Peek(clientHeader)))()
	}
	if p := x.Post().RecallFirstCopies(key, body); p != nil {
		answer.Release()
		return p
	}
	x.Caller.Wish = x.Wish(api.Wish{Bytes: api.DefaultChangeBytes, Unasked: true}) // a model learns of receipts from the tools' schemas
	x.Caller.Dealt = true
	round, reading, committing := x.Post().Operation()
	answer.Serve(x.Ctx, Post{
		Caller: &x.Caller, Body: body, Headers: x.Req.Header, Key: key, Client: x.Req.Header.Peek(clientHeader),
		Arrive: func() { x.Arrive(); x.Post().File() }, Round: round, Reading: reading, Committing: committing, MayQueue: true,
	})
	// No client sends a notice twice, so one that went to the wrong session is served again.
	if answer.Status == http.StatusAccepted && OnlyCancels(body) {
		if renamed, p := x.Rename(); renamed || p != nil {
			if answer.Release(); p != nil {
				return p
			}
			return f.Serve(x, body)
		}
	}
	if answer.Pending() && answer.pending.isPlainRead && key == "" && !f.digested {
		offerPrecedent(x, body, answer.pending.message)
	}
	if f.answer = answer; answer.Queued() {
		x.Post().Queue(beginCall)
		return nil
	}
	return awaitAnswer(x)
}

func beginCall(x *edge.Exchange) *api.Problem {
	round, _, _ := x.Post().Operation()
	frontOf(x).answer.Begin(x.Ctx, round)
	return awaitAnswer(x)
}

func awaitAnswer(x *edge.Exchange) *api.Problem {
	if answer := frontOf(x).answer; answer.Pending() {
		x.Post().AfterRound(finishPost)
	} else {
		sendAnswer(x, answer)
	}
	return nil
}

func finishPost(x *edge.Exchange) *api.Problem {
	answer, room := frontOf(x).answer, x.Post().Room()
	own := answer.Body // which is empty
	answer.Body = (*room)[:0]
	answer.Finish(x.Ctx)
	if sendAnswer(x, answer); cap(answer.Body) <= maxKeptBytes {
		*room = answer.Body
	}
	answer.Body = own
	return nil
}

func sendAnswer(x *edge.Exchange, answer *Answer) {
	// A batch may have run out of time before some of its calls were made.
	if slices.ContainsFunc(answer.Calls, func(c Call) bool {
		return c.Action == Commit && c.Problem != nil && edge.Retryable(c.Problem.Status)
	}) {
		x.Post().File()
	} else {
		x.Post().Withdraw()
	}
	x.Begin(answer.Status)
	if answer.Client != "" {
		x.Answer.Set(clientHeader, answer.Client)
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

func (f *front) Answered(x *edge.Exchange) {
	if answer := f.answer; answer != nil {
		observeCalls(x, answer.Calls)
		answer.Release()
	}
}

// observeCalls shows each call of a post to observers as the plain request that does the same.
// It leaves the last in the request's own event.
func observeCalls(x *edge.Exchange, calls []Call) {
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
