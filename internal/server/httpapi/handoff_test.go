package httpapi_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

func (s *site) readsOf(session string, headers ...string) int {
	return len(decode[api.Memory](s.do("GET", "/s/"+session+"/v1/session", "", headers...).ok()).Reads)
}

func TestAForkAndAJoinCarryReads(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	const fork, join, key = "/s/kid/v1/session/fork", "/s/bob/v1/session/join", "Idempotency-Key: 1"
	s.outdate("900", "300")
	s.do("GET", "/s/bob/v1/shards?prefix=", "").ok()
	for _, body := range []string{``, `{}`, `{"from": "kid"}`, `{"from": "a\nb"}`, `{"from": 7}`, `{"parent": "bob"}`, `{"from": "bob", "only": "budget"}`} {
		s.do("POST", fork, body, key).want(400, api.BadRequest)
	}
	s.do("POST", fork, `{"from": "bob", "only": ["a//b"]}`, key).want(400, api.BadName)
	s.do("POST", fork, `{"from": "bob", "only": ["budget", "plan"]}`, key).want(422, readgate.NotRead)
	s.do("GET", fork, "").want(405, api.MethodNotAllowed)
	equal(t, "reads after refusals", s.readsOf("kid"), 0)

	equal(t, "answer", s.do("POST", fork, "\ufeff"+`{"from": "bob", "only": null}`, key).ok().body, `{"copied":2}`+"\n")
	again := s.do("POST", fork, `{"from": "bob"}`, key).ok()
	equal(t, "replay", again.header.Get("Idempotent-Replayed")+again.body, `true{"copied":2}`+"\n")
	s.do("PUT", "/s/kid/v1/shards/plan", "fly").want(409, api.StaleRead)

	s.do("DELETE", "/s/bob/v1/session", "").want(204, "")
	s.do("POST", join, `{"from": "kid", "only": [""]}`).ok()
	s.do("PUT", "/s/bob/v1/shards/plan", "wait").ok()
	s.do("POST", join, `{"from": "kid"}`).ok()
	s.do("PUT", "/s/bob/v1/shards/plan", "fly").want(409, api.StaleRead)
}

func TestAResetKeepsOnlyWhatAPostNames(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	const reset = "/s/bob/v1/session/reset"
	s.outdate("900", "300")
	s.do("GET", "/s/bob/v1/shards/other", "").want(404, api.NotFound)
	for _, body := range []string{``, `{}`, `{"keep": null}`, `{"keep": "budget"}`} {
		s.do("POST", reset, body).want(400, api.BadRequest)
	}
	s.do("DELETE", "/s/bob/v1/session?keep=budget", "").want(400, api.BadRequest)
	s.do("DELETE", "/s/bob/v1/session", `{"keep": ["budget"]}`).want(400, api.BadRequest)
	s.do("DELETE", "/s/bob/v1/session?only=budget", "").want(400, api.BadRequest)
	s.do("DELETE", "/s/bob/v1/session", `{"shards": ["budget"]}`).want(400, api.BadRequest)
	s.do("POST", reset, `{"keep": ["Budget"]}`).want(422, readgate.NotRead)
	equal(t, "reads after refusals", s.readsOf("bob"), 2)
	s.do("POST", reset, `{"keep": ["budget", "budget"]}`).want(204, "")
	equal(t, "reads", s.readsOf("bob"), 1)
	s.do("PUT", "/s/bob/v1/shards/plan", "fly").want(409, api.StaleRead)
}

func TestHandoffsNeedTheLaunchersRightAndStayWithinAHolder(t *testing.T) {
	s := serveGuarded(t)
	const fork, from = "/s/kid/v1/session/fork", `{"from": "bob"}`
	agent, launcher := s.bearer(`{"holder": "a", "write": [""]}`), s.bearer(`{"holder": "a", "reset": true}`)
	s.do("GET", bobsBudget, "", agent).want(404, api.NotFound)
	s.do("POST", fork, from, agent).want(403, api.Forbidden)
	s.do("POST", "/s/bob/v1/session/reset", `{"keep": []}`, agent).want(403, api.Forbidden)
	s.do("POST", fork, from, s.bearer(`{"holder": "a", "reset": true, "session": "kid"}`)).want(403, api.Forbidden)
	s.do("POST", fork, from, s.bearer(`{"holder": "a", "reset": true, "scope": "commit"}`)).want(400, api.BadRequest)
	stranger := s.bearer(`{"holder": "b", "reset": true}`)
	for _, body := range []string{from, `{"from": "a/bob"}`} {
		s.do("POST", fork, body, stranger).want(422, readgate.NotRead) // as if there were no such session
	}
	s.do("POST", fork, from, launcher).ok()
	equal(t, "reads", s.readsOf("kid", agent), 1)
}

// readLongNames has bob read 2,100 shards with names of 500 bytes.
func readLongNames(node *site, name func(i int) string) []string {
	names := make([]string, 2100)
	var readers sync.WaitGroup
	for first := range 50 {
		readers.Go(func() {
			for i := first; i < len(names); i += 50 {
				names[i] = name(i)
				node.do("HEAD", "/s/bob/v1/shards/"+names[i], "")
			}
		})
	}
	readers.Wait()
	return names
}

func TestAForksLimitCountsOnceWhatNamesShare(t *testing.T) {
	nodes := serveNodes(t)
	names := readLongNames(nodes[0], func(i int) string { return fmt.Sprintf("%0500d", i) })
	nodes[1].do("POST", "/s/kid/v1/session/fork", `{"from": "bob"}`).ok()
	equal(t, "reads", nodes[2].readsOf("kid"), len(names))
}

func TestAForkPastItsLimitCanBeMadeInPieces(t *testing.T) {
	nodes := serveNodes(t)
	names := readLongNames(nodes[0], func(int) string { return strings.Repeat(rand.Text(), 20)[:500] })
	const fork = "/s/kid/v1/session/fork"
	nodes[1].do("POST", fork, `{"from": "bob"}`).want(413, readgate.TooLarge)
	for piece := range slices.Chunk(names, 2000) {
		nodes[1].do("POST", fork, `{"from": "bob", "only": ["`+strings.Join(piece, `","`)+`"]}`).ok()
	}
	equal(t, "reads", nodes[2].readsOf("kid"), len(names))
}

func TestAMountHidesNeitherHandoffsNorParts(t *testing.T) {
	mount, err := httpapi.ParseShardMount("/")
	if err != nil {
		t.Fatal(err)
	}
	s := serveNode(t, httpapi.Config{ShardMounts: []httpapi.ShardMount{mount}})
	s.do("GET", bobsBudget, "").want(404, api.NotFound)
	equal(t, "answer", s.do("POST", "/s/kid/v1/session/fork", `{"from": "bob"}`).ok().body, `{"copied":1}`+"\n")
	s.do("GET", "/s/kid/v1/parts/plan?outline", "").want(400, api.BadRequest) // the cluster has no --parts
}
