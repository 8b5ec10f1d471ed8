package httpapi_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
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

// sendLate sends a request's first byte, and returns a function that sends the rest.
// That stands in for the kernel's stamp on a request that has lain in a socket.
func (n *pipedNode) sendLate(request string) (finish func() net.Conn) {
	c := n.dial(request[:1])
	n.t.Cleanup(func() { _ = c.Close() })
	return func() net.Conn {
		go fmt.Fprint(c, request[1:])
		synctest.Wait()
		return c
	}
}

func TestRetryThatAStalledNodeTakesUpFirstIsDatedByItsFirstCopy(t *testing.T) {
	call := func(content string) string {
		return toolCall(1, "write", fmt.Sprintf(`{"shard": "budget", "content": %q, "idempotency_key": "k"}`, content))
	}
	for name, c := range map[string]struct{ line, body, header string }{
		"a PUT":              {"PUT " + bobsBudget, "stale", "Idempotency-Key: k"},
		"a call of MCP":      {"POST /s/bob/mcp", call("stale"), "Accept: */*"},
		"a long call of MCP": {"POST /s/bob/mcp", call(strings.Repeat("stale", 50_000)), "Accept: */*"},
	} {
		for _, age := range []time.Duration{0, 200 * time.Millisecond} {
			for _, issued := range []bool{false, true} {
				t.Run(fmt.Sprint(name, ", ", age, ", issued ", issued), func(t *testing.T) {
					withOneNode(t, func(t *testing.T, n *pipedNode) {
						bearer := asAdmin
						if issued {
							bearer, _ = n.issue(0)
						}
						n.leaveStale(bearer)
						request := head(c.line, bearer, c.header, fmt.Sprint("Content-Length: ", len(c.body))) + c.body
						time.Sleep(100 * time.Millisecond)
						finishFirst := n.sendLate(request)
						time.Sleep(200 * time.Millisecond)
						n.do("GET "+bobsBudget, "", bearer).ok()
						time.Sleep(300*time.Millisecond - age)
						finishRetry := n.sendLate(request)
						time.Sleep(age)

						flushed := make(chan struct{})
						n.Stalled(func() { <-flushed })
						retry := finishRetry()
						time.Sleep(200 * time.Millisecond)
						n.do("PUT /s/eve/v1/shards/keyless", "", bearer).ok()
						first := finishFirst()
						close(flushed)
						for _, a := range []answer{answerOn(t, retry), answerOn(t, first), answerOn(t, n.send(c.line, c.body, bearer, c.header))} {
							equal(t, "it names the stale read", strings.Contains(a.body, "stale_read"), true)
						}
						equal(t, "the budget", n.do("GET "+bobsBudget, "", bearer).ok().body, "300")
						answerOn(t, n.send("PUT "+bobsBudget, "fresh", bearer, "Idempotency-Key: new")).ok()
					})
				})
			}
		}
	}
}

func TestCommitIsRefusedInTimeIfABacklogIsNotTakenUp(t *testing.T) {
	withOneNode(t, func(t *testing.T, n *pipedNode) {
		flushed := make(chan struct{})
		n.Stalled(func() {})
		n.Stalled(func() { <-flushed })
		answerOn(t, n.send("PUT "+bobsBudget, "", asAdmin, "Idempotency-Key: k")).want(http.StatusServiceUnavailable, readgate.Unavailable)
		close(flushed)
		answerOn(t, n.send("PUT "+bobsBudget, "", asAdmin, "Idempotency-Key: k")).ok()
	})
}

func TestRetryIsDatedByAFirstCopyWhoseUploadIsUnderWay(t *testing.T) {
	withOneNode(t, func(t *testing.T, n *pipedNode) {
		n.leaveStale(asAdmin)
		first := n.dial(head("PUT "+bobsBudget, asAdmin, "Idempotency-Key: k", "Content-Length: 5") + "st")
		defer first.Close()
		time.Sleep(100 * time.Millisecond)
		n.do("GET "+bobsBudget, "", asAdmin).ok()
		time.Sleep(100 * time.Millisecond)
		equal(t, "status", answerOn(t, n.send("PUT "+bobsBudget, "stale", asAdmin, "Idempotency-Key: k")).status, http.StatusConflict)
	})
}

