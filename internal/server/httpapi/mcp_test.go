package httpapi_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

func TestMCPWithTheGoSDK(t *testing.T) {
	for _, version := range []string{"2026-07-28", "2025-11-25", "2025-03-26"} {
		t.Run(version, func(t *testing.T) { useGoSDK(t, version) })
	}
}

func useGoSDK(t *testing.T, version string) {
	s := serveGuarded(t)
	secret := s.issue(`{"holder": "bob", "write": ["plans/"]}`).Secret
	type arguments = map[string]any
	// Each call has a new transport, so only the URL can be keeping the session.
	call := func(tool string, in arguments, isError bool, want ...string) {
		t.Helper()
		transport := &mcp.StreamableClientTransport{Endpoint: s.url + "/t/" + secret + "/s/task/mcp", HTTPClient: s.client}
		session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(t.Context(), transport, &mcp.ClientSessionOptions{ProtocolVersion: version})
		if err != nil {
			t.Fatal(err)
		}
		defer session.Close()
		equal(t, "version", session.InitializeResult().ProtocolVersion, version)
		result, err := session.CallTool(t.Context(), &mcp.CallToolParams{Name: tool, Arguments: in})
		if err != nil {
			t.Fatal(err)
		}
		text := result.Content[0].(*mcp.TextContent).Text // which is all that some clients pass on
		equal(t, text+" is an error", result.IsError, isError)
		equal(t, text+" has the token", strings.Contains(text, secret), false)
		for _, part := range want {
			equal(t, text+" has "+part, strings.Contains(text, part), true)
		}
	}

	const ann = "/s/ann/v1/shards/plans/"
	first := s.do("PUT", ann+"a", "May\n", asAdmin).ok()
	s.do("PUT", ann+"binary", "\xff\x00", asAdmin).ok()
	call("list", arguments{"prefix": "plans/"}, false, `["plans/a","plans/binary"]`)
	call("search", arguments{"prefix": "plans/", "regex": "^[jm]", "ignore_case": true, "names_only": true}, false, `[{"shard":"plans/a"}]`)
	call("read", arguments{"shard": "pay"}, true, "forbidden")
	call("read", arguments{"shard": "plans/b"}, true, "not_found")
	call("read", arguments{"shard": "plans/binary"}, false, `"encoding":"base64"`, "\n/wA=")
	call("read", arguments{"shard": "plans/a"}, false, `"version":`+first.version(), "May\n")
	s.do("PUT", ann+"a", "June\n", asAdmin).ok()
	call("write", arguments{"shard": "plans/b", "content": "x"}, true, "stale_read", "since="+first.version())
	call("read", arguments{"shard": "plans/a", "since": decode[struct{ Position int }](first).Position}, false, "-May\n+June\n")
	for range 2 {
		call("edit", arguments{"shard": "plans/a", "idempotency_key": "k", "edits": []arguments{{"old": "ne", "new": "ly"}}}, false, "position")
	}
	call("write", arguments{"shard": "plans/b", "content": "x"}, false, "position")
	call("insert", arguments{"shard": "plans/b", "line": 0, "insert": "w"}, false, "position")
	call("move", arguments{"shard": "plans/b", "to": "plans/c"}, false, "position")
	call("read_many", arguments{"shards": []string{"plans/b", "plans/c"}}, false, "not_found", "}\nw\nx\n")
	call("delete", arguments{"shard": "plans/c"}, false, "position")
	equal(t, "content", s.do("GET", ann+"a", "", asAdmin).ok().body, "July\n")
	s.do("POST", "/mcp", "{}", asAdmin).want(400, api.NoSession)
}

