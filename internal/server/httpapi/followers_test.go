package httpapi_test

import (
	"net/http"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
)

func TestRetryIsDatedByAFirstCopyBehindAConnectionsLastRequest(t *testing.T) {
	const closing = "Connection: close"
	for name, c := range map[string]struct {
		pipeline string
		dates    bool
	}{
		"behind a GET":        {head("GET /s/bob/v1/shards/other", asAdmin, closing) + stalePut, true},
		"behind a body":       {withBody("PUT /s/bob/v1/shards/new", "x", closing) + stalePut, true},
		"a request in a body": {withBody("PUT /s/bob/v1/shards/new", stalePut, closing) + slowGet, false},
	} {
		t.Run(name, func(t *testing.T) {
			withOneNode(t, func(t *testing.T, n *pipedNode) {
				n.leaveStale(asAdmin)
				pipeline := n.dial(c.pipeline)
				defer pipeline.Close()
				answerOn(t, pipeline)
				equal(t, "whether the budget is the teammate's", n.overtake(stalePut), c.dates)
			})
		})
	}
}

func TestRetryIsDatedByAFirstCopyBehindCommitsThatWaitForTheirToken(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, nodes *nodetest.Cluster, _, follower int, cut func()) {
		n := pipeNode(t, nodes.Nodes[follower], 0)
		bearer, _ := n.issue(0)
		n.leaveStale(bearer)
		ahead := head("PUT /s/bob/v1/shards/new", bearer, "Content-Length: 1") + "x"
		stale := head("PUT "+bobsBudget, bearer, "Idempotency-Key: k", "Content-Length: 5") + "stale"
		cut()
		time.Sleep(10 * time.Second)
		pipeline := n.dial(ahead + ahead + stale)
		time.Sleep(2 * time.Second)
		equal(t, "the error of closing", pipeline.Close(), nil)
		time.Sleep(10 * time.Second)
		nodes.Net.Heal()
		time.Sleep(5 * time.Second)
		n.do("GET "+bobsBudget, "", bearer).ok()
		time.Sleep(100 * time.Millisecond)
		equal(t, "the retry's status", answerOn(t, n.send("PUT "+bobsBudget, "stale", bearer, "Idempotency-Key: k")).status, http.StatusConflict)
	})
}
