package httpapi_test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

func basic(user, password string) string {
	return "Authorization: Basic " + base64.StdEncoding.EncodeToString([]byte(user+":"+password))
}

func TestEveryWayOfNamingASession(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g, Naming: named(cluster.Naming{Header: "x-run-id", Cookie: "run", Query: "run"})})
	for _, request := range []string{
		head("GET /s/caf%C3%A9%2F1/v1/shards/a"),
		head("GET /s/café%2f1//v1/shards/a"),
		head("GET http://localhost/s/caf%C3%A9%2F1/v1/shards/a"),
		head("GET /v1/shards/a", "aGENT-sESSION:   café/1 "),
		head("GET /v1/shards/a", "X-Run-ID: café/1"),
		head("GET /v1/shards/a", `Cookie: a=b; run="café/1"`),
		head("GET /v1/shards/a?x=y&run=caf%C3%A9/1"),
		head("GET /v1/shards/a", basic("café/1", "")),
		head("GET /v1/shards/a", basic("café/1", "any password")),
		head("GET /v1/shards/a", "Agent-Session: café/1", "Authorization: Bearer for-another-service"),
		head("GET /s/caf%C3%A9%2F1/v1/shards/a", "Agent-Session: café/1", "Agent-Session:"),
	} {
		s.dial(request).answer().ok()
		equal(t, request, (<-g.reads).Session, "café/1")
	}
}

func TestBadRequestsNeverReachTheGateway(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g, Naming: named(cluster.Naming{Cookie: "run"})})
	for request, code := range map[string]readgate.Code{
		head("GET /v1/shards/a"):     api.NoSession,
		head("PUT /v1/shards/a"):     api.NoSession,
		head("GET /v1/shards"):       api.NoSession,
		head("GET /v1/session"):      api.NoSession,
		head("POST /v1/commits"):     api.NoSession,
		head("GET /s//v1/shards/a"):  api.NoSession,
		head("GET /t/a/t/b/healthz"): api.BadRequest,

		head("GET /s/a/s/b/v1/shards/a"):                                 api.AmbiguousSession,
		head("GET /s/a/v1/shards/a", "Agent-Session: b"):                 api.AmbiguousSession,
		head("GET /s/a/v1/shards/a", basic("b", "")):                     api.AmbiguousSession,
		head("GET /v1/shards/a", "Agent-Session: a", "Agent-Session: b"): api.AmbiguousSession,
		head("GET /v1/shards/a", "Cookie: run=a; run=b"):                 api.AmbiguousSession,

		head("GET /s/%00tokens/v1/shards/a"):                        api.BadName,
		head("GET /s/" + strings.Repeat("x", 513) + "/v1/shards/a"): api.BadName,
		head("GET /s/a/v1/shards/" + strings.Repeat("x", 513)):      api.BadName,
		head("GET /s/a/v1/shards//tokens"):                          api.BadName,
		head("GET /s/a/v1/shards/%2Ftokens"):                        api.BadName,
		head("GET /s/a/v1/shards/a/../b"):                           api.BadName,
		head("GET /s/a/v1/shards/a/%2e/b"):                          api.BadName,
		head("GET /s/a/v1/shards/a/"):                               api.BadName,
		head("GET /s/a/v1/shards/%ff"):                              api.BadName,
		head("GET /s/a/v1/shards/100%"):                             api.BadName,
		head("PUT /s/a/v1/shards/", "Content-Length: 0"):            api.BadName,
		head("GET /s/a/v1/shards?prefix=a"):                         api.BadName,
		head("GET /s/a/v1/shards?prefix=/"):                         api.BadName,

		head("GET /s/a/v1/shards?cursor=!"):                                      api.BadRequest,
		head("GET /s/a/v1/shards?limit=0"):                                       api.BadRequest,
		head("GET /s/a/v1/diffs/a"):                                              api.BadRequest,
		head("GET /s/a/v1/shards/a b"):                                           api.BadRequest,
		head("POST /s/a/v1/commits"):                                             api.BadRequest,
		head("POST /s/a/v1/commits", `If-Match: "1"`):                            api.BadRequest,
		head("PUT /s/a/v1/shards/a", "Content-Length: 0", `Idempotency-Key: ""`): api.BadRequest,
		head("PUT /s/a/v1/shards/a", "Content-Length: 0", "Idempotency-Key: a", "Idempotency-Key: b"):   api.BadRequest,
		head("PUT /s/a/v1/shards/a", "Content-Length: 0", "Idempotency-Key: "+strings.Repeat("k", 513)): api.BadRequest,
		head("PUT /s/a/v1/shards/a", "Content-Length: 0", "Content-Type: "+strings.Repeat("t", 257)):    api.BadRequest,
		head("PUT /s/a/v1/shards/a", "Transfer-Encoding: chunked") + "zz\r\n":                           api.BadRequest,
		head("PUT /s/a/v1/shards/a", "Content-Encoding: br"):                                            api.UnsupportedEncoding,
		head("PUT /s/a/v1/shards/a", "Content-Length: 4194305"):                                         readgate.TooLarge,
		head("POST /s/a/v1/commits", "Content-Length: 9999999999"):                                      readgate.TooLarge,
		head("GET /s/a/v1/shards/a", "X: "+strings.Repeat("x", edge.MaxHeaderBytes)):                    api.HeadersTooLarge,
		head("MOVE /s/a/v1/shards/a"):                                                                   api.MethodNotAllowed,
		head("GET /s/a/v2/shards/a"):                                                                    api.NoRoute,

		"GET /s/a/v1/shards/a HTTP/1.1\r\nHost: example.com\r\n\r\n": api.Forbidden,
		head("GET /s/a/v1/shards/a", "Origin: https://example.com"):  api.Forbidden,
		head("GET /s/a/v1/shards/a", "Origin: null"):                 api.Forbidden,
		head("GET /s/a/v1/shards/a", "Sec-Fetch-Site: cross-site"):   api.Forbidden,
		head("PUT /s/a/v1/shards/a", "Sec-Fetch-Site: same-site"):    api.Forbidden,
	} {
		w := s.dial(request)
		equal(t, fmt.Sprintf("%.100q", request), w.answer().problem.Code, code)
		_ = w.Close()
	}
	equal(t, "requests that got through", len(g.reads)+len(g.commits), 0)
}