// TestMCPWithTheTypeScriptSDK needs @modelcontextprotocol/sdk in NODE_PATH, where .ci/run puts it.
func TestMCPWithTheTypeScriptSDK(t *testing.T) {
	if err := exec.Command("node", "-e", `require("@modelcontextprotocol/sdk/client/index.js")`).Run(); err != nil {
		t.Skipf("the SDK is missing: %v", err)
	}
	s := serveNode(t, httpapi.Config{})
	cmd := exec.CommandContext(t.Context(), "node", "testdata/mcp.cjs", s.url)
	cmd.Env, cmd.Stderr = append(os.Environ(), "no_proxy=127.0.0.1"), t.Output()
	got, err := cmd.Output()
	equal(t, "error", err, nil)
	equal(t, "output", string(got), "read read_many list search write edit insert move delete append add take commit\n900 €\nstale_read\ncancelled the read\nstale_read\n300 €\naccepted\n300 €\nstale_read\n")
}

// serveNodes serves each node of a cluster of three.
func serveNodes(t *testing.T) (sites []*site) {
	t.Helper()
	for _, n := range nodetest.Start(t, nodetest.Options{Nodes: 3}).Nodes {
		sites = append(sites, serve(t, httpapi.Config{Gateway: n.Gateway(), Timeout: time.Minute}))
	}
	return sites
}

const (
	mcpPath     = "/s/bob/mcp"
	annsShards  = "/s/ann/v1/shards/"
	readBudget  = `{"shard": "budget"}`
	writeBudget = `{"shard": "budget", "content": "0"}`
	writePlan   = `{"shard": "plan", "content": "spend"}`
)

func toolCall(id int, tool, arguments string) string {
	return fmt.Sprintf(`{"jsonrpc": "2.0", "id": %d, "method": "tools/call", "params": {"name": %q, "arguments": %s}}`, id, tool, arguments)
}

type toolResponse struct {
	ID     int
	Result struct {
		IsError bool
		Content []struct{ Text string }
	}
}

func (r toolResponse) text() string { return r.Result.Content[0].Text }

// code returns the problem's code, or "" if the call succeeded.
func (r toolResponse) code() readgate.Code {
	var p api.Problem
	if r.Result.IsError && json.Unmarshal([]byte(r.text()), &p) != nil {
		return readgate.Code(r.text())
	}
	return p.Code
}

func (s *site) postMCP(body string, headers ...string) answer {
	s.t.Helper()
	return s.do("POST", mcpPath, body, append(headers, "Content-Type: application/json", "Accept: application/json, text/event-stream")...)
}

// call calls a tool as bob, and returns the text of a result that must have the given code.
func (s *site) call(id int, tool, arguments string, want readgate.Code, headers ...string) string {
	s.t.Helper()
	r := decode[toolResponse](s.postMCP(toolCall(id, tool, arguments), headers...).ok())
	if r.code() != want {
		s.t.Fatalf("%s %.200s: got %.300s, want %q", tool, arguments, r.text(), want)
	}
	return r.text()
}

func (s *site) cancel(id int, headers ...string) {
	s.t.Helper()
	s.postMCP(fmt.Sprintf(`{"jsonrpc": "2.0", "method": "notifications/cancelled", "params": {"requestId": %d}}`, id), headers...).want(202, "")
}

// makeStale has bob read the budget and commit, and ann then change the budget.
func (s *site) makeStale() {
	s.t.Helper()
	s.do("PUT", annsShards+"budget", "900").ok()
	s.call(100, "read", readBudget, "")
	s.call(101, "write", `{"shard": "notes", "content": ""}`, "")
	s.do("PUT", annsShards+"budget", "300").ok()
}

func TestCancelledMCPRead(t *testing.T) {
	for name, readAndCancel := range map[string]func(reader, other *site){
		"notice after the answer":  func(reader, other *site) { reader.call(1, "read", readBudget, ""); other.cancel(1) },
		"notice before the record": func(reader, other *site) { other.cancel(1); reader.call(1, "read", readBudget, "") },
	} {
		t.Run(name+" replaces nothing", func(t *testing.T) {
			s := serveNodes(t)
			s[0].makeStale()
			readAndCancel(s[0], s[1])
			s[2].call(2, "write", writePlan, api.StaleRead)
			s[0].call(3, "read", readBudget, "")
			s[2].call(4, "write", writePlan, "")
		})
		t.Run(name+" permits no write", func(t *testing.T) {
			s := serveNodes(t)
			s[0].do("PUT", annsShards+"budget", "900").ok()
			readAndCancel(s[0], s[1])
			s[2].call(2, "write", writeBudget, api.UnreadTarget)
			s[0].call(3, "read", readBudget, "")
			s[2].call(4, "write", writeBudget, "")
		})
	}
}

