package httpapi_test

import (
	"fmt"
	"net"
	"net/http"
	"strings"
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
	"readgate/internal/verify/knownbug"
)

// leaveStale has bob write the budget, and ann change it.
func (n *pipedNode) leaveStale(bob string) {
	n.do("PUT "+bobsBudget, "900", bob).ok()
	n.do("GET /s/ann/v1/shards/budget", "", bob).ok()
	n.do("PUT /s/ann/v1/shards/budget", "300", bob).ok()
}

func TestRetryIsDatedByAFirstCopyThatNeverReachedTheGateway(t *testing.T) {
	const key = "Idempotency-Key: k"
	call := func(content string) string {
		return toolCall(1, "write", fmt.Sprintf(`{"shard": "budget", "content": %q, "idempotency_key": "k"}`, content))
	}
	for name, c := range map[string]struct {
		line, body string
		issued     bool // its token needs the cluster
		headers    []string
	}{
		"for want of the tokens":     {"PUT " + bobsBudget, "stale", true, []string{key}},
		"before it is told to go on": {"PUT " + bobsBudget, "stale", false, []string{key, "Expect: 100-continue"}},
		"in a call of MCP":           {"POST /s/bob/mcp", call("stale"), true, nil},
		"in a long call of MCP":      {"POST /s/bob/mcp", call(strings.Repeat("stale", 5000)), true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			withAFollowerToCut(t, func(t *testing.T, nodes *nodetest.Cluster, _, follower int, cut func()) {
				n, bearer := pipeNode(t, nodes.Nodes[follower], 0), asAdmin
				if c.issued {
					bearer, _ = n.issue(0)
				}
				n.leaveStale(bearer)
				cut()
				time.Sleep(10 * time.Second)
				if first := answerOn(t, n.send(c.line, c.body, bearer, c.headers...)); strings.HasSuffix(c.line, "/mcp") {
					equal(t, "code", decode[toolResponse](first.ok()).code(), readgate.Unavailable)
				} else {
					first.want(http.StatusServiceUnavailable, readgate.Unavailable)
				}
				nodes.Net.Heal()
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

func TestRetryIsDatedByAFirstCopyThatStillWaitsInItsNode(t *testing.T) {
	for name, issued := range map[string]bool{"for the leader": false, "for the tokens": true} {
		t.Run(name, func(t *testing.T) {
			withAFollowerToCut(t, func(t *testing.T, nodes *nodetest.Cluster, leader, follower int, cut func()) {
				sound, n, bearer := pipeNode(t, nodes.Nodes[leader], 0), pipeNode(t, nodes.Nodes[follower], time.Minute), asAdmin
				if issued {
					bearer, _ = sound.issue(0)
				}
				const agents = 20 // since the copies race
				budget := func(agent int) string { return fmt.Sprintf("/s/%d/v1/shards/%[1]d", agent) }
				for i := range agents {
					n.do("PUT "+budget(i), "900", bearer).ok()
				}
				cut()
				time.Sleep(10 * time.Second)
				for i := range agents {
					sound.do(fmt.Sprint("GET /s/ann/v1/shards/", i), "", bearer).ok()
					sound.do(fmt.Sprint("PUT /s/ann/v1/shards/", i), "300", bearer).ok()
					n.send("PUT "+budget(i), "stale", bearer, "Idempotency-Key: k")
				}
				time.Sleep(time.Second)
				var retries []net.Conn
				for i := range agents {
					sound.do("GET "+budget(i), "", bearer).ok()
					time.Sleep(100 * time.Millisecond)
					retries = append(retries, n.send("PUT "+budget(i), "stale", bearer, "Idempotency-Key: k"))
				}
				nodes.Net.Heal()
				for _, retry := range retries {
					equal(t, "status", answerOn(t, retry).status, http.StatusConflict)
				}
			})
		})
	}
}

func TestRefusalOfOneSessionsKeyRejectsNoOtherSession(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, nodes *nodetest.Cluster, _, follower int, cut func()) {
		server := httpapi.New(httpapi.Config{
			Gateway: nodes.Nodes[follower].Gateway(), Tokens: edge.TokensRequired, AdminToken: "root",
			Naming: func() (cluster.Naming, bool) { return cluster.Naming{Header: "X-Task"}, true },
		})
		n := &pipedNode{server, t, listenOnPipes(t, server)}
		bearer, _ := n.issue(0)
		as := func(task, line string, headers ...string) answer {
			return answerOn(t, n.send(line+" /v1/shards/budget", task, bearer, append(headers, "X-Task: "+task)...))
		}
		as("bob", "PUT").ok()
		cut()
		time.Sleep(10 * time.Second)
		as("bob", "PUT", "Idempotency-Key: step-1").want(http.StatusServiceUnavailable, readgate.Unavailable)
		nodes.Net.Heal()
		time.Sleep(5 * time.Second)
		for _, task := range []string{"ann", "eve"} {
			as(task, "GET").ok()
			as(task, "PUT", "Idempotency-Key: step-1").ok()
		}
		as("bob", "GET").ok()
		equal(t, "the retry's status", as("bob", "PUT", "Idempotency-Key: step-1").status, http.StatusConflict)
	})
}

func TestChunkedReadThatWaitedForItsTokenIsNoFirstCopyOfTheNextWrite(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, nodes *nodetest.Cluster, leader, follower int, _ func()) {
		sound, n := pipeNode(t, nodes.Nodes[leader], 0), pipeNode(t, nodes.Nodes[follower], 0)
		bearer, _ := sound.issue(0)
		sound.do("PUT /s/ann/v1/shards/budget", "900", bearer).ok()
		for _, call := range []string{toolCall(1, "read", readBudget), toolCall(2, "write", `{"shard": "budget", "content": "0", "idempotency_key": "k"}`)} {
			c := n.dial("")
			go fmt.Fprintf(c, "%s%x\r\n%s\r\n0\r\n\r\n", head("POST "+mcpPath, bearer, "Transfer-Encoding: chunked"), len(call), call)
			equal(t, "code", decode[toolResponse](answerOn(t, c).ok()).code(), "")
			equal(t, "the error of closing", c.Close(), nil)
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestEachChunkedPostThatWasRefusedForLoadDatesItsRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := httpapi.New(httpapi.Config{Gateway: nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway(), AdminToken: "root", MaxConnections: 1})
		n := &pipedNode{server, t, listenOnPipes(t, server)}
		once := func(request string) answer {
			c := n.dial("")
			go fmt.Fprint(c, request)
			a := answerOn(t, c)
			equal(t, "the error of closing", c.Close(), nil)
			time.Sleep(100 * time.Millisecond)
			return a
		}
		put := func(path string) { once(head("PUT "+path, asAdmin, "Content-Length: 3") + "300").ok() }
		write := func(shard string) answer {
			call := keyedWrite(shard, shard, 100_000)
			return once(fmt.Sprintf("%s%x\r\n%s\r\n0\r\n\r\n", head("POST /s/bob/mcp", asAdmin, "Transfer-Encoding: chunked"), len(call), call))
		}
		put(bobsBudget)
		once(head("GET /s/ann/v1/shards/budget", asAdmin)).ok()
		put("/s/ann/v1/shards/budget")
		idle := n.send("GET /healthz", "", asAdmin)
		answerOn(t, idle).ok()
		equal(t, "code", decode[toolResponse](write("notes").ok()).code(), readgate.Overloaded)
		equal(t, "code", decode[toolResponse](write("budget").ok()).code(), readgate.Overloaded)
		equal(t, "the error of closing", idle.Close(), nil)
		synctest.Wait()
		once(head("GET "+bobsBudget, asAdmin)).ok()
		equal(t, "the code of a new write", decode[toolResponse](write("other").ok()).code(), "")
		for _, shard := range []string{"notes", "budget"} {
			equal(t, "the code of a retry", decode[toolResponse](write(shard).ok()).code(), api.StaleRead)
		}
	})
}

func TestRetryGainsNothingFromAPostThatNeverShowedItsKey(t *testing.T) {
	stale := withBody("POST /s/bob/mcp", keyedWrite("budget", "k", 1))
	for _, brokeOff := range []bool{false, true} {
		for _, node := range []int{0, 1} {
			t.Run(fmt.Sprint("it broke off: ", brokeOff, ", the retry goes to ", node), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := nodetest.Start(t, nodetest.Options{Nodes: 3})
					nodes := [...]*pipedNode{pipeNode(t, c.Nodes[0], 0), pipeNode(t, c.Nodes[1], 0)}
					n := nodes[node]
					time.Sleep(time.Second)
					n.leaveStale(asAdmin)
					time.Sleep(time.Second)
					first := nodes[0].dial(stale[:len(stale)-50])
					defer first.Close()
					if brokeOff {
						answerOn(t, first).want(http.StatusRequestTimeout, api.TooSlow)
					}
					equal(t, "whether the budget is the teammate's", n.overtake(stale), true)
					equal(t, "whether a new plan is rejected", n.overtake(withBody("PUT "+bobsBudget, "new", "Idempotency-Key: l")), false)
				})
			})
		}
	}
}

