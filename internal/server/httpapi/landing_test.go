package httpapi_test

// These tests are about a request that reaches another shard, route or text than the one meant.

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

func TestNoBucketIsGuessed(t *testing.T) {
	s := serveS3(t, httpapi.Config{Tokens: edge.TokensRequired, AllowedHosts: []string{"gate.example"}, OwnHost: "node0.example:7400"})
	ann := s.as("ann", s.issue(`"write": [""]`).Secret)
	for _, host := range []string{"team.other.example", "other.example", "team.gate", "s3.gate.example", "team.s3.gate.example"} {
		for _, line := range []string{"PUT /plans/q3", "GET /plans/q3", "DELETE /plans/q3", "GET /plans?list-type=2", "PUT /v1/shards/q3", "PUT /s/ann/plans/q3"} {
			method, path, _ := strings.Cut(line, " ")
			ann.do(method, path, "", "Host: "+host).is(400, "InvalidRequest", "--allowed-hosts")
		}
	}
	ann.do("PUT", "/plans/q3", "ours", "Host: Team.gate.example.:7400").ok()
	for _, host := range []string{"gate.example", "node0.example", "gate", "localhost", "10.0.0.1:7400", "[::1]:7400"} {
		equal(t, host, ann.do("GET", "/team/plans/q3", "", "Host: "+host).ok().body, "ours")
	}
	equal(t, "what the refusals wrote", ann.do("GET", "/plans?list-type=2", "").ok().listed(), "")
}

func TestAPlusInACopysSourceIsNotGuessed(t *testing.T) {
	ann := serveS3(t, httpapi.Config{}).as("ann", "none")
	for key, content := range map[string]string{"a%20b": "space", "a%2Bb": "plus", "a%2B%20b": "both"} {
		ann.do("PUT", "/team/"+key, content).ok()
	}
	for _, source := range []string{"team/a+b", "team%2Fa+b"} {
		ann.do("PUT", "/team/copy", "", "X-Amz-Copy-Source: "+source).is(400, "InvalidRequest", "%2B")
	}
	for source, want := range map[string]string{"team/a%20b": "space", "team/a%2Bb": "plus", "team%2Fa+%20b": "both", "team%2Fa%2b+b": "both"} {
		ann.do("PUT", "/team/copy", "", "X-Amz-Copy-Source: "+source).ok()
		equal(t, source, ann.do("GET", "/team/copy", "").ok().body, want)
	}
}

func TestAPostAtAMountReplacesNoCollection(t *testing.T) {
	s := serveNode(t, httpapi.Config{ShardMounts: mounts(t, "/api")})
	s.do("PUT", annsShards+"tasks", "[1, 2]").ok()
	s.do("GET", "/s/bob/api/tasks", "").ok()
	s.do("POST", "/s/bob/api/tasks", "3").want(422, readgate.AmbiguousWrite)
	s.do("POST", "/s/bob/api/tasks", "3", "If-Match: *").want(422, readgate.AmbiguousWrite)
	s.do("POST", "/s/bob/api/tasks", "3", "If-Match: *, *").want(422, readgate.AmbiguousWrite)
	s.do("POST", "/s/bob/api/tasks", "3", `If-Match: "1"`, "If-Match: *").want(422, readgate.AmbiguousWrite)
	equal(t, "the list", s.do("GET", annsShards+"tasks", "").body, "[1, 2]")
}

func TestNoMountHidesAnAgentsRoute(t *testing.T) {
	s := serveNode(t, httpapi.Config{ShardMounts: mounts(t, "wiki.test=wiki/", "/v1=old/")})
	paths := regexp.MustCompile(`"(/v1/[a-z/]+|/mcp)(\{\w+\})?": ?\{`).FindAllStringSubmatch(s.do("GET", "/v1/openapi.json", "").ok().body, -1)
	equal(t, "that the description has the routes", len(paths) > 10, true)
	for _, host := range []string{"wiki.test", "localhost"} {
		for _, path := range paths {
			a := s.dial(head("GET http://" + host + "/s/bob" + path[1])).answer()
			if strings.Contains(a.body, `\"wiki/`) || strings.Contains(a.body, `\"old/`) {
				t.Errorf("%s%s was taken for a shard: %s", host, path[1], a.body)
			}
		}
	}
	for _, text := range []string{"/v1/search", "wiki.test/v1/changes"} {
		_, err := httpapi.ParseShardMount(text)
		equal(t, text+" is refused", err != nil, true)
	}
}

