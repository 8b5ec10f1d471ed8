package httpapi_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

func TestMCPReadsSeveralShards(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.choose(cluster.Parts, "board")
	a, b := s.do("PUT", annsShards+"a", "é\n").ok().version(), s.do("PUT", annsShards+"b", "").ok().version()
	s.do("PUT", annsShards+"board", "# Tasks\nsecret\n").ok()
	lines := strings.Split(s.call(1, "read_many", `{"shards": "[\"a\", \"none\", \"b\", \"a\", \"a//\", \"board\"]"}`, ""), "\n")
	for i, want := range []string{
		`{"shard":"a","version":` + a + `,"bytes":3}`, "é", "", `{"shard":"none","title":"Not Found"`, `{"shard":"b","version":` + b + `,"bytes":0}`, "",
		`{"shard":"a//","title":"Bad Request"`, `{"shard":"board"`, "# Tasks", "", "",
	} {
		equal(t, fmt.Sprint("line ", i, " of ", lines), strings.HasPrefix(lines[i], want) && (want == "") == (lines[i] == ""), true)
	}
	s.call(2, "write", fmt.Sprintf(`{"shard": "a", "content": %q}`, lines[0]+"\nx"), api.BadRequest)
	s.call(3, "write", `{"shard": "board", "content": ""}`, api.UnreadTarget)
	const both = `{"writes": [{"shard": "a", "content": "1"}, {"shard": "b", "content": "2"}]}`
	s.call(4, "commit", both, "")
	s.do("PUT", "/s/cat/v1/shards/none", "").ok()
	s.call(5, "commit", both, api.StaleRead)

	// One notice cancels all the reads of a call, whichever comes first.
	for id, cancelFirst := range []bool{false, true} {
		s.do("DELETE", "/s/bob/v1/session", "").want(204, "")
		if cancelFirst {
			s.cancel(10 + id)
		}
		if s.call(10+id, "read_many", `{"shards": ["a", "b"]}`, ""); !cancelFirst {
			s.cancel(10 + id)
		}
		equal(t, "both are unread", strings.Contains(s.call(6, "commit", both, api.UnreadTarget), `"shards":["a","b"]`), true)
	}

	// A shard that there is no room for permits no write.
	s.do("PUT", "/s/cat/v1/shards/large", strings.Repeat("x", readgate.MaxShardBytes)).ok()
	s.do("DELETE", "/s/bob/v1/session", "").want(204, "")
	equal(t, "a is left out", strings.Contains(s.call(7, "read_many", `{"shards": ["large", "a"]}`, ""), `"code":"too_large"`), true)
	s.call(8, "delete", `{"shard": "a"}`, api.UnreadTarget)
	s.call(9, "read_many", `{"shards": [`+strings.Repeat(`"a",`, api.MaxNames)+`"a"]}`, readgate.TooLarge)
	s.call(9, "read_many", `{}`, api.BadRequest)
}

func TestMCPMovesAndInserts(t *testing.T) {
	s := serveGuarded(t)
	bob := "Authorization: Bearer " + s.issue(`{"holder": "bob", "write": ["p/"]}`).Secret
	s.do("PUT", annsShards+"p/a", "one\r\ntwo\r\n", asAdmin, "Content-Type: text/csv").ok()
	s.do("PUT", annsShards+"pay", "secret", asAdmin).ok()
	s.call(1, "commit", `{"writes": [{"shard": "p/b", "copy": "pay"}]}`, api.Forbidden, bob)
	const move = `{"shard": "p/a", "to": "p/b", "idempotency_key": "%s"}`
	s.call(2, "move", fmt.Sprintf(move, ""), api.UnreadTarget, bob)
	s.call(3, "read", `{"shard": "p/a"}`, "", bob)
	s.call(4, "commit", `{"writes": [{"shard": "p/c", "copy": "p/a", "content": "", "insert": "", "line": 0, "edits": []}]}`, "", bob)
	inUse := s.call(5, "move", `{"shard": "p/a", "to": "p/c"}`, readgate.NameInUse, bob)
	equal(t, "whether a repeated move is warned of", strings.Contains(inUse, "may be the shard that you moved"), true)
	s.call(6, "move", `{"shard": "p/a", "to": "p/a"}`, api.BadRequest, bob)
	s.call(6, "move", `{"to": "p/a"}`, api.BadName, bob)
	equal(t, "a replay", s.call(7, "move", fmt.Sprintf(move, "k"), "", bob), lessReplayMark(t, s.call(8, "move", fmt.Sprintf(move, "k"), "", bob)))

	s.call(9, "insert", `{"shard": "p/b", "line": "1", "insert": "half"}`, "", bob)
	s.call(10, "insert", `{"shard": "p/b", "line": 4, "insert": "x"}`, readgate.EditMismatch, bob)
	for _, line := range []string{"null", "-1", "1.5"} {
		s.call(11, "insert", `{"shard": "p/b", "line": `+line+`, "insert": "x"}`, api.BadRequest, bob)
	}
	s.do("GET", annsShards+"p/a", "", asAdmin).want(404, api.NotFound)
	moved := s.do("GET", annsShards+"p/b", "", asAdmin).ok()
	equal(t, "what was moved", moved.header.Get("Content-Type")+" "+moved.body, "text/csv one\r\nhalf\r\ntwo\r\n")

	// Sub-agents that have each read it may count its lines in different versions.
	s.call(12, "read", `{"shard": "p/b"}`, "", bob)
	s.call(13, "read", `{"shard": "p/b"}`, "", bob)
	s.call(14, "insert", `{"shard": "p/b", "line": 0, "insert": "x"}`, readgate.VersionNeeded, bob)
}

func TestABusyNodeKeepsAnMCPClientGoing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := servePipes(t, httpapi.Config{Gateway: newStub(), MaxConnections: 1})
		first := dial(head("GET /healthz"))
		defer first.Close()
		synctest.Wait()
		start := func(post string) string { return head("POST /s/a/mcp", fmt.Sprint("Content-Length: ", len(post))) }
		for method, want := range map[string]string{"initialize": `"serverInfo"`, "tools/list": `"read_many"`, "ping": `"result":{}`} {
			post := fmt.Sprintf(`{"jsonrpc": "2.0", "id": 1, "method": %q}`, method)
			got := answerOn(t, dial(start(post)+post)).ok()
			equal(t, got.body, strings.Contains(got.body, want), true)
			equal(t, "whether it names the client", got.header.Get("Mcp-Session-Id") != "", method == "initialize")
		}

		post := keyedWrite("a", "k", 50<<10)
		slow := dial(start(post))
		for piece := range strings.SplitAfterSeq(post, strings.Repeat(post[len(post)/2:][:1], 5000)) {
			time.Sleep(time.Second)
			_ = slow.SetWriteDeadline(time.Now().Add(time.Second))
			fmt.Fprint(slow, piece)
		}
		equal(t, "the code after a slow upload", decode[toolResponse](answerOn(t, slow).ok()).code(), readgate.Overloaded)
	})
}
