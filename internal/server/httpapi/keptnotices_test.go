package httpapi_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

const annsTask, bobsTask = "X-Task: ann", "X-Task: bob"

// withoutTheNaming gives two nodes of a cluster that names sessions by a header. The starting one lacks
// the naming until learn is called, and then takes another second to identify a request that it has kept.
func withoutTheNaming(t *testing.T, test func(sound, starting *pipedNode, learn func())) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, _ func()) {
		pipe := func(node int, naming func() (cluster.Naming, bool)) *pipedNode {
			server := httpapi.New(httpapi.Config{Gateway: c.Nodes[node].Gateway(), Tokens: edge.TokensOptional, Naming: naming})
			return &pipedNode{server, t, listenOnPipes(t, server)}
		}
		byTask := cluster.Naming{Header: "X-Task"}
		var known, learning atomic.Bool
		sound, starting := pipe(leader, named(byTask)), pipe(follower, func() (cluster.Naming, bool) {
			if learning.CompareAndSwap(true, false) {
				known.Store(true)
				time.Sleep(time.Second)
			}
			return byTask, known.Load()
		})
		sound.do("PUT /v1/shards/budget", "900", "X-Task: mate").ok()
		test(sound, starting, func() {
			synctest.Wait()
			learning.Store(true)
			time.Sleep(300 * time.Millisecond)
		})
		time.Sleep(time.Second)
	})
}

func TestANoticeAtANodeWithoutTheNamingCancelsOnlyItsSessionsCall(t *testing.T) {
	withoutTheNaming(t, func(sound, starting *pipedNode, learn func()) {
		sound.do("POST /mcp", toolCall(1, "read", readBudget), annsTask).ok()
		sound.do("POST /mcp", toolCall(1, "read", readBudget), bobsTask).ok()
		starting.do("POST /mcp", cancelFirst, annsTask).want(503, readgate.Unavailable)
		learn()
		starting.do("PUT /v1/shards/budget", "850", annsTask).want(409, api.UnreadTarget)
		sound.do("PUT /v1/shards/budget", "800", bobsTask).ok()
	})
}

func TestNoCommitElsewhereOvertakesANoticeAtANodeWithoutTheNaming(t *testing.T) {
	withoutTheNaming(t, func(sound, starting *pipedNode, learn func()) {
		sound.do("POST /mcp", toolCall(2, "read", readBudget), bobsTask).ok()
		sound.do("POST /mcp", toolCall(1, "read", readBudget), annsTask).ok()
		starting.do("POST /mcp", cancelFirst, annsTask).want(503, readgate.Unavailable)
		sound.do("PUT /v1/shards/notes", "x", bobsTask).ok() // which must not end the doubt
		sound.do("PUT /v1/shards/budget", "850", annsTask).want(409, api.UnreadTarget)
		sound.do("PUT /v1/shards/budget", "800", bobsTask).ok()
		sound.do("POST /mcp", toolCall(3, "read", readBudget), annsTask).ok()
		sound.do("PUT /v1/shards/budget", "750", annsTask).ok()
		learn()
	})
}

func TestACopyAtANodeWithoutTheNamingDatesNoOtherSessionsCommit(t *testing.T) {
	withoutTheNaming(t, func(sound, starting *pipedNode, _ func()) {
		const key = "\r\nIdempotency-Key: step-1"
		starting.do("PUT /v1/shards/budget", "850", annsTask+key).want(503, readgate.Unavailable)
		sound.do("GET /v1/shards/budget", "", bobsTask).ok()
		time.Sleep(100 * time.Millisecond)
		sound.do("PUT /v1/shards/budget", "800", bobsTask+key).ok()
	})
}
