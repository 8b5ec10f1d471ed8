package httpapi_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

// leaveStale has bob write the budget, and ann change it.
func (n *pipedNode) leaveStale(bob string) {
	n.do("PUT "+bobsBudget, "900", bob).ok()
	n.do("GET /s/ann/v1/shards/budget", "", bob).ok()
	n.do("PUT /s/ann/v1/shards/budget", "300", bob).ok()
}

func TestRetryIsDatedByAFirstCopyThatNeverReachedTheGateway(t *testing.T) {
	const key = "Idempotency-Key: k"
	call := func(key string) string {
		return toolCall(1, "write", fmt.Sprintf(`{"shard": "budget", "content": "stale", "idempotency_key": %q}`, key))
	}
	for name, c := range map[string]struct {
		line, body string
		issued     bool // its token needs the cluster
		headers    []string
	}{
		"for want of the tokens":     {"PUT " + bobsBudget, "stale", true, []string{key}},
		"before it is told to go on": {"PUT " + bobsBudget, "stale", false, []string{key, "Expect: 100-continue"}},
		"in a call of MCP":           {"POST /s/bob/mcp", call("k"), true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			withAFollowerToCut(t, func(t *testing.T, cluster *nodetest.Cluster, _, follower int, cut func()) {
				n, bearer := pipeNode(t, cluster.Nodes[follower], 0), asAdmin
				if c.issued {
					bearer, _ = n.issue(0)
				}
				n.leaveStale(bearer)
				cut()
				time.Sleep(10 * time.Second)
				answerOn(t, n.send(c.line, c.body, bearer, c.headers...)).want(http.StatusServiceUnavailable, readgate.Unavailable)
				cluster.Net.Heal()
				time.Sleep(5 * time.Second)
				n.do("GET "+bobsBudget, "", bearer).ok()
				time.Sleep(100 * time.Millisecond)
				answerOn(t, n.send(c.line, c.body, bearer, c.headers[:min(1, len(c.headers))]...))
				equal(t, "the budget", n.do("GET "+bobsBudget, "", bearer).ok().body, "300")
				n.do("PUT "+bobsBudget, "fresh", bearer).ok()
			})
		})
	}
}

func TestRetryIsDatedByAFirstCopyWhoseUploadBrokeOff(t *testing.T) {
	withOneNode(t, func(t *testing.T, n *pipedNode) {
		n.leaveStale(asAdmin)
		answerOn(t, n.dial(head("PUT "+bobsBudget, asAdmin, "Idempotency-Key: k", "Content-Length: 5")+"st")).want(http.StatusRequestTimeout, api.TooSlow)
		n.do("GET "+bobsBudget, "", asAdmin).ok()
		time.Sleep(100 * time.Millisecond)
		answerOn(t, n.send("PUT "+bobsBudget, "stale", asAdmin, "Idempotency-Key: k")).want(http.StatusConflict, api.StaleRead)
	})
}

func TestRetryIsDatedByAFirstCopyOverTheLimitOnConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := httpapi.New(httpapi.Config{Gateway: nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway(), AdminToken: "root", MaxConnections: 1})
		n := &pipedNode{server, t, listenOnPipes(t, server)}
		once := func(line, body string, headers ...string) answer {
			c := n.send(line, body, asAdmin, headers...)
			a := answerOn(t, c)
			equal(t, "the error of closing", c.Close(), nil)
			time.Sleep(100 * time.Millisecond)
			return a
		}
		once("PUT "+bobsBudget, "900").ok()
		once("GET /s/ann/v1/shards/budget", "").ok()
		once("PUT /s/ann/v1/shards/budget", "300").ok()
		idle := n.send("GET /healthz", "", asAdmin)
		answerOn(t, idle).ok()
		once("PUT "+bobsBudget, "stale", "Idempotency-Key: k").want(http.StatusTooManyRequests, readgate.Overloaded)
		equal(t, "the error of closing", idle.Close(), nil)
		synctest.Wait()
		once("GET "+bobsBudget, "").ok()
		once("PUT /s/eve/v1/shards/plan", "new", "Idempotency-Key: k").ok()
		once("PUT "+bobsBudget, "stale", "Idempotency-Key: k").want(http.StatusConflict, api.StaleRead)
	})
}
