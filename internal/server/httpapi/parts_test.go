package httpapi_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

const (
	board     = "# Open\n- [ ] T1\n- [ ] T2\n# Q&A é\nsecret\n"
	bobsParts = "/s/bob/v1/parts/team/board?"
)

func serveBoard(t *testing.T) *site {
	n := nodetest.Start(t, nodetest.Options{Found: func(s *cluster.Settings) { s.Rules.Parts = "team/" }}).Nodes[0]
	s := serve(t, httpapi.Config{Gateway: n.Gateway(), Timeout: time.Minute})
	s.check = conformTo(s.openAPI())
	s.do("PUT", annsShards+"team/board", board).ok()
	return s
}

func TestAQuestionThatCannotBeAnsweredSaysWhy(t *testing.T) {
	s := serveBoard(t)
	for _, query := range []string{"", "pointer=a", "pointer=/~2", "pointer=", "lines=", "lines=a%0Ab", "lines=%FF", "outline&lines=a", "lines=a&lines=b", "lines=" + strings.Repeat("a", 1025)} {
		s.do("GET", bobsParts+query, "").want(400, api.BadRequest)
	}
	s.do("GET", "/s/bob/v1/parts/other?outline", "").want(400, api.BadRequest)
	equal(t, "the reads that those left", len(decode[api.Memory](s.do("GET", "/s/bob/v1/session", "")).Reads), 0)

	s.do("PUT", annsShards+"team/board", "# A\n# A\n").ok()
	s.do("GET", bobsParts+"section=A", "").want(422, api.AmbiguousPart)
	s.do("GET", bobsParts+"pointer=/a", "").want(422, api.WrongFormat)
	s.do("GET", bobsParts+"lines=a", "").want(404, api.NotFound)
	s.do("PUT", annsShards+"team/board", `{"a": 1}`).ok()
	rejection := decode[api.Problem](s.do("PUT", "/s/bob/v1/shards/plan", "x").want(409, api.StaleRead))
	equal(t, "the errors that have gone stale", len(rejection.Stale), 3)
}

func TestARejectionLinksToThePartThatChanged(t *testing.T) {
	s := serveBoard(t)
	equal(t, "the section", s.do("GET", bobsParts+"section=Q%26A+%C3%A9", "").ok().body, "# Q&A é\nsecret\n")
	doomed := func() bool { return decode[api.Memory](s.do("GET", "/s/bob/v1/session", "")).Stale }
	s.do("PUT", annsShards+"team/board", "intro\n"+board).ok()
	equal(t, "stale after a change elsewhere", doomed(), false)
	s.do("PUT", annsShards+"team/board", board+"more\n").ok()
	equal(t, "stale after a change within", doomed(), true)

	const edit = `{"writes": [{"shard": "team/board", "edits": [{"old": "secret", "new": "public"}]}]}`
	rejection := decode[api.Problem](s.do("POST", "/s/bob/v1/commits", edit).want(409, api.StaleRead))
	s.do("GET", rejection.Stale[0].Link, "").ok()
	s.do("POST", "/s/bob/v1/commits", edit).ok()
}

func TestARejectionNamesWhoChangedWhatWasRead(t *testing.T) {
	for elsewhere := range 4 {
		s := serveBoard(t)
		s.do("GET", bobsParts+"section=Open", "").ok()
		first := s.do("GET", "/s/eve/v1/shards/team/board", "").ok().header.Get("Shard-Version")
		edit := func(session, from, to string) {
			text := s.do("GET", "/s/"+session+"/v1/shards/team/board", "").ok().body
			s.do("PUT", "/s/"+session+"/v1/shards/team/board", strings.Replace(text, from, to, 1)).ok()
		}
		for i := range 2*elsewhere + 1 {
			if i == elsewhere {
				edit("cat", "[ ] T1", "[x] T1")
			} else {
				edit(fmt.Sprint("dan", i), "secret", "more secret")
			}
		}
		equal(t, "who the session's status names", decode[api.Memory](s.do("GET", "/s/bob/v1/session", "")).Reads[0].By, "cat")
		equal(t, "who changed the section", decode[api.Problem](s.do("PUT", "/s/bob/v1/shards/plan", "x").want(409, api.StaleRead)).Stale[0].By, "cat")

		edit("fay", "secret", "open secret")
		s.do("GET", "/s/gus/v1/shards/team/board", "").ok()
		older := `{"writes": [{"shard": "team/board", "content": "x", "version": ` + first + `}]}`
		equal(t, "who wrote since a named version", decode[api.Problem](s.do("POST", "/s/gus/v1/commits", older).want(409, api.StaleRead)).Stale[0].By, "fay")
	}
}

func TestABareReadOverMCPGivesTheOutline(t *testing.T) {
	s := serveBoard(t)
	tools := s.postMCP(`{"jsonrpc": "2.0", "id": 1, "method": "tools/list"}`).body
	equal(t, "read offers sections", strings.Contains(tools, `"section"`), true)
	heading, outline, _ := strings.Cut(s.call(2, "read", `{"shard": "team/board", "section": "", "whole": false}`, ""), "\n")
	equal(t, heading+" has a hint", strings.Contains(heading, `"hint"`), true)
	equal(t, "the outline", outline, "# Open\n# Q&A é\n")
	s.call(3, "write", `{"shard": "team/board", "content": "# Open\n"}`, api.UnreadTarget)

	s.call(4, "read", `{"shard": "team/board", "section": "# Open"}`, "")
	s.do("PUT", annsShards+"team/board", board+"more\n").ok()
	refusal := s.call(5, "edit", `{"shard": "team/board", "edits": [{"old": "SECRET\nmore", "new": ""}]}`, readgate.EditMismatch)
	equal(t, refusal+" quotes unread text", strings.Contains(refusal, "secret"), false)
	s.call(6, "edit", `{"shard": "team/board", "edits": [{"old": "[ ] T1", "new": "[x] T1"}]}`, "")
	equal(t, "the whole is shown", strings.HasSuffix(s.call(7, "read", `{"shard": "team/board", "whole": true}`, ""), "secret\nmore\n"), true)
}

