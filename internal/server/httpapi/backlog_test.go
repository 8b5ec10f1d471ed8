package httpapi_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
)

func TestRetryIsDatedByAFirstCopyThatWaitsToBeToldToGoOn(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, nodes *nodetest.Cluster, leader, follower int, cut func()) {
		sound, n := pipeNode(t, nodes.Nodes[leader], 0), pipeNode(t, nodes.Nodes[follower], time.Minute)
		n.leaveStale(asAdmin)
		cut()
		time.Sleep(10 * time.Second)
		n.dial(head("PUT "+bobsBudget, asAdmin, "Idempotency-Key: k", "Expect: 100-continue", "Content-Length: 5"))
		time.Sleep(time.Second)
		nodes.Net.Heal()
		time.Sleep(5 * time.Second)
		sound.do("GET "+bobsBudget, "", asAdmin).ok()
		time.Sleep(100 * time.Millisecond)
		equal(t, "status", answerOn(t, n.send("PUT "+bobsBudget, "stale", asAdmin, "Idempotency-Key: k")).status, http.StatusConflict)
	})
}

func TestACommitThatIsOldButDidNotLieInAStalledNodeIsNotHeld(t *testing.T) {
	withOneNode(t, func(t *testing.T, n *pipedNode) {
		time.Sleep(10 * time.Second)
		began := time.Now()
		for i := range 10 {
			answerOn(t, n.send(fmt.Sprintf("PUT /s/%d/v1/shards/%[1]d", i), "", asAdmin, "Idempotency-Key: k", "Proxy-Held: 1s")).ok()
		}
		if took := time.Since(began); took >= 500*time.Millisecond {
			t.Errorf("ten commits took %v", took)
		}
	})
}
