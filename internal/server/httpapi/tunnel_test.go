package httpapi_test

import (
	"net/http"
	"testing"

	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

// A proxy adds its headers to a CONNECT, and only relays the bytes that follow.
func TestATunnelRemembersTheProxyThatItCameThrough(t *testing.T) {
	s := serve(t, httpapi.Config{Gateway: behindProxy{newStub()}, AdminToken: "root", Naming: named(byAddress)})
	inTunnel := func(request string, connects ...string) answer {
		w := s.dial("")
		for _, connect := range connects {
			w.say(connect)
			resp, err := http.ReadResponse(w.in, &http.Request{Method: http.MethodHead}) //nolint:bodyclose // it has none
			if err != nil || resp.StatusCode != http.StatusOK {
				t.Fatal(resp, err)
			}
		}
		w.say(request)
		return w.answer()
	}
	const connect = "CONNECT localhost:80"
	direct, again, proxied := head(connect), head(connect, asAdmin), head(connect, asAdmin, "X-Forwarded-For: 10.0.0.7")
	inTunnel(head("GET /v1/shards/a"), direct).ok()
	for name, connects := range map[string][]string{"one": {proxied}, "one inside another": {proxied, again}} {
		inTunnel(head("GET /s/a/v1/shards/a", asAdmin), connects...).ok()
		equal(t, name+": a request without a token", inTunnel(head("GET /s/a/v1/shards/a"), connects...).problem.Code, api.Unauthorized)
		equal(t, name+": a request without a name", inTunnel(head("GET /v1/shards/a", asAdmin), connects...).problem.Code, api.NoSession)
	}
	s = serveNode(t, httpapi.Config{AdminToken: "root"})
	equal(t, "where no proxy is declared", inTunnel(head("GET /s/a/v1/shards/a", asAdmin), proxied).problem.Code, api.HTTPProxy)
}