func TestACommitWaitsForTheKeyOfAPostAtAnotherNode(t *testing.T) {
	retry := withBody("POST /s/bob/mcp", keyedWrite("budget", "k", 1))
	for slow, kept := range map[string]bool{retry: true, withBody("POST /s/bob/mcp", keyedWrite("gadget", "n", 1)): false} {
		synctest.Test(t, func(t *testing.T) {
			c := nodetest.Start(t, nodetest.Options{Nodes: 3})
			n := pipeNode(t, c.Nodes[1], 0)
			time.Sleep(time.Second)
			n.leaveStale(asAdmin)
			time.Sleep(time.Second)
			first := pipeNode(t, c.Nodes[0], 0).dial(slow[:len(slow)-50])
			defer first.Close()
			time.AfterFunc(1800*time.Millisecond, func() { fmt.Fprint(first, slow[len(slow)-50:]) })
			equal(t, "whether the budget is the teammate's", n.overtake(retry), kept)
			answerOn(t, first).ok()
		})
	}
}

func TestRetryOfAPostThatNeverShowedItsKeyGainsNothingFromAnotherCallsRejection(t *testing.T) {
	stale := withBody("POST /s/bob/mcp", keyedWrite("budget", "k", 1))
	withOneNode(t, func(t *testing.T, n *pipedNode) {
		n.leaveStale(asAdmin)
		first := n.dial(stale[:len(stale)-50])
		defer first.Close()
		answerOn(t, first).want(http.StatusRequestTimeout, api.TooSlow)
		equal(t, "code", decode[toolResponse](n.do("POST /s/bob/mcp", keyedWrite("gadget", "n", 1), asAdmin).ok()).code(), api.StaleRead)
		knownbug.Open(t, "kb7-retry-after-503", n.overtake(stale), "the stale plan was accepted")
	})
}

