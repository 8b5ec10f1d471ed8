package httpapi

import (
	"net/http"
	"slices"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/mcpapi"
)

// An MCP post may get 429 or 503 before it is served. Its client never sends a notice of
// cancellation twice, so the node keeps any that the post has, and serves it later. Some clients'
// libraries give up at such a status, so calls are refused inside a 200.

// unidentified is no agent's session, and not the empty one that operators' requests are charged to.
const unidentified = "\x00"

// readUnidentified reads a post whose sender cannot be told for now, if there is room. All such posts are charged to one session.
func (x *exchange) readUnidentified() {
	if x.event.Kind == KindMCP && x.req.Header.IsPost() && x.server.admission.Enter(&x.pass, "", unidentified) {
		_, _ = x.readBody(readgate.MaxCommitBytes) // the refusal stands, whatever comes of this
	}
}

// refusePost takes the 429 or 503 of a post that has come whole.
func (x *exchange) refusePost(post []byte, p *api.Problem) {
	if x.describeAnyway(post) {
		return
	}
	x.post.toolErrors = mcpapi.Refuse(post, p)
	x.keepNotices(post)
}

// describeAnyway answers a refused post that only asks about the server, and reports whether it did. The SDKs raise an error
// to initialize or tools/list in the agent's program, where no model sees it. The answer is the same for everyone, and takes no work.
func (x *exchange) describeAnyway(post []byte) bool {
	if naming := x.server.cfg.Naming; naming != nil {
		if _, known := naming(); !known { // nor are the other settings, on which the tools depend
			return false
		}
	}
	if !mcpapi.OnlyDescribes(post) {
		return false
	}
	answer := mcpapi.Serve(x.ctx, mcpapi.Post{Caller: &api.Caller{Gateway: x.server.cfg.Gateway}, Body: post, Headers: x.req.Header})
	defer answer.Release()
	if answer.Status == http.StatusOK {
		x.post.toolErrors, x.post.client = slices.Clone(answer.Body), answer.Client
	}
	return answer.Status == http.StatusOK
}

// sendToolErrors sends what refusePost has made of p. Observers are shown p itself.
func (x *exchange) sendToolErrors(p *api.Problem) {
	if len(x.post.toolErrors) == 0 {
		x.begin(http.StatusAccepted)
		x.send(textType, nil)
	} else {
		if x.begin(http.StatusOK); x.post.client != "" {
			x.answer.Set(mcpClientHeader, x.post.client)
		}
		x.send(jsonType, x.post.toolErrors)
	}
	x.event.Status, x.event.Code = p.Status, p.Code
}
