package httpapi_test

import (
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/gateway/admission"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

func TestFewRequestsWaitForTokensInAnOutage(t *testing.T) {
	const requests, room = 20, 8
	for name, cfg := range map[string]httpapi.Config{
		"by memory": {Admission: admission.Config{MemoryBytes: room * 256 << 10}}, "by connections": {MaxConnections: 3 * room},
	} {
		t.Run(name, func(t *testing.T) {
			withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, _, follower int, cut func()) {
				bearer, _ := pipeNode(t, c.Nodes[follower], 0).issue(0)
				cfg.Gateway, cfg.Tokens = c.Nodes[follower].Gateway(), edge.TokensRequired
				server := httpapi.New(cfg)
				n := &pipedNode{server, t, listenOnPipes(t, server)}
				n.do("PUT /s/bob/v1/shards/a", "fly", bearer).ok()
				cut()
				time.Sleep(timing.MaxTableAge)
				var all sync.WaitGroup
				var waiting atomic.Int32
				for i := range requests {
					conn := n.send(fmt.Sprintf("GET /s/a%d/v1/shards/a", i), "", bearer)
					waiting.Add(1)
					all.Go(func() {
						defer waiting.Add(-1)
						defer conn.Close()
						got := answerOn(t, conn)
						if i >= requests-room { // the latest ride out the outage
							got.ok()
						} else if seconds, _ := strconv.Atoi(got.want(503, readgate.Unavailable).header.Get("Retry-After")); seconds < 1 || seconds > 4 {
							t.Errorf("it is to come back after %d s", seconds)
						}
					})
					time.Sleep(time.Millisecond)
				}
				equal(t, "requests that have no answer at once", waiting.Load(), requests)
				time.Sleep(1100 * time.Millisecond)
				equal(t, "requests that wait", waiting.Load(), room)
				c.Net.Heal()
				all.Wait()
			})
		})
	}
}
