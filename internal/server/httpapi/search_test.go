package httpapi_test

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

const bobsSearch = "/s/bob/v1/search?"

func (s *stub) Search(context.Context, gateway.SearchRequest) (gateway.Matches, []gateway.Receipt, error) {
	return gateway.Matches{}, nil, s.err
}

var positions = regexp.MustCompile(`("position"|"version"):\d+`)

func withoutPositions(body string) string {
	return positions.ReplaceAllString(strings.TrimSpace(body), "$1")
}

func TestASearchShowsOnlyWhatCommitsAreCheckedAgainst(t *testing.T) {
	s := serveBoard(t)
	s.do("PUT", annsShards+"my%20plans/q.md", "Ask\r\nq&a É\r\n").ok()
	const plan, lines = `{"shard":"my plans/q.md"`, `,"version","lines":[{"number":1,"text":"Ask","context":true},{"number":2,"text":"q&a É"}]}`
	for query, want := range map[string]string{
		"text=Q%26A+%C3%A9":                      `{"shard":"team/board","lines":[{"text":"# Q&A é"}]}],"next":null}`,
		"regex=%5Eq.a&context=1":                 plan + lines + `],"next":null}`,
		"text=Q%26a&ignore_case&names_only=1":    plan + `},{"shard":"team/board"}],"next":null}`,
		"prefix=my+plans/&glob=*.md&text=":       plan + `}],"next":null}`,
		`regex=\w+%26a&names_only`:               plan + `}],"next":null}`,
		"text=[+]+T2":                            `{"shard":"team/board","lines":[{"text":"- [ ] T2"}]}],"next":null}`,
		"glob=*&limit=1":                         plan + `}],"next":"bXkgcGxhbnMvcS5tZA"}`,
		"glob=*&cursor=bXkgcGxhbnMvcS5tZA":       `{"shard":"team/board"}],"next":null}`,
		"prefix=team/&text=Ask&names_only=False": `],"next":null}`,
	} {
		equal(t, query, withoutPositions(s.do("GET", bobsSearch+query, "").ok().body), `{"position","matches":[`+want)
	}
	equal(t, "by MCP", withoutPositions(s.call(1, "search", `{"regex": "^q.a", "context": "1", "text": "", "limit": 0, "glob": null}`, "")), `{"position","matches":[`+plan+lines+`],"next":null}`)

	for _, query := range []string{"", "pattern=a", "text=a&text=b", "text=a&regex=b", "regex=(", "regex=a.+b", "text=C++", "text=a&context=x", "text=a&ignore_case=maybe", "text=a&cursor=!"} {
		s.do("GET", "/s/cat/v1/search?"+query, "").want(400, api.BadRequest)
	}
	s.do("GET", "/s/cat/v1/search?text=a&prefix=team", "").want(400, api.BadName)
	equal(t, "the reads that those left", len(decode[api.Memory](s.do("GET", "/s/cat/v1/session", "")).Reads), 0)
}

func TestASearchReplacesNoFetchAndPermitsNoWrite(t *testing.T) {
	s := serveNode(t, httpapi.Config{Timeout: time.Minute})
	const budget, plan = "/s/bob/v1/shards/budget", "/s/bob/v1/shards/plan"
	s.do("PUT", annsShards+"budget", "Lisbon\n900\n").ok()
	s.do("GET", bobsSearch+"text=Lisbon", "").ok()
	s.do("PUT", budget, "mine").want(409, api.UnreadTarget)
	s.do("GET", budget, "").ok()
	s.do("PUT", "/s/bob/v1/shards/note", "x").ok()
	s.do("PUT", annsShards+"budget", "Lisbon\n300\n").ok()
	s.do("GET", bobsSearch+"text=Lisbon", "").ok()
	stale := decode[api.Problem](s.do("PUT", plan, "fly for 900").want(409, api.StaleRead)).Stale
	equal(t, "what is stale", fmt.Sprint(len(stale), stale[0].Shard), "1budget")

	// A shard whose lines were shown has been read, also if those stay the same. A rejection can show its change.
	s.do("GET", "/s/cat/v1/search?text=Lisbon", "").ok()
	s.do("PUT", annsShards+"budget", "Lisbon\n100\n").ok()
	receipt := decode[api.Problem](s.do("PUT", "/s/cat/v1/shards/c", "x", "Prefer: diffs").want(409, api.StaleRead)).Receipt
	s.do("POST", "/s/cat/v1/commits", `{"receipt": "`+receipt+`", "writes": [{"shard": "c", "content": "x"}]}`).ok()
}