func TestAListingLeavesOutNoInnerMount(t *testing.T) {
	s := serveS3(t, httpapi.Config{ShardMounts: mounts(t, "/team=projects/", "/team/claims=claims/", "/team/x/y=far/", "/team/same=projects/same/", "/plain/in=far/", "other.test/team/not=far/")})
	ann := s.as("ann", "none")
	for _, key := range []string{"a", "claims/ann", "d", "same/b", "z"} {
		ann.do("PUT", "/team/"+key, "").ok()
	}
	ann.do("PUT", "/projects/claims/hidden", "").ok()
	for _, path := range []string{"/team?list-type=2", "/team?prefix=cl", "/team?prefix=x%2F", "/plain"} {
		ann.do("GET", path, "").is(400, "InvalidRequest", "Delimiter")
	}
	for query, want := range map[string]string{
		"delimiter=%2F": "a d z claims/ same/ x/", "delimiter=%2F&prefix=c": "claims/", "delimiter=%2F&prefix=x%2F": "x/y/", "delimiter=%2F&start-after=d": "z same/ x/",
		"prefix=claims%2F": "claims/ann", "prefix=same%2F": "same/b",
	} {
		equal(t, query, ann.do("GET", "/team?list-type=2&"+query, "").ok().listed(), want)
	}
	var pages []string
	for next, more := "", true; more; {
		a := ann.do("GET", "/team?list-type=2&delimiter=%2F&max-keys=3&continuation-token="+next, "").ok()
		pages, next, more = append(pages, a.listed()), a.xml.NextContinuationToken, a.xml.IsTruncated
	}
	equal(t, "the pages", strings.Join(pages, "|"), "a|claims/|d same/|z x/")

	refusal := s.do("GET", "/s/bob/team/", "").want(400, api.BadRequest).problem.Detail
	equal(t, refusal, strings.Contains(refusal, `"projects/" "claims/" "far/"`), true)
	s.do("GET", "/s/bob/team/same/", "").ok()
}

func TestAPatternThatALibraryHasEscapedKeepsItsPlusOrIsRefused(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.do("PUT", annsShards+"claim", "Mine: T17 (now)").ok()
	for _, query := range []string{
		"regex=T%5Cd+", "regex=T%5B0-9%5D+", "regex=%5Cw+:", "regex=T%5Cp%7BN%7D+x", "regex=%5E(Mine)+:", "regex=T1+%7CU", "regex=(T1+)7", "regex=T1+?7", "regex=7+$",
		"regex=%C3%A9.+b", "regex=C%5C+%5C+x", "regex=%5Cw+%26a", "regex=%22.+%22", "text=%22C++%22",
	} {
		s.do("GET", bobsSearch+query, "").want(400, api.BadRequest)
	}
	for _, query := range []string{"regex=T%5Cd%2B", "regex=T%5Cd%2B+%5C%28", "regex=%5Cw%3A+T", "regex=T%5Cd%5Cd+%5C%28now", "regex=Mine.%20T%5Cd+", "regex=:+%5BT%5D", "text=T17+(now)"} {
		equal(t, query, len(decode[gateway.Matches](s.do("GET", bobsSearch+query, "").ok()).Shards), 1)
	}
}

