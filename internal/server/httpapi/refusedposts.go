package httpapi

import (
	"context"
	"net/http"
	"slices"

	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/identity"
	"readgate/internal/server/mcpapi"
)

// An MCP post may get 429 or 503 before it is served. Its client never sends a notice of
// cancellation twice, so the node keeps any that the post has, and serves it later. Some clients'
// libraries give up at such a status, so calls are refused inside a 200.

func (*mcpFront) TurnedAway(x *edge.Exchange, p *api.Problem, whole bool) {
	if whole {
		refusePost(x, x.Post().SoFar(), p)
	} else {
		skimPost(x, p)
	}
}

// refusePost takes the 429 or 503 of a post that has come whole.
func refusePost(x *edge.Exchange, post []byte, p *api.Problem) {
	if describeAnyway(x, post) {
		return
	}
	mcpFrontOf(x).toolErrors = mcpapi.Refuse(post, p)
	if notices := mcpapi.Notices(post, edge.MaxNoticeBytes); notices != nil {
		x.Post().KeepNotices(mcpapi.Cancelled(post, x.Req.Header.Peek(mcpClientHeader)), func(ctx context.Context, caller *api.Caller, head *identity.Head) {
			mcpapi.Serve(ctx, mcpapi.Post{Caller: caller, Body: notices, Client: head.Header.Peek(mcpClientHeader)}).Release()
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
	if !mcpapi.OnlyDescribes(post) {
		return false
	}
	answer := mcpapi.Serve(x.Ctx, mcpapi.Post{Caller: &api.Caller{Gateway: x.Server().Config().Gateway}, Body: post, Headers: x.Req.Header})
	defer answer.Release()
	if answer.Status == http.StatusOK {
		mcpFrontOf(x).toolErrors, mcpFrontOf(x).client = slices.Clone(answer.Body), answer.Client
	}
	return answer.Status == http.StatusOK
}

// Refuse sends what refusePost has made of p, if anything. Observers are shown p itself.
func (f *mcpFront) Refuse(x *edge.Exchange, p *api.Problem) {
	if f.toolErrors == nil {
		f.Plain.Refuse(x, p)
		return
	}
	if len(f.toolErrors) == 0 {
		x.Begin(http.StatusAccepted)
		x.Send(edge.TextType, nil)
	} else {
		if x.Begin(http.StatusOK); f.client != "" {
			x.Answer.Set(mcpClientHeader, f.client)
		}
		x.Send(edge.JSONType, f.toolErrors)
	}
	x.Event.Status, x.Event.Code = p.Status, p.Code
}
