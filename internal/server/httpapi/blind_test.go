package httpapi_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

func addTo(shard, add string) string {
	return fmt.Sprintf(`{"writes": [{"shard": %q, "add": %s}]}`, shard, add)
}

func TestAnAddChangesOnlyItsDigits(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	const commits, key, document = "/s/bob/v1/commits", "Idempotency-Key: 1", "\ufeff{\r\n\t\"\\u00e9\" :  %d , \"z\": 1e2}\r\n"
	s.do("PUT", annsShards+"n", fmt.Sprintf(document, 10), "Content-Type: application/json").ok()
	s.do("POST", commits, addTo("n", `{"pointer": "/é", "amount": 1}`)).want(400, api.BadRequest)
	for _, add := range []string{
		`{"pointer": "é", "amount": 1}`, `{"pointer": "/~2", "amount": 1}`, `{"amount": 1}`, `{"pointer": "/é"}`, `{"pointer": "/é", "amount": 1.5}`,
		`{"pointer": "/é", "amount": 9223372036854775808}`, `{"pointer": "/é", "amount": 1, "min": 2, "max": 1}`, `{"pointer": "/é", "amount": 1, "floor": 0}`,
	} {
		s.do("POST", commits, addTo("n", add), key).want(400, api.BadRequest)
	}
	s.do("POST", commits, `{"writes": [{"shard": "n", "append": "{}"}]}`).want(422, api.WrongFormat)
	s.do("POST", commits, addTo("n", `{"pointer": "/é", "amount": "-3", "min": 0.0, "max": null}`), key).ok()
	got := s.do("GET", "/s/eye/v1/shards/n", "").ok()
	equal(t, "content", got.header.Get("Content-Type")+got.body, "application/json"+fmt.Sprintf(document, 7))

	spend := addTo("n", `{"pointer": "/é", "amount": -8, "min": 0}`)
	s.do("POST", commits, spend, "Idempotency-Key: 2").want(409, api.OutOfBounds)
	s.do("POST", "/s/cat/v1/commits", addTo("n", `{"pointer": "/é", "amount": 1}`), key).ok()
	stale := s.do("PUT", "/s/bob/v1/shards/plan", "give up").want(409, api.StaleRead).problem.Stale
	equal(t, "amount", stale[0].Part.Add.Amount, -8)
	s.do("POST", commits, spend, "Idempotency-Key: 3").ok()
}

func TestATakeIsAnsweredWithAFetch(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	const takes, key, take = "/s/bob/v1/takes", "Idempotency-Key: 1", `{"from": "open/", "to": "bob/"}`
	s.do("PUT", annsShards+"open/a", "\xff\x00", "Content-Type: image/png").ok()
	s.do("POST", takes, take).want(400, api.BadRequest)
	s.do("POST", takes, `{"from": "open", "to": "bob/"}`, key).want(400, api.BadName)
	s.do("POST", takes, `{"from": "open/", "to": "open/bob/"}`, key).want(400, api.BadRequest)
	a := s.do("POST", takes, take, key).ok()
	equal(t, "answer", strings.TrimSpace(a.body), `{"position":`+a.version()+`,"shard":"bob/a","content":"/wA=","content_type":"image/png","encoding":"base64"}`)
	equal(t, "replay", s.do("POST", takes, take, key).ok().body, a.body)
	s.do("PUT", "/s/bob/v1/shards/bob/a", "done").ok()
	s.do("POST", takes, take, "Idempotency-Key: 2").want(409, api.NothingToTake)
	equal(t, "content of a late replay", decode[api.Taken](s.do("POST", takes, take, key).ok()).Content, nil)
}

func TestATakeNeedsTheRightToBothFoldersEvenAsAReplay(t *testing.T) {
	s := serveGuarded(t)
	const key, take = "Idempotency-Key: 1", `{"from": "open/", "to": "bob/"}`
	takes := func(rights string) string {
		return "/t/" + s.issue(`{"holder": "bob", `+rights+`}`).Secret + "/s/task/v1/takes"
	}
	s.do("PUT", annsShards+"open/a", "secret", asAdmin).ok()
	s.do("POST", takes(`"write": ["open/", "bob/"]`), take, key).ok()
	s.do("POST", takes(`"write": ["open/"]`), take, key).want(403, api.Forbidden)
	s.do("POST", takes(`"read": ["open/"], "write": ["bob/"]`), take, key).want(403, api.Forbidden)
}

func TestBlindWritersNeverSeeTheirRaces(t *testing.T) {
	const agents = 45
	sites := serveNodes(t)
	sites[0].do("PUT", annsShards+"budget", `{"left": 40}`).ok()
	sites[0].do("PUT", annsShards+"log", strings.Repeat("-", 4000)).ok()
	for i := range agents {
		sites[0].do("PUT", fmt.Sprint(annsShards, "open/", i), fmt.Sprint("task ", i)).ok()
	}
	var all sync.WaitGroup
	spent := make([]readgate.Code, agents)
	for i := range agents {
		all.Go(func() {
			call := func(tool, arguments string) toolResponse {
				return decode[toolResponse](sites[i%len(sites)].do("POST", fmt.Sprintf("/s/agent%d/mcp", i), toolCall(1, tool, arguments)))
			}
			equal(t, "take", call("take", `{"from": "open/", "to": "doing/", "idempotency_key": "t"}`).code(), "")
			equal(t, "append", call("append", fmt.Sprintf(`{"shard": "log", "append": "<%d>", "idempotency_key": "l"}`, i)).code(), "")
			spent[i] = call("add", `{"shard": "budget", "pointer": "/left", "amount": -1, "min": 0, "idempotency_key": "a"}`).code()
		})
	}
	all.Wait()
	get := func(path string) string { return sites[1].do("GET", "/s/eye/v1/shards"+path, "").ok().body }
	equal(t, "budget", get("/budget"), `{"left": 0}`)
	equal(t, "adds that failed", strings.Join(strings.Fields(strings.Trim(fmt.Sprint(spent), "[]")), ""), strings.Repeat("out_of_bounds", agents-40))
	equal(t, "tasks taken", strings.Count(get("?prefix=doing/"), "doing/"), agents)
	log := get("/log")
	for i := range agents {
		equal(t, "lines of one agent", strings.Count(log, fmt.Sprintf("<%d>", i)), 1)
	}
}