func TestOwnPagesAndAllowedHostsAreServed(t *testing.T) {
	s := serve(t, httpapi.Config{Gateway: newStub(), AllowedHosts: []string{"Gate.example"}})
	for _, header := range []string{"Origin: " + s.url, "Sec-Fetch-Site: same-origin", "Host: gate.example:8080", "Host: [::1]:80"} {
		s.do("GET", "/s/a/v1/shards/a", "", header).ok()
	}
}

func TestEverySpellingOfAPutIsTheSameCommit(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g})
	for _, content := range []string{"", "\ufeffa=b&c\r\n\x00\xff", strings.Repeat("0123456789abcdef", readgate.MaxShardBytes/16)} {
		length := fmt.Sprint("content-length: ", len(content))
		chunks := "0\r\nX-Trailer: y\r\n\r\n"
		if content != "" {
			chunks = fmt.Sprintf("1;x=y\r\n%s\r\n%X\r\n%s\r\n", content[:1], len(content)-1, content[1:]) + chunks
		}
		w := s.dial("")
		for _, request := range []string{
			head("PUT /s/a/v1/shards/d/%C3%A9+%20%3F", length, "Idempotency-Key: k") + content,
			head("POST /s/a/v1/shards/d%2Fé+%20%3f?x", length, `idempotency-key: "k"`) + content + "\r\n",
			head("PUT /s/a/v1/shards/d/é+%20%3F", "Transfer-Encoding: Chunked", "Idempotency-Key: k") + chunks,
		} {
			w.say(request)
			if content == "" && strings.HasSuffix(request, chunks) { // as a retry whose stream is spent sends it
				w.answer().want(400, api.BadRequest)
				continue
			}
			a := w.answer().ok()
			equal(t, "body", a.body, "{\"position\":8}\n")
			equal(t, "Shard-Version", a.header.Get("Shard-Version"), "8")
			got := <-g.commits
			equal(t, "key", got.Key, "k")
			equal(t, "shard", got.Writes[0].Shard, "d/é+ ?")
			equal(t, "content", string(got.Writes[0].Content), content)
		}
	}
}

func TestExpectContinue(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g})
	w := s.dial(head("PUT /s/a/v1/shards/a", "Content-Length: 2", "Expect: 100-Continue"))
	resp, err := http.ReadResponse(w.in, nil)
	if err != nil {
		t.Fatal(err)
	}
	_ = resp.Body.Close()
	equal(t, "first status", resp.StatusCode, http.StatusContinue)
	w.say("hi")
	w.answer().ok()
	equal(t, "content", string((<-g.commits).Writes[0].Content), "hi")

	w.say(head("PUT /v1/shards/a", "Content-Length: 2", "Expect: 100-continue"))
	equal(t, "a refusal in place of 100 closes", w.answer().want(400, api.NoSession).closes, true)
}

func TestClientThatSendsBeforeItListensSeesTheRefusal(t *testing.T) {
	s := serve(t, httpapi.Config{Gateway: newStub()})
	content := strings.Repeat("x", 2*readgate.MaxShardBytes)
	s.dial(head("PUT /s/a/v1/shards/a", fmt.Sprint("Content-Length: ", len(content)))+content).answer().want(413, readgate.TooLarge)
	s.dial(head("PUT /s/a/v1/shards/a", "Transfer-Encoding: chunked")+fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(content), content)).
		answer().want(413, readgate.TooLarge)
}

