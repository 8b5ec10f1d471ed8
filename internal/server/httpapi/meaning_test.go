package httpapi_test

import (
	"fmt"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

const (
	asForm    = "Content-Type: application/x-www-form-urlencoded"
	asChunks  = "Transfer-Encoding: chunked"
	lastChunk = "0\r\n\r\n"
)

func TestAWriteThatAsksForSomethingElseIsRefusedWithTheCause(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g, ShardMounts: mounts(t, "/docs")})
	refused := func(a answer, cause string) {
		t.Helper()
		named := strings.Contains(strings.ToLower(a.problem.Detail), strings.ToLower(cause))
		if a.status != 400 && a.status != 415 || !named || len(g.commits) > 0 {
			t.Fatalf("%s: got %d %s", cause, a.status, a.body)
		}
	}
	for _, headers := range []string{
		"X-HTTP-Method-Override: MOVE", "x-http-method: DELETE", "X-METHOD-OVERRIDE: get", "X-Http-Method-Override: POST\r\nX-Http-Method-Override: MERGE",
		"Content-Encoding: identity\r\nContent-Encoding: br", "Content-Encoding: gzip\r\nContent-Encoding: gzip", "Content-Encoding: identity, aws-chunked", "Content-Transfer-Encoding: base64",
		"X-Amz-Content-Sha256: STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "X-Amz-Decoded-Content-Length: 1",
		"Content-Range:\r\nContent-Range: bytes 0-1/9", "Range: bytes=2-", "X-Update-Range: append", "Upload-Offset: 9", "Upload-Complete: ?0",
		"x-amz-copy-source: /docs/b", "X-Ms-Copy-Source: b", "X-Copy-From: b", "Dry-Run: true",
		"If-Unmodified-Since: Sat, 01 Jan 2000 00:00:00 GMT", `If: (["7"])`, "Overwrite: F", "X-Goog-If-Generation-Match: 0", `If-None-Match: "*"`, `If-None-Match: "6" "7"`,
		"Trailer: Idempotency-Key", "Content-MD5: 1B2M2Y8AsgTpgAmY7PhCfg==", "Digest: SHA-256=short", "Content-Digest: other=:AA==:, md5=:1B2M2Y8AsgTpgAmY7PhCfg==:",
		"X-Idempotency-Key:", `Idempotency-Key: "a", "b"`, `Idempotency-Key: "a";n=1`, "Idempotency-Key: a\r\nX-Idempotency-Key: b",
	} {
		name, _, _ := strings.Cut(headers, ":")
		for line, body := range map[string]string{
			"POST /s/a/v1/shards/a": "x", "PUT /s/a/docs/a": "x", "POST /s/a/v1/commits": appendPaid, "POST /s/a/mcp": toolCall(1, "write", writePlan),
		} {
			w := s.dial(head(line, headers, fmt.Sprint("Content-Length: ", len(body))) + body)
			refused(w.answer(), name)
			_ = w.Close()
		}
	}
	for _, query := range []string{"_method=DELETE", "uploads", "partNumber=1", "tagging", "rev=1-a", "dryRun=All", "uploadType=resumable", "idempotency_key=k", "section=Risks", "pointer=/a", "lines=x"} {
		name, _, _ := strings.Cut(query, "=")
		refused(s.do("POST", "/s/a/v1/shards/a?x=1&"+query, "x"), name)
	}
	for _, mediaType := range []string{"application/merge-patch+json", "Application/JSON-Patch+JSON ; charset=utf-8", "multipart/form-data; boundary=b"} {
		refused(s.do("POST", "/s/a/v1/shards/a", "{}", "Content-Type: "+mediaType), "Content-Type")
	}
	refused(s.do("POST", "/s/a/docs/a", "content=%23+Title&save=", asForm+"; charset=UTF-8"), "form")
	refused(s.do("PUT", "/s/a/docs/a", "status=done", asForm), "form")
	refused(s.do("DELETE", "/s/a/docs/a", `{"ids": [1]}`), "body")
	refused(s.do("DELETE", "/s/a/v1/shards/a", "", "X-HTTP-Method-Override: GET"), "Override")
	refused(s.do("DELETE", "/s/a/v1/session", "", `If-Match: "7"`), "If-Match")
	refused(s.postMCP(toolCall(1, "write", writePlan), `If-Match: "7"`), "If-Match")
	equal(t, "Accept-Encoding", s.do("PUT", "/s/a/docs/a", "x", "Content-Encoding: br").header.Get("Accept-Encoding"), "gzip, zstd")
}

