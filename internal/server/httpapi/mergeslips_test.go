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

func serveWith(t *testing.T, choices cluster.Choices) *site {
	n := nodetest.Start(t, nodetest.Options{Found: func(s *cluster.Settings) { *s, _ = s.With(choices) }}).Nodes[0]
	return serve(t, httpapi.Config{Gateway: n.Gateway(), Timeout: time.Minute})
}

// Ann spends between any two of Bob's steps. Bob knows nothing of receipts.
func TestAnAgentThatIgnoresReceiptsGetsThroughToABusyNumber(t *testing.T) {
	s := serveWith(t, cluster.Choices{cluster.Merge: "team/=numbers:1%", cluster.ShowChanges: "true"})
	const bobs = "/s/bob/v1/shards/team/budget"
	budget := func(n int) string { return fmt.Sprintf(`{"n": %d}`, n) }
	balance := 900_000
	annSpends := func() {
		balance--
		s.do("PUT", annsShards+"team/budget", budget(balance)).ok()
	}
	annSpends()
	s.do("GET", bobs, "").ok()
	for attempt := 1; ; attempt++ {
		annSpends()
		read := balance
		s.do("GET", bobs, "").ok()
		annSpends()
		if s.do("PUT", bobs, budget(read-100)).status == 200 {
			break
		} else if attempt == 3 {
			t.Fatal("Bob has been rejected three times")
		}
	}
	equal(t, "budget", s.do("GET", bobs, "").ok().body, budget(balance-100))
}

func TestAPatchDoesNotStoreTheMarkOfAnOffer(t *testing.T) {
	s := serveWith(t, cluster.Choices{cluster.Merge: "team/=list", cluster.Deal: `team/="open"=>"offered *"`})
	const bobs, board = "/s/bob/v1/shards/team/board", `{"tasks": [{"id": 1, "is": "open"}, {"id": 2, "is": "open"}]}`
	s.do("PUT", annsShards+"team/board", board).ok()
	s.do("GET", annsShards+"team/board", "").ok()
	claim := strings.Replace(s.do("GET", bobs, "").ok().body, "open", "bob", 1)
	s.do("PATCH", bobs, claim, "Content-Type: application/merge-patch+json").want(422, readgate.EditMismatch)
	s.do("PUT", bobs, claim).ok()
	equal(t, "board", s.do("GET", annsShards+"team/board", "").ok().body, `{"tasks": [{"id": 1, "is": "open"}, {"id": 2, "is": "bob"}]}`)
}

func TestALauncherIsToldOfADeclaredReadOnlyOnceNoCommitCanPass(t *testing.T) {
	s := serveWith(t, cluster.Choices{cluster.Merge: "team/=list"})
	const anns, bobs = annsShards + "team/board", "/s/bob/v1/shards/team/board"
	isStale := func() bool { return decode[api.Memory](s.do("GET", "/s/bob/v1/session", "").ok()).Stale }
	s.do("PUT", anns, "- a\n- b\n").ok()
	s.do("GET", bobs, "").ok()
	s.do("PUT", anns, "- ann\n- b\n").ok()
	equal(t, "stale before his merge", isStale(), false)
	s.do("PUT", bobs, "- a\n- bob\n").ok()
	equal(t, "stale after it", isStale(), false)
	s.do("GET", anns, "").ok()
	s.do("PUT", anns, "- ann\n- cancelled\n").ok()
	equal(t, "stale once his entry has changed", isStale(), true)
	s.do("PUT", "/s/bob/v1/shards/plan", "go").want(409, api.StaleRead)
	s.do("PUT", anns, "- ann\n- bob\n").ok()
	equal(t, "stale once a rejection has named it", isStale(), true)
}
