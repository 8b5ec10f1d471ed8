package httpapi_test

import (
	"fmt"
	"regexp"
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

func TestTextWithAStrayByteIsLegible(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.do("PUT", annsShards+"open/hours", "caf\xe9 opens at 9"+strings.Repeat(".", 20<<10)).ok()
	s.do("PUT", annsShards+"logo", "\x89PNG\x00").ok()
	shown := s.call(1, "read", `{"shard": "open/hours"}`, "")
	s.call(2, "write", writeOf("copy", shown, ""), api.BadRequest)
	for tool, result := range map[string]string{
		"read":      shown,
		"read_many": s.call(3, "read_many", `{"shards": ["open/hours"]}`, ""),
		"take":      s.call(4, "take", `{"from": "open/", "to": "doing/", "idempotency_key": "k"}`, ""),
	} {
		equal(t, tool+" shows the text", strings.Contains(result, "\"text\":\"caf\ufffd opens at 9"), true)
		equal(t, tool+" has the bytes", strings.Contains(result, "Y2Fm6SBvcGVucyBhdCA5"), true)
	}
	equal(t, "an image has text", strings.Contains(s.call(5, "read", `{"shard": "logo"}`, ""), `"text":`), false)
}

func TestAReplayedCallSaysThatItDidNothing(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.do("PUT", annsShards+"seats", `{"free": 10}`).ok()
	s.do("PUT", annsShards+"open/task", "book").ok()
	for i, c := range []struct {
		tool, arguments string
		want            readgate.Code
	}{
		{"add", `{"shard": "seats", "pointer": "/free", "amount": -1, "idempotency_key": "add"}`, ""},
		{"take", `{"from": "open/", "to": "doing/", "idempotency_key": "take"}`, ""},
		{"write", `{"shard": "seats", "content": "{}", "idempotency_key": "write"}`, api.UnreadTarget},
	} {
		first := s.call(2*i, c.tool, c.arguments, c.want)
		s.do("DELETE", "/s/bob/v1/session", "").want(204, "")
		again := s.call(2*i+1, c.tool, c.arguments, c.want)
		equal(t, first+" is marked", strings.Contains(first, "replayed"), false)
		equal(t, "the replay", lessReplayMark(t, again), first)
	}
}

var replayMark = regexp.MustCompile(`,\\?"replayed\\?":true,\\?"hint\\?":\\?"This call did nothing new[^"]*"`)

// lessReplayMark takes the mark out of a tool's result, or out of the answer that has it. It must be there.
func lessReplayMark(t *testing.T, result string) string {
	t.Helper()
	equal(t, result+" is marked as a replay", replayMark.MatchString(result), true)
	return replayMark.ReplaceAllString(result, "")
}
