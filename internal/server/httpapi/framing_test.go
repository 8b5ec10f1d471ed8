package httpapi_test

import (
	"net/http"
	"strings"
	"testing"

	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

func TestBodyOfUnknownLengthIsNotTakenForEmpty(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g}, func(server *httpapi.Server) {
		server.Admin.MountJSON("PUT /operator", func(*http.Request) (any, error) { return "written", nil })
	})
	for _, line := range []string{"PUT /s/a/v1/shards/a", "POST /s/a/v1/shards/a", "POST /s/a/v1/commits", "PUT /operator"} {
		// The last has a body that is yet to be sent.
		for _, request := range []string{head(line) + "text", head(line, "Transfer-Encoding: identity") + "text", head(line)} {
			a := s.dial(request).answer().want(400, api.BadRequest)
			equal(t, a.problem.Detail, a.closes && strings.Contains(a.problem.Detail, "Content-Length"), true)
		}
	}
	equal(t, "commits", len(g.commits), 0)

	s.dial(head("PUT /s/a/v1/shards/a", "Transfer-Encoding: identity", "Content-Length: 4") + "text").answer().ok()
	equal(t, "content", string((<-g.commits).Writes[0].Content), "text")
	s.dial(head("DELETE /s/a/v1/shards/a")).answer().ok()
}

func TestOverlongURLIsToldFromOverlongHeaders(t *testing.T) {
	s, long := serve(t, httpapi.Config{Gateway: newStub()}), strings.Repeat("x", edge.MaxHeaderBytes)
	s.dial(head("GET /s/a/v1/shards/"+long)).answer().want(414, api.HeadersTooLarge)
	s.dial(head("GET /s/a/v1/shards/a", "X: "+long)).answer().want(431, api.HeadersTooLarge)
}