func TestCancelledMCPListingReplacesNothing(t *testing.T) {
	s := serveNodes(t)
	s[0].call(1, "list", `{}`, "")
	s[0].do("PUT", annsShards+"budget", "900").ok()
	s[0].call(2, "write", writePlan, api.StaleRead)
	s[0].call(3, "list", `{}`, "")
	s[1].cancel(3)
	s[2].call(4, "write", writePlan, api.StaleRead)
}

func TestCancelledMCPWriteIsAppliedOnlyIfItHasAKey(t *testing.T) {
	s := serveNodes(t)
	upload := toolCall(1, "write", writePlan)
	w := s[0].dial(head("POST "+mcpPath, "Content-Length: "+strconv.Itoa(len(upload)), "Content-Type: application/json", "Accept: application/json, text/event-stream") + upload[:10])
	s[1].cancel(1)
	w.say(upload[10:])
	equal(t, "code", decode[toolResponse](w.answer().ok()).code(), "cancelled")
	s[2].do("GET", annsShards+"plan", "").want(404, api.NotFound)

	s[1].cancel(2)
	s[0].call(2, "write", `{"shard": "plan", "content": "spend", "idempotency_key": "k"}`, "")
}

func TestMCPNoticeCancelsOnlyItsOwnClientsCall(t *testing.T) {
	s := serveNodes(t)[0]
	initialize := func() string {
		return "Mcp-Session-Id: " + s.postMCP(`{"jsonrpc": "2.0", "id": 0, "method": "initialize", "params": {"protocolVersion": "2025-06-18"}}`).ok().header.Get("Mcp-Session-Id")
	}
	first, second := initialize(), initialize()
	s.do("PUT", annsShards+"budget", "900").ok()
	s.call(1, "read", readBudget, "", first)
	s.cancel(1, second)
	s.call(2, "write", writeBudget, "", first)
}

func TestMCPBatchReadsNeitherPermitNorForgiveItsWrites(t *testing.T) {
	codes := func(s *site, write string) map[int]readgate.Code {
		codes := map[int]readgate.Code{}
		for _, r := range decode[[]toolResponse](s.postMCP("[" + toolCall(1, "read", readBudget) + "," + toolCall(2, "write", write) + "]").ok()) {
			codes[r.ID] = r.code()
		}
		return codes
	}
	s := serveNodes(t)[0]
	s.do("PUT", annsShards+"budget", "900").ok()
	equal(t, "unread", fmt.Sprint(codes(s, writeBudget)), "map[1: 2:unread_target]")
	s = serveNodes(t)[0]
	s.makeStale()
	equal(t, "stale", fmt.Sprint(codes(s, writePlan)), "map[1: 2:stale_read]")
}

func TestMCPBatchCommitsArriveTogether(t *testing.T) {
	s := serveNodes(t)[0]
	s.do("PUT", annsShards+"budget", "rent 10, food 5").ok()
	s.call(1, "read", readBudget, "")
	var codes []readgate.Code
	for _, r := range decode[[]toolResponse](s.postMCP("[" + strings.Join([]string{
		toolCall(2, "edit", `{"shard": "budget", "edits": [{"old": "10", "new": "12"}]}`),
		toolCall(3, "edit", `{"shard": "budget", "edits": [{"old": "5", "new": "6"}]}`),
		toolCall(4, "write", writeBudget), // it was planned without the edits, and would throw them away
	}, ",") + "]").ok()) {
		codes = append(codes, r.code())
	}
	equal(t, "codes", fmt.Sprint(codes), "[  stale_read]")
	equal(t, "content", s.do("GET", annsShards+"budget", "").body, "rent 12, food 6")
}

