package httpapi_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/node/nodetest"
)

func keyedWrite(shard, key string, length int) string {
	return toolCall(1, "write", fmt.Sprintf(`{"shard": %q, "content": %q, "idempotency_key": %q}`, shard, strings.Repeat("x", length), key))
}

func TestRetryWaitsForThePostsThatHaveYetToShowTheirKeys(t *testing.T) {
	for name, frame := range map[string]func(body string) string{
		"with a length": func(body string) string {
			return head("POST /s/bob/mcp", asAdmin, fmt.Sprint("Content-Length: ", len(body))) + body
		},
		"chunked": func(body string) string {
			return fmt.Sprintf("%s%x\r\n%s\r\n0\r\n\r\n", head("POST /s/bob/mcp", asAdmin, "Transfer-Encoding: chunked"), len(body), body)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withOneNode(t, func(t *testing.T, n *pipedNode) {
				begin := func(text string) net.Conn {
					c := n.dial(text)
					t.Cleanup(func() { _ = c.Close() })
					synctest.Wait()
					return c
				}
				n.leaveStale(asAdmin)
				other, stale := frame(keyedWrite("gadget", "n", 20_000)), frame(keyedWrite("budget", "k", 20_000))
				firsts := []net.Conn{begin(other[:1000]), begin(stale[:1000])}
				time.Sleep(100 * time.Millisecond)
				n.do("GET "+bobsBudget, "", asAdmin).ok()
				time.Sleep(100 * time.Millisecond)
				retries := []net.Conn{begin(other), begin(stale)}
				for i, post := range []string{other, stale} {
					time.Sleep(300 * time.Millisecond)
					fmt.Fprint(firsts[i], post[1000:])
				}
				for _, c := range append(retries, firsts...) {
					answerOn(t, c).ok()
				}
				equal(t, "the budget is the teammate's", n.do("GET "+bobsBudget, "", asAdmin).ok().body == "300", true)
			})
		})
	}
}

func TestRetryWaitsForAFirstCopyThatWasPipelinedInAStall(t *testing.T) {
	t.Run("during it", func(t *testing.T) { overtakeAPipeline(t, false) })
	t.Run("just before it", func(t *testing.T) { overtakeAPipeline(t, true) })
}

func overtakeAPipeline(t *testing.T, begunBefore bool) {
	withOneNode(t, func(t *testing.T, n *pipedNode) {
		n.leaveStale(asAdmin)
		time.Sleep(100 * time.Millisecond)
		finishFirst := n.sendLate(slowGet + slowGet + stalePut)
		time.Sleep(200 * time.Millisecond)
		n.do("GET "+bobsBudget, "", asAdmin).ok()
		time.Sleep(300 * time.Millisecond)

		flushed := make(chan struct{})
		stall := sync.OnceFunc(func() { n.Stalled(func() { <-flushed }) })
		if !begunBefore {
			stall()
		}
		first := finishFirst()
		stall()
		retry := n.send("PUT "+bobsBudget, "stale", asAdmin, "Idempotency-Key: k")
		close(flushed)
		time.Sleep(300 * time.Millisecond) // in which the answers ahead of the first copy are not taken
		go io.Copy(io.Discard, first)      //nolint:errcheck // it ends with the test
		began := time.Now()
		equal(t, "status", answerOn(t, retry).status, http.StatusConflict)
		n.do("GET "+bobsBudget, "", asAdmin).ok()
		answerOn(t, n.send("PUT "+bobsBudget, "fresh", asAdmin, "Idempotency-Key: new")).ok()
		if took := time.Since(began); took > time.Second {
			t.Errorf("the commits took %v", took)
		}
	})
}

func TestSlowPostThatWasBadInputDatesNoOtherWithItsKey(t *testing.T) {
	withOneNode(t, func(t *testing.T, n *pipedNode) {
		n.leaveStale(asAdmin)
		call := keyedWrite("a//b", "k", 1)
		bad := n.dial(head("POST /s/bob/mcp", asAdmin, fmt.Sprint("Content-Length: ", len(call))))
		defer bad.Close()
		time.Sleep(100 * time.Millisecond)
		fmt.Fprint(bad, call)
		equal(t, "code", decode[toolResponse](answerOn(t, bad).ok()).code(), "bad_name")
		n.do("GET "+bobsBudget, "", asAdmin).ok()
		time.Sleep(100 * time.Millisecond)
		equal(t, "code", decode[toolResponse](n.do("POST /s/bob/mcp", keyedWrite("budget", "k", 1), asAdmin).ok()).code(), "")
	})
}

func TestRetryWaitsForAPostThatIsALittleLonger(t *testing.T) {
	withOneNode(t, func(t *testing.T, n *pipedNode) {
		n.leaveStale(asAdmin)
		call := keyedWrite("budget", "k", 1)
		longer := strings.Replace(call, "1", "1234567", 1) // its ID
		first := n.dial(head("POST /s/bob/mcp", asAdmin, fmt.Sprint("Content-Length: ", len(longer))))
		defer first.Close()
		time.Sleep(100 * time.Millisecond)
		n.do("GET "+bobsBudget, "", asAdmin).ok()
		time.Sleep(100 * time.Millisecond)
		retry := n.send("POST /s/bob/mcp", call, asAdmin)
		time.Sleep(100 * time.Millisecond)
		fmt.Fprint(first, longer)
		equal(t, "code", decode[toolResponse](answerOn(t, retry).ok()).code(), "stale_read")
		answerOn(t, first).ok()
	})
}

func TestAStalledUploadLeavesAnotherWriteItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := pipeNode(t, nodetest.Start(t, nodetest.Options{}).Nodes[0], time.Second)
		call := keyedWrite("budget", "k", 1)
		stalled := n.dial(head("POST /s/bob/mcp", asAdmin, fmt.Sprint("Content-Length: ", len(call))))
		defer stalled.Close()
		time.Sleep(100 * time.Millisecond)
		equal(t, "code", decode[toolResponse](n.do("POST /s/bob/mcp", call, asAdmin).ok()).code(), "")
	})
}

func TestAPipelineHoldsNoCommitLongAfterAStall(t *testing.T) {
	withOneNode(t, func(t *testing.T, n *pipedNode) {
		flushed := make(chan struct{})
		n.Stalled(func() { <-flushed })
		pipeline := n.dial(strings.Repeat(head("GET /s/bob/v1/shards/other", asAdmin), 3))
		defer pipeline.Close()
		synctest.Wait()
		close(flushed)
		time.Sleep(3 * time.Second)
		began := time.Now()
		answerOn(t, n.send("PUT "+bobsBudget, "900", asAdmin, "Idempotency-Key: k")).ok()
		if took := time.Since(began); took > time.Second {
			t.Errorf("it took %v", took)
		}
	})
}