func TestACancellationNamesItsCallByValue(t *testing.T) {
	const notice = `{"jsonrpc": "2.0", "method": "notifications/cancelled", "params": {"requestId": %s}}`
	s := serveNodes(t)[0]
	s.makeStale()
	for id, spelling := range map[string]string{
		"12": "12.0", "17": `"17.0"`, `"18.0"`: "18.0", "19.0": `"19.0"`, "13.0": "13", "1400": "1.4E+3", "0": "-0.0", "1.5": "15e-1", "16": `"16"`, `"é"`: `"\u00e9"`, "9007199254740993": "9007199254740993.0",
	} {
		s.postMCP(`{"jsonrpc": "2.0", "id": ` + id + `, "method": "tools/call", "params": {"name": "read", "arguments": ` + readBudget + `}}`).ok()
		s.postMCP(fmt.Sprintf(notice, spelling)).want(202, "")
		s.do("PUT", "/s/bob/v1/shards/plan", spelling).want(409, api.StaleRead)
	}
	for _, noID := range []string{"null", "true", "[12]", `{"id": 12}`} {
		equal(t, "the status for "+noID, s.postMCP(fmt.Sprintf(notice, noID)).status, 400)
	}
	s.postMCP(fmt.Sprintf(notice, "1e-999999999")).want(202, "")
}

func TestAnInsertObeysVersionZero(t *testing.T) {
	s := serveNodes(t)[0]
	const create = `{"shard": "agenda", "version": 0, "line": 0, "insert": "Friday\n"}`
	s.call(1, "insert", create, "")
	s.call(2, "insert", create, api.StaleRead)
}

func TestOrdinaryMCPClientsAreServed(t *testing.T) {
	s := serveNodes(t)[0]
	s.dial(head("POST /s/bob/mcp/", fmt.Sprint("Content-Length: ", len(toolCall(1, "list", `{}`)))) + toolCall(1, "list", `{}`)).answer().ok()
	const own = `"toolCallId": "call-1", "sessionId": "chat-1", "action": "sendMessage", "chatInput": "Plan it"`
	s.call(2, "write", `{"shard": "plan", `+own+`, "content": "fly"}`, "")
	s.call(3, "read", `{`+own+`, "shard": "plan"}`, "")
	s.call(4, "list", `{`+own+`}`, "")
	for _, other := range []string{`"action": "append"`, `"if_version": 1`, `"content": "twice"`} {
		s.call(5, "write", `{"shard": "plan", "toolCallId": "call-2", "content": "lost", `+other+`}`, api.BadRequest)
	}
}

func TestAnS3ListingGarblesNoKey(t *testing.T) {
	ann := serveS3(t, httpapi.Config{}).as("ann", "none")
	for bucket, key := range map[string]string{"escape": "a%1Bb", "folder": "a%01/b", "nonchar": "a%EF%BF%BE"} {
		ann.do("PUT", "/"+bucket+"/"+key, "").ok()
		ann.do("GET", "/"+bucket+"?list-type=2&delimiter=%2F", "").is(400, "InvalidRequest", "EncodingType")
		equal(t, "the key", ann.do("GET", "/"+bucket+"?list-type=2&encoding-type=url", "").ok().listed(), key)
	}
	ann.do("PUT", "/legal/a%09%0D%EF%BF%BD", "").ok()
	equal(t, "a key that XML can hold", ann.do("GET", "/legal", "").ok().listed(), "a\t\r\ufffd")
}

func TestASuffixRangeOfEveryByteIsAFetch(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	ann, bob := s.as("ann", "none"), s.as("bob", "none")
	ann.do("PUT", "/team/log", "0123456789").ok()
	bob.do("GET", "/team/log", "", "Range: bytes=-9").is(206, "")
	bob.do("GET", "/team/log", "", "Range: bytes=5-6,8-").ok() // a client may take this for what it asked for
	bob.do("PUT", "/team/log", "").is(409, "UnreadTarget")
	bob.do("GET", "/team/log", "", "Range: bytes=-4096").is(206, "")
	bob.do("PUT", "/team/log", "").ok()
}

func TestAPutTakesAChecksumInItsQuery(t *testing.T) {
	ann := serveS3(t, httpapi.Config{}).as("ann", "none")
	const put = "/team/plan?x-amz-sdk-checksum-algorithm=CRC32&x-amz-checksum-crc32="
	ann.do("PUT", put+"AAAAAA%3D%3D", "fly").ok() // the SDK for JavaScript presigns the sum of no body
	ann.do("PUT", put+"y%2FQ5Jg%3D%3D", "123456789").ok()
	ann.do("PUT", put+"y%2FQ5Jg%3D%3D", "other").is(400, "BadDigest")
}