func TestMCPBatchHasABoundedAnswer(t *testing.T) {
	g := newStub()
	g.content = []byte(strings.Repeat("x", readgate.MaxShardBytes))
	g.reads, g.settled = make(chan gateway.ReadRequest, 1000), make(chan bool, 1000)
	s := serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute})
	batch := func(n int) string {
		calls := make([]string, n)
		for i := range calls {
			calls[i] = toolCall(i, "read", readBudget)
		}
		return "[" + strings.Join(calls, ",") + "]"
	}
	codes := map[readgate.Code]int{}
	for _, r := range decode[[]toolResponse](s.postMCP(batch(150)).ok()) {
		codes[r.code()]++
	}
	equal(t, "codes", fmt.Sprint(codes), "map[:1 too_large:149]")
	equal(t, "status of a batch that is too long", s.postMCP(batch(257)).status, 413)
	equal(t, "reads", len(g.reads), 1)
}

// A deadlines notes when each commit's time runs out.
type deadlines struct {
	*stub
	seen chan time.Time
}

func (d deadlines) BeginCommit(ctx context.Context, round *gateway.Round, r gateway.CommitRequest) gateway.Committing {
	deadline, _ := ctx.Deadline()
	d.seen <- deadline
	return d.stub.BeginCommit(ctx, round, r)
}

func TestMCPDeadlineStartsAfterTheUpload(t *testing.T) {
	const timeout, rounding = 30 * time.Second, 300 * time.Millisecond
	g := deadlines{newStub(), make(chan time.Time, 1)}
	s := serve(t, httpapi.Config{Gateway: g, Timeout: timeout})
	upload := toolCall(1, "write", writePlan)
	w := s.dial(head("POST "+mcpPath, "Content-Length: "+strconv.Itoa(len(upload)), "Content-Type: application/json", "Accept: application/json, text/event-stream") + upload[:10])
	time.Sleep(2 * rounding)
	earliest := time.Now().Add(timeout - rounding)
	w.say(upload[10:])
	equal(t, "code", decode[toolResponse](w.answer().ok()).code(), "")
	equal(t, "the upload used up time", (<-g.seen).Before(earliest), false)
}

func TestMCPJudgesTextAsCommitsDo(t *testing.T) {
	s := serveNodes(t)[0]
	for _, bad := range []string{`"done \ud83d"`, `"\udc00"`, "\"caf\xe9\"", `"a", "shard": "twice"`} {
		for _, c := range []struct{ tool, write string }{
			{"write", `{"shard": "a", "content": ` + bad + `}`},
			{"write", `{"content": "", "shard": ` + bad + `}`},
			{"edit", `{"shard": "a", "edits": [{"old": "x", "new": ` + bad + `}]}`},
		} {
			s.do("POST", "/s/bob/v1/commits", `{"writes": [`+c.write+`]}`).want(400, api.BadRequest)
			s.call(1, c.tool, c.write, api.BadRequest)
			s.call(2, "commit", `{"writes": [`+c.write+`]}`, api.BadRequest)
		}
	}
	checkTextCases(t, s, func(write string) {
		s.do("POST", "/s/a/mcp", toolCall(3, "commit", `{"writes": [`+write+`]}`)).ok()
	})
	s.do("PUT", annsShards+"latin", "caf\xe9", "Content-Type: text/plain; charset=latin1").ok()
	_, content, _ := strings.Cut(s.call(4, "read", `{"shard": "latin"}`, ""), "\n")
	equal(t, "content", content, "café")
	s.call(5, "write", `{"shard": "latin", "content": "thé"}`, "")
	equal(t, "type", s.do("GET", annsShards+"latin", "").header.Get("Content-Type"), "text/plain; charset=utf-8")
}