func TestARejectionLinksToTheSearchThatChanged(t *testing.T) {
	s := serveNode(t, httpapi.Config{Timeout: time.Minute})
	const arguments = `{"regex": "T1+ &", "names_only": true, "limit": 7}`
	s.call(1, "search", arguments, "")
	s.do("PUT", annsShards+"other", "T2").ok()
	equal(t, "stale after a write that does not match", decode[api.Memory](s.do("GET", "/s/bob/v1/session", "")).Stale, false)
	s.do("PUT", annsShards+"other", "T1 & T2").ok()
	equal(t, "who made it stale", decode[api.Memory](s.do("GET", "/s/bob/v1/session", "")).Reads[0].By, "ann")

	s.call(2, "write", writePlan, api.StaleRead)
	s.call(3, "search", arguments, "")
	s.cancel(3)
	link := decode[api.Problem](s.do("PUT", "/s/bob/v1/shards/plan", "x").want(409, api.StaleRead)).Stale[0].Link
	s.do("HEAD", link, "").ok()
	s.call(4, "write", writePlan, api.StaleRead)
	s.do("GET", link, "").ok()
	s.call(5, "write", writePlan, "")
}

func TestASearchNeedsTheRightToItsWholePrefix(t *testing.T) {
	s := serveGuarded(t)
	bearer := s.bearer(`{"holder": "bob", "read": ["open/"]}`)
	s.do("GET", bobsSearch+"prefix=open/&text=a", "", bearer).ok()
	s.do("GET", bobsSearch+"glob=open/*", "", bearer).want(403, api.Forbidden)
	equal(t, "matches in the table of tokens", len(decode[gateway.Matches](s.do("GET", bobsSearch+"regex=.", "", asAdmin).ok()).Shards), 0)
}

func TestASearchThatOutgrowsALimitTrapsNoSession(t *testing.T) {
	if testing.Short() {
		t.Skip("it writes 50,000 shards")
	}
	withOneNode(t, func(t *testing.T, n *pipedNode) {
		const search = "GET " + bobsSearch + "prefix=d/&text=x"
		n.do(search, "", asAdmin).ok()
		for i := range 50 {
			var writes []string
			for j := range readgate.MaxCommitWrites {
				writes = append(writes, fmt.Sprintf(`{"shard": "d/%d-%d", "content": ""}`, i, j))
			}
			n.do(fmt.Sprintf("POST /s/%d/v1/commits", i), `{"writes": [`+strings.Join(writes, ",")+`]}`, asAdmin).ok()
		}
		n.do("PUT /s/bob/v1/shards/plan", "1", asAdmin).ok()
		n.do("PUT /s/ann/v1/shards/d/last", "x", asAdmin).ok()
		n.do("PUT /s/bob/v1/shards/plan", "2", asAdmin).want(409, api.StaleRead)
		c := n.send(search, "", asAdmin)
		answerOn(t, c).want(413, readgate.TooLarge)
		c.Close()
		n.do("PUT /s/bob/v1/shards/plan", "2", asAdmin).ok()

		n.do("GET /s/cat/v1/search?text=x", "", asAdmin).want(413, readgate.TooLarge)
		equal(t, "the reads that a refusal left", len(decode[api.Memory](n.do("GET /s/cat/v1/session", "", asAdmin)).Reads), 0)
		equal(t, "matches with a glob", len(decode[gateway.Matches](n.do("GET /s/cat/v1/search?text=x&glob=last", "", asAdmin).ok()).Shards), 1)
	})
}
