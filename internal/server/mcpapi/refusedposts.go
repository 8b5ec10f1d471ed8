package mcpapi

import (
	"context"
	"net/http"
	"slices"

	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/identity"
)

// An MCP post may get 429 or 503 before it is served. Its client never sends a notice of
// cancellation twice, so the node keeps any that the post has, and serves it later. Some clients'
// libraries give up at such a status, so calls are refused inside a 200.

func (*front) TurnedAway(x *edge.Exchange, p *api.Problem, whole bool) {
	if whole {
		refusePost(x, x.Post().SoFar(), p)
	} else {
		skimPost(x, p)
	}
}

// Failed takes the refusal of a call that has been queued.
func (f *front) Failed(x *edge.Exchange, p *api.Problem) {
	if f.answer == nil || !f.answer.Queued() {
		return
	}
	f.answer.Refuse(withWait(x, p))
	f.toolErrors = f.answer.Body
}

// withWait has a refusal's text say how long to wait, since a model sees no Retry-After.
func withWait(x *edge.Exchange, p *api.Problem) *api.Problem {
	if seconds := admission.From(x.Ctx).RetryAfterSeconds(); seconds > 1 {
		return api.Problemf(p.Code, "This node is too busy and did nothing: wait %d seconds, then make the same call again.", seconds)
	}
	return p
}

// refusePost takes the refusal of a post that has come whole, and may come again. A 401 stays one, so that its client gets a new token.
func refusePost(x *edge.Exchange, post []byte, p *api.Problem) {
	if edge.Retryable(p.Status) {
		if describeAnyway(x, post) {
			return
		}
		frontOf(x).toolErrors = Refuse(post, p)
	}
	if notices := Notices(post, edge.MaxNoticeBytes); notices != nil {
		x.Post().KeepNotices(Cancelled(post, x.Req.Header.Peek(clientHeader)), func(ctx context.Context, caller *api.Caller, head *identity.Head) {
			NewAnswer().Serve(ctx, Post{Caller: caller, Body: notices, Client: head.Header.Peek(clientHeader)}).Release()
		})
	}
}

// describeAnyway answers a refused post that only asks about the server, and reports whether it did. The SDKs raise an error
// to initialize or tools/list in the agent's program, where no model sees it. The answer is the same for everyone, and takes no work.
func describeAnyway(x *edge.Exchange, post []byte) bool {
	if naming := x.Server().Config().Naming; naming != nil {
		if _, known := naming(); !known { // nor are the other settings, on which the tools depend
			return false
		}
	}
	if !OnlyDescribes(post) {
		return false
	}
	answer := NewAnswer().Serve(x.Ctx, Post{Caller: &api.Caller{Gateway: x.Server().Config().Gateway}, Body: post, Headers: x.Req.Header})
	defer answer.Release()
	if answer.Status == http.StatusOK {
		frontOf(x).toolErrors, frontOf(x).client = slices.Clone(answer.Body), answer.Client
	}
	return answer.Status == http.StatusOK
}

// Refuse sends what refusePost has made of p, if anything. Observers are shown p itself.
func (f *front) Refuse(x *edge.Exchange, p *api.Problem) {
	if f.toolErrors == nil {
		f.Plain.Refuse(x, p)
		return
	}
	if len(f.toolErrors) == 0 {
		x.Begin(http.StatusAccepted)
		x.Send(edge.TextType, nil)
	} else {
		if x.Begin(http.StatusOK); f.client != "" {
			x.Answer.Set(clientHeader, f.client)
		}
		x.Send(edge.JSONType, f.toolErrors)
	}
	x.Event.Status, x.Event.Code = p.Status, p.Code
}