func TestMCPArgumentsAsClientsSendThem(t *testing.T) {
	s := serveNodes(t)[0]
	first := s.do("PUT", annsShards+"2024", "a\n").ok().version()
	for _, c := range []struct {
		tool, arguments string
		code            readgate.Code
		want            string
	}{
		{"list", `null`, "", `["2024"]`},
		{"list", `{"prefix": null, "cursor": null, "shallow": null}`, "", `["2024"]`},
		{"read", `{"shard": "2024", "since": null}`, "", "}\na\n"},
		{"read", `"{\"shard\": 2024, \"since\": \"\"}"`, "", "}\na\n"},
		{"edit", `{"shard": 2024, "edits": "[{\"old\": \"a\", \"new\": \"b\"}]", "idempotency_key": null}`, "", "position"},
		{"read", `{"shard": "2024", "since": "` + first + `"}`, "", "}\nb\n"},
		{"read", `{"shard": "2024", "since": ` + first + `.0}`, "", "}\nb\n"},
		{"commit", `{"writes": "[{\"shard\": \"x\", \"content\": \"\", \"edits\": null}, {\"shard\": \"2024\", \"delete\": \"true\", \"version\": LATEST}]", "idempotency_key": 7}`, "", "position"},
		{"commit", `{"writes": [{"shard": "y", "content": ""}, {"shard": "x", "edits": [{"old": "?", "new": ""}]}]}`, readgate.EditMismatch, ""},
		{"list", `{"shallow": "true"}`, "", `["x"]`},
		{"read", `{"shard": "x"}`, "", "}\n"},
		{"read", `{"shard": "x", "since": "yesterday"}`, api.BadRequest, "/since"},
		{"read", `{"name": "x"}`, api.BadRequest, "/name"},
		{"write", `{"shard": "x", "content": null}`, api.BadRequest, "content"},
		{"write", `{"shard": "x", "delete": true}`, api.BadRequest, "content"},
		{"write", `{"shard": "x", "content": {"a": 1}}`, api.BadRequest, "encode it"},
		{"delete", `{"shard": "x", "idempotency_key": ""}`, "", "position"},
	} {
		latest := s.do("HEAD", annsShards+"2024", "").version()
		text := s.call(1, c.tool, strings.Replace(c.arguments, "LATEST", latest, 1), c.code)
		equal(t, text+" has "+c.want, strings.Contains(text, c.want), true)
	}
}

func TestMCPTransportAsClientsUseIt(t *testing.T) {
	s := serve(t, httpapi.Config{Gateway: newStub()})
	const ping = `{"jsonrpc": "2.0", "id": "p", "method": "ping"}`
	for _, header := range []string{"Accept: application/json", "Accept: */*", "Content-Type: application/x-www-form-urlencoded"} {
		equal(t, header, s.do("POST", mcpPath, "\ufeff\r\n"+ping, header).ok().body, `{"jsonrpc":"2.0","id":"p","result":{}}`)
	}
	s.do("GET", mcpPath, "").want(405, api.MethodNotAllowed)
	s.postMCP(`{"jsonrpc": "2.0", "method": "notifications/initialized"}`).want(202, "")
	for body, want := range map[string]string{
		``: "400 -32700", `{"id": 1`: "400 -32700", `[]`: "400 -32600", `{"id": {}, "method": "ping"}`: "400 -32600",
		`{"id": 1, "method": "dance"}`: "200 -32601", toolCall(1, "reset", "{}"): "200 -32602",
	} {
		a := s.postMCP(body)
		equal(t, body, fmt.Sprint(a.status, decode[struct{ Error struct{ Code int } }](a).Error.Code), want)
	}
	tools := s.postMCP(`{"jsonrpc": "2.0", "id": 1, "method": "tools/list"}`).ok().body
	equal(t, "tools", strings.Count(tools, `"inputSchema"`), 13)
	for _, refused := range []string{`"type":[`, "anyOf", "oneOf", "$ref", "additionalProperties"} {
		equal(t, "a schema has "+refused, strings.Contains(tools, refused), false)
	}
}

