package httpapi_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

func withBody(line, body string, headers ...string) string {
	return head(line, append(headers, asAdmin, fmt.Sprint("Content-Length: ", len(body)))...) + body
}

var (
	slowGet  = head("GET /s/bob/v1/shards/other", asAdmin) // on a pipe, until its answer is read
	stalePut = withBody("PUT "+bobsBudget, "stale", "Idempotency-Key: k")
)

// overtake has bob fetch and retry, and reports whether the teammate's budget is kept.
func (n *pipedNode) overtake(retry string) (kept bool) {
	time.Sleep(100 * time.Millisecond)
	n.do("GET "+bobsBudget, "", asAdmin).ok()
	time.Sleep(100 * time.Millisecond)
	c := n.dial(retry)
	defer c.Close()
	answerOn(n.t, c)
	return n.do("GET "+bobsBudget, "", asAdmin).ok().body == "300"
}

func TestRetryIsDatedByAFirstCopyBehindASlowRequest(t *testing.T) {
	staleCall := withBody("POST /s/bob/mcp", keyedWrite("budget", "k", 5))
	for name, c := range map[string]struct{ ahead, first string }{
		"a PUT":                  {slowGet, stalePut},
		"a call of MCP":          {slowGet, staleCall},
		"behind several":         {slowGet + slowGet + withBody("PUT /s/bob/v1/shards/new", "x") + "\r\n", stalePut},
		"behind a commit":        {withBody("PUT /s/bob/v1/shards/new", "x"), stalePut},
		"behind another session": {head("GET /s/eve/v1/shards/other", asAdmin), stalePut},
	} {
		for _, hangsUp := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", hangs up: ", hangsUp), func(t *testing.T) {
				withOneNode(t, func(t *testing.T, n *pipedNode) {
					n.leaveStale(asAdmin)
					pipeline := n.dial(c.ahead + c.first)
					defer pipeline.Close()
					if time.Sleep(5 * time.Second); hangsUp {
						equal(t, "the error of closing", pipeline.Close(), nil)
					}
					equal(t, "whether the budget is the teammate's", n.overtake(c.first), true)
					answerOn(t, n.send("PUT "+bobsBudget, "fresh", asAdmin, "Idempotency-Key: new")).ok()
				})
			})
		}
	}
}

func TestRetryIsDatedByAFirstCopyInAPipelineThatAnotherSenderBegan(t *testing.T) {
	for _, front := range []string{"GET /healthz", "GET /s/eve/v1/shards/other"} {
		withOneNode(t, func(t *testing.T, n *pipedNode) {
			n.leaveStale(asAdmin)
			flushed := make(chan struct{})
			n.Stalled(func() { <-flushed })
			pipeline := n.dial(head(front, asAdmin) + slowGet + stalePut)
			defer pipeline.Close()
			close(flushed)
			answerOn(t, pipeline)
			equal(t, "whether the budget is the teammate's behind "+front, n.overtake(stalePut), true)
		})
	}
}

func TestAPipelinedKeyDatesNoOtherCommit(t *testing.T) {
	for name, behind := range map[string]string{
		"another key":         withBody("PUT "+bobsBudget, "stale", "Idempotency-Key: other"),
		"another session's":   withBody("PUT /s/eve/v1/shards/budget", "stale", "Idempotency-Key: k"),
		"a request in a body": withBody("PUT /s/bob/v1/shards/notes", stalePut),
		"one in a chunk": fmt.Sprintf("%s%x\r\n%s\r\n0\r\n\r\n",
			head("PUT /s/bob/v1/shards/notes", asAdmin, "Transfer-Encoding: chunked"), len(stalePut), stalePut),
	} {
		t.Run(name, func(t *testing.T) {
			withOneNode(t, func(t *testing.T, n *pipedNode) {
				n.leaveStale(asAdmin)
				defer n.dial(slowGet + behind).Close()
				equal(t, "whether the write was rejected", n.overtake(stalePut), false)
			})
		})
	}
}

func TestPipelinedCommitThatWasBadInputDatesNoOtherWithItsKey(t *testing.T) {
	commit := func(body string) string { return withBody("POST /s/bob/v1/commits", body, "Idempotency-Key: k") }
	call := func(shard string) string { return withBody("POST /s/bob/mcp", keyedWrite(shard, "k", 1)) }
	for bad, corrected := range map[string]string{
		commit("{]"): commit(`{"writes": [{"shard": "budget", "content": "fresh"}]}`),
		call("a//b"): call("budget"),
	} {
		withOneNode(t, func(t *testing.T, n *pipedNode) {
			n.leaveStale(asAdmin)
			pipeline := n.dial(slowGet + bad)
			defer pipeline.Close()
			go io.Copy(io.Discard, pipeline) //nolint:errcheck // it ends with the test
			equal(t, "whether the write was rejected", n.overtake(corrected), false)
		})
	}
}

func TestRetryIsDatedByAFirstCopyThatItsNodeHasNotRead(t *testing.T) {
	for name, send := range map[string]func(*pipedNode) net.Conn{
		"it is behind a chunked body": func(n *pipedNode) net.Conn {
			return n.dial(slowGet + head("PUT /s/bob/v1/shards/new", asAdmin, "Transfer-Encoding: chunked") + "0\r\n\r\n" + stalePut)
		},
		"it is far behind": func(n *pipedNode) net.Conn {
			c := n.dial("")
			go fmt.Fprint(c, slowGet+withBody("PUT /s/bob/v1/shards/new", strings.Repeat("x", 20_000))+stalePut)
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			withOneNode(t, func(t *testing.T, n *pipedNode) {
				n.leaveStale(asAdmin)
				defer send(n).Close()
				equal(t, "whether the budget is the teammate's", n.overtake(stalePut), true)
			})
		})
	}
}
