package httpapi_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

func writeOf(shard, content, more string) string {
	return fmt.Sprintf(`{"shard": %q, "content": %q%s}`, shard, content, more)
}

func TestAHeadingThatIsWrittenBackIsNotStored(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.do("PUT", annsShards+"budget", "one\n").ok()
	shown := s.call(1, "read", readBudget, "")
	for _, content := range []string{shown + "two\n", "\n" + strings.ReplaceAll(shown, "\n", "\r\n"), strings.ReplaceAll(shown, ":", ": ")} {
		s.call(2, "write", writeOf("budget", content, ""), api.BadRequest)
		s.call(3, "write", writeOf("copy", content, `, "encoding": "utf-8"`), api.BadRequest)
		s.call(4, "commit", `{"writes": [{"shard": "log", "append": `+strconv.Quote(content)+`}]}`, api.BadRequest)
	}
	for shard, write := range map[string][2]string{
		"quoted":    {shown, `, "encoding": "literal"`},
		"never.log": {`{"shard":"eu-1","version":3}` + "\nmore", ""},
		"wider":     {`{"shard":"wider","version":3,"owner":"ann"}`, ""},
	} {
		s.call(5, "write", writeOf(shard, write[0], write[1]), "")
		equal(t, shard, s.do("GET", annsShards+shard, "").body, write[0])
	}
	equal(t, "budget", s.do("GET", annsShards+"budget", "").body, "one\n")
}

func TestBase64ThatIsWrittenBackIsNotStoredAsLetters(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	for i, content := range []string{"\xe9", "caf\xe9", "caf\xe9;12\r\n", strings.Repeat("\xff\x00 ", 200_000)} {
		shard := strconv.Itoa(i)
		s.do("PUT", "/s/"+shard+"/v1/shards/"+shard, content, "Content-Type: text/csv").ok()
		_, shown, _ := strings.Cut(s.call(1, "read", `{"shard": `+shard+`}`, ""), "\n")
		s.call(2, "write", writeOf(shard, shown+"\n", ""), readgate.AmbiguousWrite)
		s.call(3, "commit", `{"writes": [{"shard": `+shard+`, "append": "`+shown+`"}]}`, readgate.AmbiguousWrite)
		s.call(4, "write", writeOf(shard, shown+"!", `, "encoding": "base64"`), api.BadRequest)
		s.call(5, "write", writeOf(shard, shown, `, "encoding": "hex"`), api.BadRequest)
		s.call(6, "write", writeOf(shard, shown+"\n", `, "encoding": "base64"`), "")
		stored := s.do("GET", annsShards+shard, "")
		equal(t, "the same bytes and type", stored.body == content && stored.header.Get("Content-Type") == "text/csv", true)

		s.call(7, "write", writeOf(shard, "café;13\n", ""), "")
		s.call(8, "write", writeOf(shard, shown, ""), "") // it is text now
		equal(t, "the same letters", s.do("GET", annsShards+shard, "").body == shown, true)
	}
}

func TestACallThatCannotBeAnsweredIsNotAcceptedAndDropped(t *testing.T) {
	s := serve(t, httpapi.Config{Gateway: newStub()})
	call := toolCall(1, "write", writePlan)
	for _, body := range []string{
		strings.Replace(call, `"id": 1`, `"id": null`, 1),
		strings.Replace(call, `"id": 1`, `"ID": 1`, 1),
		"[" + strings.Replace(call, `"id": 1,`, "", 1) + "]",
		strings.Replace(call, `"name":`, `"name": "read", "name":`, 1),
		strings.Replace(call, `"arguments":`, `"arguments": {"version": 1}, "arguments":`, 1),
	} {
		equal(t, body, s.postMCP(body).status, 400)
	}
	s.postMCP(`{"jsonrpc": "2.0", "id": null, "method": "notifications/initialized"}`).want(202, "")
}

func TestPlaceholdersBesideAWriteAreLeftOut(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	commit := func(members string, want readgate.Code) {
		s.call(1, "commit", `{"writes": [{"shard": "a", "version": 0, "delete": false, "content_type": "", "encoding": "", `+members+`}]}`, want)
	}
	commit(`"content": "1", "append": "", "edits": []`, "")
	commit(`"content": "", "append": "2", "edits": []`, "")
	commit(`"content": "", "append": "", "edits": [{"old": "1", "new": "3"}]`, "")
	commit(`"content": "", "append": "", "edits": []`, api.BadRequest)
	commit(`"content": "4", "append": "5", "edits": []`, api.BadRequest)
	equal(t, "content", s.do("GET", annsShards+"a", "").body, "32")
}

func TestToolsAreListedInOneOrder(t *testing.T) {
	tools := serve(t, httpapi.Config{Gateway: newStub()}).postMCP(`{"jsonrpc": "2.0", "id": 1, "method": "tools/list"}`).ok().body
	rest, _, _ := strings.Cut(tools, `"name":"edit"`)
	for _, name := range []string{"cacheScope", "tools", "openWorldHint", "readOnlyHint", "prefix", "shallow", "cursor", "shard", "version", "content", "encoding", "content_type", "idempotency_key"} {
		var found bool
		_, rest, found = strings.Cut(rest, `"`+name+`":`)
		equal(t, name+" is in its place", found, true)
	}
}