func TestMCPListsOneLevel(t *testing.T) {
	s := serveNodes(t)[0]
	want := []string{"d/a", "d/big.txt", "d/big/", "d/big0", "d/deep/"}
	create := func(names ...string) {
		s.do("POST", "/s/ann/v1/commits", `{"writes": [{"content": "", "shard": "`+strings.Join(names, `"}, {"content": "", "shard": "`)+`"}]}`).ok()
	}
	create("d/a", "d/big.txt", "d/big0", "d/deep/er/x", "d/deep/y", "e")
	for part := range 2 {
		var beneath, direct []string
		for i := range readgate.MaxCommitWrites {
			beneath, direct = append(beneath, fmt.Sprintf("d/big/%d-%d", part, i)), append(direct, fmt.Sprintf("d/z%d-%03d", part, i))
		}
		create(beneath...)
		create(direct...)
		want = append(want, direct...)
	}
	var names []string
	for next := new(""); next != nil; {
		var page api.Listing
		if err := json.Unmarshal([]byte(s.call(1, "list", `{"prefix": "d/", "shallow": true, "cursor": "`+*next+`"}`, "")), &page); err != nil {
			t.Fatal(err)
		}
		names, next = append(names, page.Shards...), page.Next
	}
	equal(t, "names", fmt.Sprint(names), fmt.Sprint(want))
	create("d/new/x")
	s.call(2, "write", writePlan, api.StaleRead)
}

func TestMCPCallsAreObservedAsWhatTheyAre(t *testing.T) {
	events := make(chan string, 100)
	observe := func(s *httpapi.Server) {
		s.Observe(func(e *edge.Event) {
			events <- fmt.Sprintf("%s %s %q %d %q %d %t", e.Session, e.Kind, e.Shard, e.Status, e.Code, e.Outcome.Verdict, e.SentBytes > 0)
		})
	}
	s := serve(t, httpapi.Config{Gateway: newStub(), Timeout: time.Minute}, observe)
	s.postMCP("[" + toolCall(1, "read", readBudget) + "," + toolCall(2, "write", writePlan) + "," + toolCall(3, "list", `{"prefix": "x"}`) + `, {"id": 4, "method": "ping"}]`).ok()
	for _, want := range []string{
		`bob commit "plan" 200 "" 1 true`, `bob read "budget" 200 "" 0 false`, `bob list "" 400 "bad_name" 0 false`, `bob mcp "" 200 "" 0 false`,
	} {
		equal(t, "event", <-events, want)
	}
}

func TestMCPCommitTakesANumberForAShard(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.call(1, "commit", `{"writes": [{"shard": 2027, "content": "x"}]}`, "")
	equal(t, "content", s.do("GET", annsShards+"2027", "").body, "x")
}

// An overdue holds each commit until its time has run out.
type overdue struct{ *stub }

func (overdue) FinishCommit(ctx context.Context, _ gateway.Committing) (readgate.Outcome, error) {
	<-ctx.Done()
	return readgate.Outcome{}, ctx.Err()
}

func TestACallThatItsBatchLeftNoTimeForIsToldSo(t *testing.T) {
	s := serve(t, httpapi.Config{Gateway: overdue{newStub()}, Timeout: 100 * time.Millisecond})
	batch := "[" + toolCall(1, "write", writePlan) + "," + toolCall(2, "write", writeBudget) + "]"
	last := decode[[]toolResponse](s.postMCP(batch).ok())[1]
	equal(t, "code", last.code(), readgate.Unavailable)
	equal(t, "it is told that the call was not made", strings.Contains(last.text(), "was not made"), true)
}

func TestAnEmptyKeyIsLeftOut(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.call(1, "write", `{"shard": "a", "content": "", "idempotency_key": ""}`, "")
	s.call(2, "write", `{"shard": "b", "content": "", "idempotency_key": ""}`, "")
}