func TestSlowUploadThatWasBadInputDatesNoOtherWithItsKey(t *testing.T) {
	withOneNode(t, func(t *testing.T, n *pipedNode) {
		n.leaveStale(asAdmin)
		bad := n.dial(head("POST /s/bob/v1/commits", asAdmin, "Idempotency-Key: k", "Content-Length: 2") + "{")
		defer bad.Close()
		time.Sleep(100 * time.Millisecond)
		fmt.Fprint(bad, "]")
		equal(t, "status", answerOn(t, bad).status, http.StatusBadRequest)
		n.do("GET "+bobsBudget, "", asAdmin).ok()
		time.Sleep(100 * time.Millisecond)
		answerOn(t, n.send("PUT "+bobsBudget, "fresh", asAdmin, "Idempotency-Key: k")).ok()
	})
}

func TestACommitThatIsOldButDidNotLieInAStalledNodeIsNotHeld(t *testing.T) {
	withOneNode(t, func(t *testing.T, n *pipedNode) {
		time.Sleep(10 * time.Second)
		var finishers []func() net.Conn
		for i := range 10 {
			finishers = append(finishers, n.sendLate(withBody(fmt.Sprintf("PUT /s/%d/v1/shards/%[1]d", i), "", "Idempotency-Key: k")))
		}
		time.Sleep(time.Second)
		began := time.Now()
		for _, finish := range finishers {
			answerOn(t, finish()).ok()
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
			equal(t, "code", decode[toolResponse](write(shard).ok()).code(), readgate.Unavailable)
		}
		nodes.Net.Heal()
		time.Sleep(5 * time.Second)
		n.do("GET "+bobsBudget, "", bearer).ok()
		for _, shard := range shards {
			time.Sleep(100 * time.Millisecond)
			write(shard).ok()
		}
		budget := n.do("GET "+bobsBudget, "", bearer).ok().body
		equal(t, "the budget", budget, "300")
	})
}

func TestPostThatIsRefusedUnreadDatesItsRetryAndNoOtherPost(t *testing.T) {
	for name, framing := range map[string][]string{
		"with a length": nil, "chunked": {"Transfer-Encoding: chunked"}, "waiting to go on": {"Expect: 100-continue"},
	} {
		t.Run(name, func(t *testing.T) {
			withAFollowerToCut(t, func(t *testing.T, nodes *nodetest.Cluster, _, follower int, cut func()) {
				n := pipeNode(t, nodes.Nodes[follower], 0)
				bearer, _ := n.issue(0)
				write := func(shard, key string) answer {
					body := toolCall(1, "write", fmt.Sprintf(`{"shard": %q, "content": %q, "idempotency_key": %q}`, shard, strings.Repeat(key, 100_000), key))
					headers := append([]string{bearer}, framing...)
					if name == "chunked" {
						body = fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(body), body)
					} else {
						headers = append(headers, fmt.Sprint("Content-Length: ", len(body)))
					}
					c := n.dial(head("POST /s/bob/mcp", headers...))
					defer c.Close()
					if name == "waiting to go on" {
						const goOn = "HTTP/1.1 100 Continue\r\n\r\n"
						got, _ := io.ReadAll(io.LimitReader(c, int64(len(goOn))))
						equal(t, "the first answer", string(got), goOn)
					}
					go fmt.Fprint(c, body)
					return answerOn(t, c)
				}
				n.leaveStale(bearer)
				cut()
				time.Sleep(10 * time.Second)
				write("budget", "k")
				nodes.Net.Heal()
				time.Sleep(5 * time.Second)
				n.do("GET "+bobsBudget, "", bearer).ok()
				time.Sleep(100 * time.Millisecond)
				equal(t, "the code of a new write of that length", decode[toolResponse](write("gadget", "n").ok()).code(), "")
				write("budget", "k").ok()
				equal(t, "the budget is the teammate's", n.do("GET "+bobsBudget, "", bearer).ok().body == "300", true)
			})
		})
	}
}

func TestRetryIsDatedByAFirstCopyWhoseGoroutineIsHeldUp(t *testing.T) {
	withOneNode(t, func(t *testing.T, n *pipedNode) {
		n.leaveStale(asAdmin)
		request := head("PUT "+bobsBudget, asAdmin, "Idempotency-Key: k", "Content-Length: 5") + "stale"
		time.Sleep(100 * time.Millisecond)
		finishFirst, read := n.sendLate(request), n.HoldUp()
		time.Sleep(30 * time.Millisecond)
		n.do("GET "+bobsBudget, "", asAdmin).ok()
		time.Sleep(30 * time.Millisecond)
		retry := n.sendLate(request)()
		time.Sleep(30 * time.Millisecond)
		first := finishFirst()
		time.Sleep(time.Millisecond)
		read()
		for _, a := range []answer{answerOn(t, retry), answerOn(t, first)} {
			equal(t, "it names the stale read", strings.Contains(a.body, "stale_read"), true)
		}
	})
}