func TestAWriteThatOnlyLooksLikeSomethingElseIsStored(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g, ShardMounts: mounts(t, "/docs"), Naming: named(cluster.Naming{Query: "op"})})
	stored := func(path, body string, headers ...string) {
		t.Helper()
		s.do("POST", path, body, headers...).ok()
		equal(t, "content", string((<-g.commits).Writes[0].Content), body)
	}
	for _, header := range []string{
		"X-HTTP-Method-Override: put", "Content-Encoding: Identity, identity", "Content-Transfer-Encoding: binary", "Overwrite: T", "Upload-Complete: ?1",
		`If-None-Match: W/"5", 6, "7-gzip"`, "X-Amz-Content-Sha256: UNSIGNED-PAYLOAD",
		// These are the published check values of the body.
		"Content-MD5: JfnnlDI7RTiF9RgfG2JNCw==", "Digest: SHA=98O8HYCOBHMq32eZZczDTKeuNEE=,UNIXsum=1",
		"Content-Digest: sha-256=:FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU=:",
		"X-Amz-Content-Sha256: 15e2b0d3c33891ebb0f1ef609ec419420c20e320ce94c65fbc8c3312448eb225",
		"X-Amz-Checksum-Crc32: y/Q5Jg==", "X-Goog-Hash: crc32c=4waSgw==", "X-Amz-Checksum-Crc64nvme: rosUhgp5mIg=",
	} {
		stored("/s/a/docs/a", "123456789", header)
	}
	stored("/v1/shards/a?op=a&_=1&dry_run=false", "a=b&c=%20", asForm)
	for _, body := range []string{"", "plan", `{"a": 1}`, "left = 600", "a=1\nb=2\n"} {
		stored("/s/a/docs/a", body, asForm)
	}
}

func TestEveryNameAndFormOfAKeyIsTheSameKey(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	for _, header := range []string{"X-Idempotency-Key: k", "x-idempotency-key: k", `Idempotency-Key: "k", "k"`, "Idempotency-Key: k, k", "Repeatability-Request-ID: k"} {
		s.do("POST", "/s/bob/v1/commits", appendPaid, header).ok()
		s.call(1, "commit", appendPaid, "", header)
	}
	equal(t, "content", s.do("GET", annsShards+"ledger", "").body, "paid ")
}

func TestASecondPostToACollectionDoesNotReplaceTheFirst(t *testing.T) {
	s := serveNode(t, httpapi.Config{ShardMounts: append(mounts(t, "/api"), httpapi.ShardMount{Path: "/docs/", PostReplaces: true})})
	const tasks = "/s/a/api/tasks"
	s.do("POST", tasks, "1", "Idempotency-Key: k").ok()
	s.do("POST", tasks, "1", "Idempotency-Key: k").ok()
	s.do("POST", tasks, "2").want(422, readgate.AmbiguousWrite)
	s.do("HEAD", tasks, "").ok()
	s.do("POST", tasks, "2").want(422, readgate.AmbiguousWrite)
	equal(t, "content", s.do("GET", tasks, "").body, "1")

	s.do("POST", tasks, "2").want(422, readgate.AmbiguousWrite)

	// These all mean to replace it.
	version := s.do("POST", "/s/a/docs/tasks", "1 2").ok().version()
	s.do("POST", tasks, "3", "If-Match: "+version).ok()
	s.do("POST", tasks, "4", "X-HTTP-Method-Override: PUT").ok()
	s.do("PUT", tasks, "5").ok()
	s.do("POST", "/s/a/v1/shards/tasks", "6").ok()
}

func TestADiffDoesNotReplaceItsDocument(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	const diff, asDiff = "-May\n+June\n", "Content-Type: text/x-diff; charset=utf-8"
	s.do("PUT", annsShards+"plan", "May\n").ok()
	s.do("PUT", annsShards+"plan", diff, asDiff).want(422, readgate.AmbiguousWrite)
	for range 2 {
		s.do("PUT", annsShards+"plan.diff", diff, asDiff).ok()
	}
}

func TestARetryWhoseStreamIsSpentEmptiesNothing(t *testing.T) {
	const put = "PUT /s/a/v1/shards/plan"
	streamed := head(put, asChunks) + "4\r\nplan\r\n" + lastChunk

	g := newStub()
	g.err = &readgate.Refusal{Code: readgate.Unavailable, Detail: "Try again."}
	s := serve(t, httpapi.Config{Gateway: g})
	s.dial(streamed).answer().want(503, readgate.Unavailable)
	for range 2 {
		s.dial(head(put, "Content-Length: 0")).answer().want(400, api.BadRequest) // as Node sends it
	}
	s.dial(head(put, asChunks)+lastChunk).answer().want(400, api.BadRequest) // as urllib3 does
	equal(t, "commits", len(g.commits), 1)

	s = serveUnchecked(t, httpapi.Config{})
	s.dial(streamed).answer().ok()
	for _, line := range []string{put, "PUT /s/a/v1/shards/new", "PUT /v1/admin/shard?name=plan"} {
		s.dial(head(line, asChunks)+lastChunk).answer().want(400, api.BadRequest)
	}
	equal(t, "content", s.do("GET", annsShards+"plan", "").body, "plan")
	s.dial(head(put, "Content-Length: 0")).answer().ok()
}

