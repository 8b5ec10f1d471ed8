package httpapi_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

const wantDiffs = "Prefer: diffs"

// outdate has Bob fetch the budget, and Ann then change it.
func (s *site) outdate(from, to string) (version string) {
	s.do("PUT", annsShards+"budget", from).ok()
	s.do("DELETE", "/s/bob/v1/session", "").want(204, "")
	s.do("GET", bobsBudget, "").ok()
	return s.do("PUT", annsShards+"budget", to).ok().version()
}

func TestARejectionShowsChangesOnlyIfAsked(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.outdate("rent 10\n", "rent 12\n")
	for _, prefer := range []string{"X: y", "Prefer: diffs=0", "Prefer: diffs=3", "Prefer: nodiffs", "Prefer: diffs=many"} {
		p := s.do("PUT", bobsBudget, "", prefer).want(409, api.StaleRead).problem
		equal(t, prefer, fmt.Sprint(p.Changes, p.Receipt), "[]")
	}
	equal(t, "reads", len(decode[api.Memory](s.do("GET", "/s/bob/v1/session", "").ok()).Reads), 1)
	for _, prefer := range []string{wantDiffs, "prefer: return=minimal, DIFFS ; x=y", `Prefer: diffs = "99999999999999999999"`} {
		p := s.do("PUT", bobsBudget, "", prefer).want(409, api.StaleRead).problem
		equal(t, prefer, len(p.Changes) == 1 && strings.HasSuffix(p.Changes[0].Diff, "-rent 10\n+rent 12\n"), true)
	}
}

func TestAnEchoedReceiptSparesTheFetch(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	current := s.outdate("rent 10\n", "rent 12\n")
	p := s.do("PUT", bobsBudget, "rent 11\n", wantDiffs, "Idempotency-Key: 1").want(409, api.StaleRead).problem
	equal(t, "version", fmt.Sprint(p.Changes[0].Version), current)
	equal(t, "a replay's receipt", s.do("PUT", bobsBudget, "rent 11\n", wantDiffs, "Idempotency-Key: 1").want(409, api.StaleRead).problem.Receipt, "")
	s.do("PUT", bobsBudget, "rent 11\n").want(409, api.StaleRead)

	const echo = "Rejection-Receipt: "
	s.do("PUT", annsShards+"budget", "", echo+p.Receipt).want(400, api.BadRequest)
	for _, slip := range []string{p.Receipt[1:], p.Receipt + "a", "none", "aaaaaaaaaaaaaaaa"} {
		s.do("PUT", bobsBudget, "", echo+slip).want(400, api.BadRequest)
	}
	commit := `{"writes": [{"shard": "budget", "edits": [{"old": "rent", "new": "Rent"}]}], "receipt": "` + p.Receipt + `"}`
	s.do("POST", "/s/bob/v1/commits", commit, echo+"other").want(400, api.BadRequest)

	// An echo asks for the next changes too.
	s.do("PUT", annsShards+"budget", "rent 13\n").ok()
	p = s.do("POST", "/s/bob/v1/commits", commit).want(409, api.StaleRead).problem
	equal(t, p.Changes[0].Diff, strings.HasSuffix(p.Changes[0].Diff, "-rent 12\n+rent 13\n"), true)
	s.do("PUT", bobsBudget, "rent 14\n", echo+`"`+strings.ToUpper(p.Receipt)+`"`).ok()
}

func TestWhatCannotBeShownIsNotRecorded(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	for _, content := range []string{"\xff\x00", strings.Repeat("long\n", api.DefaultChangeBytes), strings.Repeat("-", 2<<20)} {
		s.outdate("short\n", content)
		equal(t, "receipt", s.do("PUT", bobsBudget, "", wantDiffs).want(409, api.StaleRead).problem.Receipt, "")
		equal(t, "reads", len(decode[api.Memory](s.do("GET", "/s/bob/v1/session", "").ok()).Reads), 1)
	}
	s.outdate(strings.Repeat("long\n", api.DefaultChangeBytes), "")
	equal(t, "an emptied shard", *s.do("PUT", bobsBudget, "", wantDiffs).want(409, api.StaleRead).problem.Changes[0].Content, "")
}

func TestAHiddenShardHasNoChanges(t *testing.T) {
	s := serveGuarded(t)
	wide, narrow := s.bearer(`{"holder": "bob", "write": [""]}`), s.bearer(`{"holder": "bob", "write": ["d/"]}`)
	s.do("GET", bobsBudget, "", wide).want(404, api.NotFound)
	s.do("PUT", annsShards+"budget", "secret", asAdmin).ok()
	a := s.do("PUT", "/s/bob/v1/shards/d/x", "", narrow, wantDiffs).want(409, api.StaleRead)
	equal(t, a.body, strings.Contains(a.body, "secret") || a.problem.Receipt != "", false)
}

func TestAModelEchoesAReceiptAsAnArgument(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	reject := func(tool, arguments string, headers ...string) (p api.Problem) {
		equal(t, "error", json.Unmarshal([]byte(s.call(1, tool, arguments, api.StaleRead, headers...)), &p), nil)
		return p
	}
	s.do("PUT", "/s/cat/v1/shards/open/task", "").ok()
	for tool, arguments := range map[string]string{
		"write": `"shard": "budget", "content": "3"`, "delete": `"shard": "none"`, "append": `"shard": "log", "append": "x"`,
		"edit": `"shard": "budget", "edits": [{"old": "2", "new": "3"}]`, "add": `"shard": "budget", "pointer": "/a", "amount": 1`,
		"commit": `"writes": [{"shard": "budget", "content": "3"}]`, "take": `"from": "open/", "to": "bob/"`,
	} {
		s.do("DELETE", "/s/ann/v1/session", "").want(204, "")
		s.do("GET", annsShards+"budget", "")
		s.outdate(`{"a": 1}`, `{"a": 2}`)
		call := func(key, more string) string {
			return `{` + arguments + `, "idempotency_key": "` + tool + key + `"` + more + `}`
		}
		equal(t, "receipt if declined", reject(tool, call("0", ""), "Prefer: diffs=0").Receipt, "")
		p := reject(tool, call("1", `, "receipt": ""`))
		// No wrapper can echo it by a header, and a client that ignores changes is shown no more.
		equal(t, "second receipt", reject(tool, call("2", `, "receipt": null`), "Rejection-Receipt: "+p.Receipt).Receipt, "")
		s.call(1, tool, call("3", `, "receipt": "`+p.Receipt+`"`), "")
	}
}

func TestAFleetThatNeverEchoesIsSeldomShownChanges(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	const sessions = 70
	call := func(session int, tool, arguments string) string {
		return s.do("POST", fmt.Sprintf("/s/%d/mcp", session), `{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "`+tool+`", "arguments": `+arguments+`}}`).ok().body
	}
	for i := range sessions {
		s.do("HEAD", fmt.Sprintf("/s/%d/v1/shards/budget", i), "")
	}
	s.do("PUT", annsShards+"budget", "1").ok()
	var receipts []string
	reject := func(session int) {
		if _, rest, found := strings.Cut(call(session, "write", `{"shard": "x", "content": ""}`), `\"receipt\":\"`); found {
			receipts = append(receipts, rest[:16])
		}
	}
	for i := range sessions - 1 {
		reject(i)
	}
	equal(t, "receipts", len(receipts), 64)
	call(0, "write", `{"shard": "y", "content": "", "receipt": "`+receipts[0]+`"}`)
	reject(sessions - 1)
	equal(t, "receipts after an echo", len(receipts), 65)
}
