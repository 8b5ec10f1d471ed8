package httpapi_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"readgate"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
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

func TestAPostThatWaitsToBeToldToGoOnDatesNoOtherOfItsLength(t *testing.T) {
	withOneNode(t, func(t *testing.T, n *pipedNode) {
		n.do("PUT /s/ann/v1/shards/budget", "900", asAdmin).ok()
		call := toolCall(1, "write", `{"shard": "budget", "content": "0", "idempotency_key": "k"}`)
		other := n.dial(head("POST /s/bob/mcp", asAdmin, "Expect: 100-continue", fmt.Sprint("Content-Length: ", len(call))))
		defer other.Close()
		time.Sleep(100 * time.Millisecond)
		n.do("GET "+bobsBudget, "", asAdmin).ok()
		time.Sleep(100 * time.Millisecond)
		equal(t, "code", decode[toolResponse](n.do("POST /s/bob/mcp", call, asAdmin).ok()).code(), "")
	})
}

func TestEachChunkedPostThatWasRefusedUnreadDatesItsRetry(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, nodes *nodetest.Cluster, _, follower int, cut func()) {
		n := pipeNode(t, nodes.Nodes[follower], 0)
		bearer, _ := n.issue(0)
		write := func(shard string) answer {
			call := toolCall(1, "write", fmt.Sprintf(`{"shard": %q, "content": "stale", "idempotency_key": %[1]q}`, shard))
			c := n.dial("")
			defer c.Close()
			go fmt.Fprintf(c, "%s%x\r\n%s\r\n0\r\n\r\n", head("POST /s/bob/mcp", bearer, "Transfer-Encoding: chunked"), len(call), call)
			return answerOn(t, c)
		}
		shards := []string{"notes", "budget"}
		n.leaveStale(bearer)
		cut()
		time.Sleep(10 * time.Second)
		for _, shard := range shards {
			write(shard).want(http.StatusServiceUnavailable, readgate.Unavailable)
		}
		nodes.Net.Heal()
		time.Sleep(5 * time.Second)
		n.do("GET "+bobsBudget, "", bearer).ok()
		for _, shard := range shards {
			time.Sleep(100 * time.Millisecond)
			write(shard).ok()
		}
		budget := n.do("GET "+bobsBudget, "", bearer).ok().body
		knownbug.Open(t, "second-unread-post-forgotten", budget == "300", "the stale retry left %q", budget)
	})
}