func TestMCPHeadersMustAgreeWithTheBody(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g})
	const newest, calls = "MCP-Protocol-Version: 2026-07-28", "Mcp-Method: tools/call"
	remove := toolCall(1, "delete", readBudget)
	modern := strings.Replace(remove, `"params": {`, `"params": {"_meta": {"io.modelcontextprotocol/protocolVersion": "2026-07-28"}, `, 1)
	for _, c := range []struct {
		body    string
		headers []string
		want    string
	}{
		{modern, []string{newest, calls, "Mcp-Name: read"}, "400 -32020"},
		{modern, []string{newest, calls}, "400 -32020"},
		{modern, []string{newest, "Mcp-Method: tools/list", "Mcp-Name: delete"}, "400 -32020"},
		{modern, []string{"MCP-Protocol-Version: 2025-11-25"}, "400 -32020"},
		{remove, []string{"Mcp-Name: =?base64?cmVhZA==?="}, "400 -32020"},
		{remove, []string{"MCP-Protocol-Version: 2099-01-01"}, "400 -32022"},
		{`{"id": 1, "method": "dance"}`, []string{newest, "Mcp-Method: dance"}, "404 -32601"},
	} {
		a := s.postMCP(c.body, c.headers...)
		equal(t, fmt.Sprint(c.headers), fmt.Sprint(a.status, decode[struct{ Error struct{ Code int } }](a).Error.Code), c.want)
	}
	s.postMCP("["+remove+"]", "Mcp-Name: read").ok()
	equal(t, "commits", len(g.commits), 0)
	for _, body := range []string{modern, remove} {
		answer := s.postMCP(body, newest, calls, "Mcp-Name: =?base64?ZGVsZXRl?=").ok().body
		equal(t, answer+" has its type", strings.Contains(answer, `"resultType"`), true)
	}
}

func TestAnEmptyBodyFromAxiosEmptiesNothingOnAnyNode(t *testing.T) {
	const put, axios = "PUT /s/a/v1/shards/plan", "User-Agent: axios/1.13.2"
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g})
	s.dial(head(put, axios, "Content-Length: 0")).answer().want(400, api.BadRequest)
	equal(t, "commits", len(g.commits), 0)
	s.dial(head(put, axios, "Content-Length: 4") + "plan").answer().ok()
}

func TestARetryWithALengthOfZeroEmptiesNothingOnAnotherNode(t *testing.T) {
	const put = "PUT /s/a/v1/shards/plan"
	cutOff := newStub()
	cutOff.err = &readgate.Refusal{Code: readgate.Unavailable, Detail: "Try again."}
	serve(t, httpapi.Config{Gateway: cutOff}).dial(head(put, asChunks)+"4\r\nplan\r\n"+lastChunk).answer().want(503, readgate.Unavailable)

	// These are the heads that the clients send, less some lines before Host.
	const byNode, none = "Host: localhost|Connection: keep-alive", "Content-Length: 0"
	s := serve(t, httpapi.Config{Gateway: newStub()})
	for client, c := range map[string]struct {
		headers string
		want    int
	}{
		"node:http, with a used stream":  {byNode + "|" + none, 400},
		"the same, with a password":      {"X-A: 1|Host: localhost|Authorization: Basic YTpi|Connection: keep-alive|" + none, 400},
		"the same, with no agent":        {"X-A: 1|Host: localhost|Connection: close|" + none, 400},
		"got, with a used stream":        {"user-agent: got|" + byNode + "|" + none, 400},
		"node-fetch, with a used stream": {"user-agent: node-fetch|" + byNode + "|" + none, 400},
		"got, with an empty string":      {"user-agent: got|content-length: 0|" + byNode, 200},
		"curl":                           {"Host: localhost|User-Agent: curl/7.88.1|Accept: */*|" + none, 200},
		"Python's requests":              {"Host: localhost|User-Agent: python-requests|Accept: */*|Connection: keep-alive|" + none, 200},
		"a socket":                       {"Host: localhost|Connection: close|" + none, 200},
	} {
		equal(t, client, s.dial(put+" HTTP/1.1\r\n"+strings.ReplaceAll(c.headers, "|", "\r\n")+"\r\n\r\n").answer().status, c.want)
	}
}