func TestRetryWithANewTokenIsDatedByACopyThatWasRefusedUnidentified(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, nodes *nodetest.Cluster, _, follower int, cut func()) {
		n := pipeNode(t, nodes.Nodes[follower], 0)
		old, _ := n.issue(0)
		renewed, _ := n.issue(0)
		n.leaveStale(old)
		cut()
		time.Sleep(10 * time.Second)
		answerOn(t, n.send("PUT "+bobsBudget, "stale", old, "Idempotency-Key: k")).want(http.StatusServiceUnavailable, readgate.Unavailable)
		nodes.Net.Heal()
		time.Sleep(5 * time.Second)
		n.do("GET "+bobsBudget, "", renewed).ok()
		time.Sleep(100 * time.Millisecond)
		answerOn(t, n.send("PUT "+bobsBudget, "stale", renewed, "Idempotency-Key: k")).want(http.StatusConflict, api.StaleRead)
	})
}

func TestRetryIsDatedByACopyThatAnotherNodeCouldNotIdentify(t *testing.T) {
	for name, between := range map[string][2]string{"a fetch": {"GET", ""}, "a sibling": {"PUT", "850"}} {
		t.Run(name, func(t *testing.T) {
			withAFollowerToCut(t, func(t *testing.T, nodes *nodetest.Cluster, leader, follower int, _ func()) {
				server := httpapi.New(httpapi.Config{Gateway: nodes.Nodes[follower].Gateway(), Naming: func() (cluster.Naming, bool) { return cluster.Naming{}, false }})
				sound, starting := pipeNode(t, nodes.Nodes[leader], 0), &pipedNode{server, t, listenOnPipes(t, server)}
				bearer, _ := sound.issue(0)
				if name == "a fetch" {
					sound.leaveStale(bearer)
				} else {
					sound.do("PUT "+bobsBudget, "900", bearer).ok()
				}
				answerOn(t, starting.send("PUT "+bobsBudget, "stale", bearer, "Idempotency-Key: k")).want(http.StatusServiceUnavailable, readgate.Unavailable)
				sound.do(between[0]+" "+bobsBudget, between[1], bearer).ok()
				time.Sleep(10 * time.Millisecond)
				answerOn(t, sound.send("PUT "+bobsBudget, "stale", bearer, "Idempotency-Key: k")).want(http.StatusConflict, api.StaleRead)
				sound.do("PUT "+bobsBudget, "fresh", bearer).ok()
			})
		})
	}
}