func TestACancelledReadReplacesNoPart(t *testing.T) {
	for _, again := range []string{`"lines": "T1"`, `"whole": true`} {
		s := serveBoard(t)
		s.call(1, "read", `{"shard": "team/board", "lines": "T1"}`, "")
		s.do("PUT", annsShards+"team/board", "- [x] T1\n").ok()
		s.call(2, "write", writePlan, api.StaleRead)
		s.call(3, "read", `{"shard": "team/board", `+again+`}`, "")
		equal(t, "stale after "+again, decode[api.Memory](s.do("GET", "/s/bob/v1/session", "")).Stale, false)
		s.cancel(3)
		s.call(4, "write", writePlan, api.StaleRead)
		s.call(5, "read", `{"shard": "team/board", `+again+`}`, "")
		s.call(6, "write", writePlan, "")
	}
}

func TestNoTwoAgentsTakeOneLine(t *testing.T) {
	s := serveBoard(t)
	take := func(body, key string) answer { return s.do("POST", "/s/cat/v1/takes", body, "Idempotency-Key: "+key) }
	take(`{"shard": "other", "old": "[ ]", "new": "[cat]"}`, "1").want(400, api.BadRequest)
	take(`{"shard": "team/board", "old": "[ ]", "new": "[ ] cat"}`, "1").want(400, api.BadRequest)
	take(`{"shard": "team/board", "old": "[ ]"}`, "1").want(400, api.BadRequest)
	const open = `{"shard": "team/board", "old": "[ ]", "new": "[cat]"}`
	equal(t, "the first line", decode[api.Taken](take(open, "1").ok()).Line, "- [cat] T1")
	result := s.call(1, "take", `{"shard": "team/board", "old": "[ ]", "new": "[bob]", "idempotency_key": "1"}`, "")
	equal(t, result+" has the second", strings.Contains(result, `"line":"- [bob] T2"`), true)
	take(open, "2").want(409, api.NothingToTake)
	s.call(2, "edit", `{"shard": "team/board", "edits": [{"old": "[bob]", "new": "[x]"}]}`, "")
}

func TestASessionMayEditAfterManyPointersIntoOneShard(t *testing.T) {
	const pointers = 140
	s := serveBoard(t)
	s.do("PUT", annsShards+"team/board", `["mine",`+strings.Repeat("0,", pointers)+`"`+strings.Repeat("x", 1<<20)+`"]`).ok()
	for i := range pointers {
		s.do("GET", fmt.Sprint(bobsParts, "pointer=/", i), "").ok()
	}
	s.do("POST", "/s/bob/v1/commits", `{"writes": [{"shard": "team/board", "edits": [{"old": "mine", "new": "done"}]}]}`).ok()
}

// A model that follows a rejection with a bare read gets the outline, and then the same rejection.
func TestARejectionUnderPartsSaysWhichReadHelps(t *testing.T) {
	s := serveBoard(t)
	const edit = `{"shard": "team/board", "edits": [{"old": "T1", "new": "T3"}]}`
	s.call(1, "read", `{"shard": "team/board"}`, "")
	unread := s.call(2, "edit", edit, api.UnreadTarget)
	equal(t, unread+" names both ways", strings.Contains(unread, "section") && strings.Contains(unread, "whole"), true)

	s.call(3, "read", `{"shard": "team/board", "whole": true}`, "")
	s.do("PUT", annsShards+"team/board", board+"more\n").ok()
	stale := s.call(4, "edit", edit, api.StaleRead)
	equal(t, stale+" asks for the whole", strings.Contains(stale, "whole"), true)
}

func TestALauncherCanSteerWholeReadsToTheOutline(t *testing.T) {
	const url, prefer = "/s/bob/v1/shards/team/board", "Prefer: diffs, Outline"
	s := serveBoard(t)
	s.check = nil // OpenAPI cannot say that only this answer lacks an ETag
	hint, outline, _ := strings.Cut(s.do("GET", url, "", prefer).ok().body, "\n")
	equal(t, "the outline", outline, "# Open\n# Q&A é\n")
	equal(t, hint, strings.Contains(hint, "?whole"), true)
	s.do("PUT", url, outline).want(409, api.UnreadTarget)
	s.do("PUT", annsShards+"team/board", board+"more\n").ok()
	s.do("PUT", "/s/bob/v1/shards/plan", "x").ok()

	equal(t, "a shard without parts", s.do("GET", "/s/bob/v1/shards/plan", "", prefer).ok().body, "x")
	equal(t, "the whole", s.do("GET", url+"?whole", "", prefer).ok().body, board+"more\n")
	equal(t, "with no preference", s.do("GET", url, "", "Prefer: outlines").ok().body, board+"more\n")
	s.do("GET", "/s/bob/v1/shards/team/new", "", prefer).want(404, api.NotFound)
	s.do("PUT", "/s/bob/v1/shards/team/new", "x").ok()
}