func TestAnS3RetryWhoseStreamIsSpentEmptiesNothing(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	bob := s.as("bob", "none")
	bob.do("PUT", "/team/plan", "the old plan").ok()
	signed, _, err := v4.NewSigner(asS3Does).PresignHTTP(t.Context(), bob.Credentials, bob.request("PUT", "/team/plan?X-Amz-Expires=900", "", "Host: localhost"), "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now())
	equal(t, "the error of signing", err, nil)
	put := "PUT " + signed[strings.Index(signed, "/team/"):]
	status := func(headers ...string) string { return fmt.Sprint(s.dial(head(put, headers...)).answer().status) }
	equal(t, "as Node sends it, at a node that saw no first copy", status("Connection: keep-alive", "Content-Length: 0"), "400")
	line, _ := s.dial(head(put, asChunks, "Expect: 100-continue")).in.ReadString('\n')
	equal(t, "the first copy, which stalls", line, "HTTP/1.1 100 Continue\r\n")
	equal(t, "its retry", status("Content-Length: 0"), "400")
	equal(t, "the object", bob.do("GET", "/team/plan", "").ok().body, "the old plan")
	equal(t, "a body that is meant to be empty", status("Content-Length: 0", "Content-MD5: 1B2M2Y8AsgTpgAmY7PhCfg=="), "200")
}

func TestS3KeepsToItsReferenceAtTheEdges(t *testing.T) {
	ann := serveS3(t, httpapi.Config{}).as("ann", "none")
	for _, key := range []string{"a/1", "a/2", "b"} {
		ann.do("PUT", "/team/"+key, "text").ok()
	}
	equal(t, "the level", ann.do("GET", "/team?list-type=2&delimiter=%2F&start-after=a%2F1", "").ok().listed(), "b")
	for _, wanted := range []string{"0-18446744073709551615", "-18446744073709551615"} {
		equal(t, wanted, ann.do("GET", "/team/b", "", "Range: bytes="+wanted).is(206, "").body, "text")
	}
	ann.do("GET", "/team/b", "", "Range: bytes=18446744073709551615-").is(416, "InvalidRange")
}

func TestMCPKeepsToItsSpecificationAtTheEdges(t *testing.T) {
	s := serveNodes(t)[0]
	has := func(a answer, status int, part string) {
		t.Helper()
		equal(t, fmt.Sprint(a.status, a.body), a.status == status && strings.Contains(a.body, part), true)
	}
	const call = `{"jsonrpc": "2.0", "method": "tools/call", "params": {%s}, "id": 7}`
	has(s.postMCP(fmt.Sprintf(call, `"arguments": {"shard": "x", "shard": "x"}, "name": "read", "name": "write", "arguments": `+writePlan)), 400, "-32700")
	has(s.postMCP(fmt.Sprintf(call, `"name": 5`)), 200, `"id":7,"error":{"code":-32602`)
	has(s.postMCP(`{"jsonrpc": "2.0", "method": "notifications/initialized"}`, "Mcp-Protocol-Version: 1999-01-01"), 400, "1999")
}

func TestAMoveByS3InScopeCommit(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	bob := s.as("bob", s.issue(`"write": [""], "scope": "commit"`).Secret)
	bob.do("PUT", "/team/open", "task").ok()
	bob.do("GET", "/team/open", "").ok()
	bob.do("PUT", "/team/doing", "", "X-Amz-Copy-Source: team/open").ok()
	end := bob.do("DELETE", "/team/open", "")
	t.Run("ends", func(t *testing.T) {
		knownbug.Open(t, "s3-move-impossible-in-scope-commit", end.status == 204, "its delete got %d", end.status)
	})
	end.is(409, "UnreadTarget", "do not repeat")
	bob.do("GET", "/team/open", "").ok()
	bob.do("DELETE", "/team/open", "").is(204, "")
}
