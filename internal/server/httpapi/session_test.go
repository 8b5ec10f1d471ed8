package httpapi_test

import (
	"fmt"
	"testing"
	"time"

	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

func TestSessionMarksStaleReadsAndWaitsForOne(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	const ann, bob = "/s/ann/v1/shards/", "/s/bob/v1/shards/"
	first := s.do("PUT", ann+"budget", "900").ok().version()
	s.do("GET", bob+"budget", "").ok()
	fresh := `{"reads":[{"shard":"budget","version":` + first + "}]}\n"
	for _, query := range []string{"", "?wait=0", "?wait=false", "?wait=0.3", "?wait=0.01s"} {
		equal(t, "the answer to "+query, s.do("GET", "/s/bob/v1/session"+query, "").ok().body, fresh)
	}
	for _, wait := range []string{"-1", "soon", "NaN", "301"} {
		s.do("GET", "/s/bob/v1/session?wait="+wait, "").want(400, api.BadRequest)
	}

	waiter := s.dial(head("GET /s/bob/v1/session?wait=300"))
	s.do("PUT", ann+"other", "").ok()
	time.Sleep(300 * time.Millisecond) // mostly it is waiting by now, and it must answer the same if not
	second := s.do("PUT", ann+"budget", "300").ok().version()
	stale := fmt.Sprintf(`{"reads":[{"shard":"budget","version":%s,"stale":true,"current":%s,"by":"ann"}],"stale":true}`+"\n", first, second)
	equal(t, "the awaited answer", waiter.answer().ok().body, stale)
	equal(t, "the answer once stale", s.do("GET", "/s/bob/v1/session?wait", "").ok().body, stale)

	// Being told the current version is no read of it.
	s.do("PUT", bob+"plan", "fly").want(409, api.StaleRead)
}

// The stub's sessions never go stale, so only the deadline or a shutdown ends a wait.
func TestAWaitEndsByItself(t *testing.T) {
	s := serve(t, httpapi.Config{Gateway: newStub(), Timeout: 400 * time.Millisecond})
	began := time.Now()
	s.do("GET", "/s/bob/v1/session?wait", "").ok()
	equal(t, "whether it waited", time.Since(began) >= 300*time.Millisecond, true)

	waiter := s.dial(head("GET /s/bob/v1/session?wait=300"))
	s.do("GET", "/healthz", "").ok() // on a later connection, so the waiter's has been accepted
	go func() { _ = s.Shutdown(t.Context()) }()
	waiter.answer().ok()
}