func TestTruncatedBodyIsNotCommitted(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g})
	for _, request := range []string{
		head("PUT /s/a/v1/shards/a", "Content-Length: 10") + "half",
		head("PUT /s/a/v1/shards/a", "Transfer-Encoding: chunked") + "4\r\nhalf\r\n",
	} {
		w := s.dial(request)
		_ = w.CloseWrite()
		w.answer().want(400, api.BadRequest)
	}
	equal(t, "commits", len(g.commits), 0)
}

func TestPipelinedRequestsAreAnsweredInOrder(t *testing.T) {
	s := serve(t, httpapi.Config{Gateway: newStub()})
	smuggled := head("GET /s/a/v1/shards/smuggled")
	w := s.dial(strings.Repeat(head("PUT /v1/shards/a", fmt.Sprint("Content-Length: ", len(smuggled)))+smuggled+head("GET /healthz"), 30))
	for range 30 {
		w.answer().want(400, api.NoSession)
		equal(t, "body", w.answer().ok().body, "ok\n")
	}
}

func TestHTTP10(t *testing.T) {
	s := serve(t, httpapi.Config{Gateway: newStub()})
	w := s.dial("GET /s/a/v1/shards/a HTTP/1.0\r\nConnection: Keep-Alive\r\n\r\n")
	equal(t, "Connection", w.answer().ok().header.Get("Connection"), "keep-alive")
	w.say("GET /s/a/v1/shards/a HTTP/1.0\r\n\r\n")
	equal(t, "closes", w.answer().ok().closes, true)
	s.dial("PUT /s/a/v1/shards/a HTTP/1.0\r\n\r\ntext").answer().want(400, api.BadRequest)
	s.dial("PUT /s/a/v1/shards/a HTTP/1.0\r\nContent-Length: 0\r\n\r\n").answer().ok()
}

func TestConditionalReads(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g})
	for header, status := range map[string]int{
		`If-None-Match: "7"`: 304, `If-None-Match: "1", W/"7"`: 304, `If-None-Match: *`: 304, `If-None-Match: "6"`: 200,
		`If-None-Match: "x"`: 200, `If-Match: 7`: 200, `If-Match: "6"`: 412, `Range: bytes=0-1`: 200,
	} {
		a := s.do("GET", "/s/a/v1/shards/a", "", header)
		equal(t, header, a.status, status)
		equal(t, header+": delivered", <-g.settled, status != 412 && header != "If-None-Match: *")
		if status != 412 {
			equal(t, "ETag", a.header.Get("ETag"), `"7"`)
		}
	}
}

func TestHeadIsPassedOnAsSuch(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g})
	equal(t, "Content-Length", s.do("HEAD", "/s/a/v1/shards/a", "").ok().header.Get("Content-Length"), "5")
	equal(t, "glance", (<-g.reads).Head, true)
	equal(t, "the next answer", s.do("GET", "/s/a/v1/shards/a", "").ok().body, "hello")
}

func TestGatewaysRefusalsHaveTheirStatus(t *testing.T) {
	for code, status := range map[readgate.Code]int{
		readgate.SessionPruned: 410, readgate.KeyExpired: 410, readgate.KeyReused: 422, readgate.PreconditionFailed: 412,
		readgate.EditMismatch: 422, readgate.TooLarge: 413, readgate.Overloaded: 429, readgate.Unavailable: 503,
	} {
		g := newStub()
		g.err = &readgate.Refusal{Code: code, Detail: "100% refused."}
		a := serve(t, httpapi.Config{Gateway: g}).do("PUT", "/s/a/v1/shards/a", "x").want(status, code)
		equal(t, "detail", a.problem.Detail, "100% refused.")
		equal(t, "has Retry-After", a.header.Get("Retry-After") == "1", status == 429 || status == 503)
	}
}

func TestAColonInAPasswordIsIgnoredWhereNoSessionIsNeeded(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	for _, path := range []string{"/metrics", "/v1/cluster"} {
		s.do("GET", path, "", basic("ops", "s3:cret")).ok()
	}
}

func TestAUserNameWithAColonIsNotCutShort(t *testing.T) {
	s := serve(t, httpapi.Config{Gateway: newStub(), ShardMounts: mounts(t, "wiki.test/=")})
	s.do("GET", "/v1/shards/a", "", basic("task:17", "")).want(400, api.AmbiguousSession)
	s.dial(head("GET http://wiki.test/a", "Proxy-"+basic("task:17", "x"))).answer().want(400, api.AmbiguousSession)
	s.do("GET", "/s/task:17/v1/shards/a", "", basic("", "pass:word")).ok()
}
