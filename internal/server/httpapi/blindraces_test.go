package httpapi_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
)

const takeOpen = `{"from": "open/", "to": "doing/"}`

// Both takes choose open/a, which their session has read.
func TestParallelTakesOfASessionGetDifferentShards(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, _ func()) {
		n := pipeNode(t, c.Nodes[follower], 0)
		bearer, _ := n.issue(0)
		c.Script().Run("boss put open/a 1 + put open/b 2 => accepted v1")
		n.do("GET /s/a/v1/shards/open/a", "", bearer).ok()
		c.Net.SetPath(nodetest.Address(follower), nodetest.Address(leader), memnet.Conditions{Delay: 20 * time.Millisecond})
		first := n.send("POST /s/a/v1/takes", takeOpen, bearer, "Idempotency-Key: 1")
		second := n.send("POST /s/a/v1/takes", takeOpen, bearer, "Idempotency-Key: 2")
		a, b := decode[api.Taken](answerOn(t, first).ok()).Shard, decode[api.Taken](answerOn(t, second).ok()).Shard
		equal(t, "the shards", min(a, b)+" "+max(a, b), "doing/a doing/b")
	})
}

// The token expires between the take and the fetch that answers it.
func TestATakeThatWasAppliedGetsNo401(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, _ func()) {
		here, there := pipeNode(t, c.Nodes[leader], 0), pipeNode(t, c.Nodes[follower], 25*time.Second)
		script := c.Script()
		script.Run("boss put open/a secret => accepted v1")
		bearer, _ := here.issue(3 * time.Second)
		there.do("GET /s/a/v1/shards/b", "", bearer).want(404, api.NotFound)
		c.Net.SetPath(nodetest.Address(follower), nodetest.Address(leader), memnet.Conditions{Delay: 2 * time.Second})
		a := answerOn(t, there.send("POST /s/a/v1/takes", takeOpen, bearer, "Idempotency-Key: 1"))
		script.Run(fmt.Sprintf("eye get doing/a node=%d => v2 secret", leader))
		equal(t, "status", a.status, http.StatusServiceUnavailable)
		equal(t, "whether the content is shown", strings.Contains(a.body, "secret"), false)
	})
}

// One whole read of a busy log would have the session rejected from then on.
func TestAnUnprovedCommitIsNotToldToReadWhatNeedsNoRead(t *testing.T) {
	const line = `{"shard": "log", "append": "x"}`
	for writes, advice := range map[string]string{line: "delayed too long", line + `, {"shard": "plan", "content": "x"}`: `read "plan", then`} {
		synctest.Test(t, func(t *testing.T) {
			n := pipeNode(t, nodetest.Start(t, nodetest.Options{MaxReads: 1}).Nodes[0], 0)
			n.do("PUT /s/b/v1/shards/plan", "1", asAdmin).ok()
			for i := range 3 {
				n.do(fmt.Sprint("GET /s/a/v1/shards/", i), "", asAdmin).want(404, api.NotFound)
			}
			body := `{"writes": [` + writes + `]}`
			finish := n.sendLate(head("POST /s/a/v1/commits", asAdmin, "Idempotency-Key: k", fmt.Sprint("Content-Length: ", len(body))) + body)
			time.Sleep(50 * time.Millisecond)
			n.do("DELETE /s/a/v1/session", "", asAdmin).want(204, "")
			detail := answerOn(t, finish()).want(409, api.UnreadTarget).problem.Detail
			equal(t, detail, strings.Contains(detail, advice) && !strings.Contains(detail, `"log"`), true)
		})
	}
}