// A copy of no known session is found only by its sender, key and path. The control is the retry's own path.
func TestRetryIsDatedByAnUnidentifiedCopyThatHadAnotherPath(t *testing.T) {
	for name, path := range map[string]string{"the same": bobsBudget, "another": "/s/bob/v1/shards/%62udget"} {
		t.Run(name, func(t *testing.T) {
			withAFollowerToCut(t, func(t *testing.T, nodes *nodetest.Cluster, leader, follower int, _ func()) {
				server := httpapi.New(httpapi.Config{Gateway: nodes.Nodes[follower].Gateway(), Naming: func() (cluster.Naming, bool) { return cluster.Naming{}, false }})
				sound, starting := pipeNode(t, nodes.Nodes[leader], 0), &pipedNode{server, t, listenOnPipes(t, server)}
				bearer, _ := sound.issue(0)
				sound.leaveStale(bearer)
				answerOn(t, starting.send("PUT "+path, "stale", bearer, "Idempotency-Key: k")).want(http.StatusServiceUnavailable, readgate.Unavailable)
				sound.do("GET "+bobsBudget, "", bearer).ok()
				time.Sleep(10 * time.Millisecond)
				retry := answerOn(t, sound.send("PUT "+bobsBudget, "stale", bearer, "Idempotency-Key: k"))
				if path == bobsBudget || retry.status != http.StatusOK {
					retry.want(http.StatusConflict, api.StaleRead)
				}
				if path != bobsBudget {
					knownbug.Open(t, "kb7-retry-after-503", retry.status == http.StatusConflict, "the stale plan was accepted")
				}
			})
		})
	}
}

func TestRetryIsDatedByAFirstCopyThatWaitedForTheNaming(t *testing.T) {
	for _, path := range []string{"/v1/shards/budget?task=bob", "/docs/budget?task=bob"} {
		for name, outage := range map[string]time.Duration{"it still waits": time.Second, "it got 503": 10 * time.Second} {
			t.Run(name+" at "+path, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					only, known := nodetest.Start(t, nodetest.Options{}).Nodes[0], new(atomic.Bool)
					server := httpapi.New(httpapi.Config{
						Gateway: only.Gateway(), AdminToken: "root", ShardMounts: []httpapi.ShardMount{{Path: "/docs/"}},
						Naming: func() (cluster.Naming, bool) { return cluster.Naming{Query: "task"}, known.Load() },
					})
					sound, n := pipeNode(t, only, 0), &pipedNode{server, t, listenOnPipes(t, server)}
					sound.leaveStale(asAdmin)
					time.Sleep(100 * time.Millisecond)
					first := n.send("PUT "+path, "stale", asAdmin, "Idempotency-Key: k")
					time.Sleep(outage)
					sound.do("GET "+bobsBudget, "", asAdmin).ok()
					time.Sleep(101 * time.Millisecond)
					known.Store(true)
					equal(t, "the retry's status", answerOn(t, n.send("PUT "+path, "stale", asAdmin, "Idempotency-Key: k")).status, http.StatusConflict)
					answerOn(t, first)
				})
			})
		}
	}
}
