package httpapi_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

const cancelFirst = `{"jsonrpc": "2.0", "method": "notifications/cancelled", "params": {"requestId": 1}}`

func TestANoticeOutlastsAnOutageThatHidesItsToken(t *testing.T) {
	for _, revoked := range []bool{false, true} {
		long := strings.Replace(cancelFirst, `"params": {`, `"params": {"reason": "`+strings.Repeat("x", 3000)+`", `, 1)
		batch := fmt.Sprintf("[%s, %s]", toolCall(2, "read", readBudget), cancelFirst)
		for framing, body := range map[string]string{
			fmt.Sprint("Content-Length: ", len(long)):        long,
			fmt.Sprint("Content-Length: ", len(batch)):       batch,
			fmt.Sprint("Content-Length: ", len(cancelFirst)): cancelFirst,
			"Transfer-Encoding: chunked":                     fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(cancelFirst), cancelFirst),
		} {
			t.Run(fmt.Sprint(framing, ", revoked: ", revoked), func(t *testing.T) {
				withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, cut func()) {
					sound, cutOff := pipeNode(t, c.Nodes[leader], 0), pipeNode(t, c.Nodes[follower], 0)
					bearer, _ := sound.issue(0)
					sender, revoke := sound.issue(0)
					sound.do("PUT /s/mate/v1/shards/budget", "900", bearer).ok()
					sound.do("POST /s/a/mcp", toolCall(1, "read", readBudget), bearer).ok()
					cutOff.do("GET /s/a/v1/session", "", sender).ok()
					if cut(); revoked {
						revoke()
					}
					time.Sleep(access.MaxTableAge)
					answerOn(t, cutOff.dial(head("POST /s/a/mcp", sender, framing)+body)).want(503, readgate.Unavailable)
					time.Sleep(time.Minute)
					c.Net.Heal()
					time.Sleep(5 * time.Second)
					if write := sound.do("PUT /s/a/v1/shards/budget", "850", bearer); revoked {
						write.ok()
					} else {
						write.want(409, api.UnreadTarget)
					}
				})
			})
		}
	}
}

func TestANoticeOutlastsTheStartOfItsNode(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, _ func()) {
		var started atomic.Bool
		server := httpapi.New(httpapi.Config{Gateway: c.Nodes[follower].Gateway(), AdminToken: "root", Naming: func() (cluster.Naming, bool) {
			return cluster.Naming{}, started.Load()
		}})
		sound, starting := pipeNode(t, c.Nodes[leader], 0), &pipedNode{server, t, listenOnPipes(t, server)}
		sound.do("PUT /s/mate/v1/shards/budget", "900", asAdmin).ok()
		sound.do("POST /s/a/mcp", toolCall(1, "read", readBudget), asAdmin).ok()
		write := decode[toolResponse](starting.do("POST /s/a/mcp", toolCall(2, "write", writePlan), asAdmin).ok())
		if write.code() != readgate.Unavailable || strings.Contains(write.text(), "did nothing") { // it may be a proxy's repeat
			t.Errorf("a write got %s", write.text())
		}
		starting.do("POST /s/a/mcp", cancelFirst, asAdmin).want(503, readgate.Unavailable)
		started.Store(true)
		time.Sleep(time.Second)
		sound.do("PUT /s/a/v1/shards/budget", "850", asAdmin).want(409, api.UnreadTarget)
	})
}

func TestAnOutageThatHidesItsTokenIsAToolError(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, cut func()) {
		cutOff := pipeNode(t, c.Nodes[follower], 0)
		bearer, _ := pipeNode(t, c.Nodes[leader], 0).issue(0)
		cut()
		for _, size := range []int{1, 50 << 10, 1 << 20} {
			began := time.Now()
			call := toolCall(1, "write", fmt.Sprintf(`{"shard": "a", "content": %q}`, strings.Repeat("x", size)))
			equal(t, "code", decode[toolResponse](cutOff.do("POST /s/a/mcp", call, bearer).ok()).code(), readgate.Unavailable)
			equal(t, "whether it came in time", time.Since(began) < 4*time.Second, true)
		}
		batch := fmt.Sprintf(`[%s, {"jsonrpc": "2.0", "id": 2, "method": "ping"}]`, toolCall(1, "read", readBudget))
		got := decode[[]struct {
			ID     int
			Result struct{ IsError bool }
			Error  struct{ Data api.Problem }
		}](cutOff.do("POST /s/a/mcp", batch, bearer).ok())
		if len(got) != 2 || !got[0].Result.IsError || got[1].ID != 2 || got[1].Error.Data.Code != readgate.Unavailable {
			t.Errorf("the batch got %+v", got)
		}
	})
}

func TestARefusalForLoadIsAToolError(t *testing.T) {
	busy := serve(t, httpapi.Config{Gateway: newStub(), Timeout: time.Minute, MaxConnections: 1})
	busy.dial(head("GET /healthz")).answer().ok()
	busy.call(1, "write", writePlan, readgate.Overloaded)
	busy.call(2, "read", readBudget, readgate.Overloaded)

	pings := "[" + strings.Repeat(`{"id": 1, "method": "ping"},`, 255) + `{"id": 1, "method": "ping"}]`
	if size := len(busy.postMCP(pings).body); size > len(pings) { // nothing is charged for it
		t.Errorf("the refusal of %d bytes has %d", len(pings), size)
	}

	large := fmt.Sprintf(`{"shard": "a", "content": %q}`, strings.Repeat("x", 50<<10))
	busy.call(4, "write", large, readgate.Overloaded)
	asTheSDKsDo := `{"method":"tools/call","params":{"name":"write","arguments":` + large + `},"jsonrpc":"2.0","id":6}`
	got := decode[toolResponse](busy.postMCP(asTheSDKsDo).ok())
	equal(t, "ID", got.ID, 6)
	equal(t, "code", got.code(), readgate.Overloaded)

	busy.postMCP(`{"jsonrpc": "2.0", "method": "notifications/initialized"}`).want(202, "")

	for name, post := range map[string]string{
		"a large batch": "[" + asTheSDKsDo + "]", "a long batch": pings,
		"a batch with a notification": fmt.Sprintf("[%s, %s]", toolCall(7, "read", readBudget), cancelFirst),
	} {
		status := busy.postMCP(post).status
		knownbug.Open(t, "mcp-refusal-kills-python-agent", status < 300, "%s got the status %d", name, status)
	}
}

// sendWhenAsked posts to a node in an outage, as a client that waits for 100 Continue.
func (n *pipedNode) sendWhenAsked(post, bearer string) answer {
	c := n.dial(head("POST /s/a/mcp", bearer, "Expect: 100-continue", fmt.Sprint("Content-Length: ", len(post))))
	defer c.Close()
	asked := make([]byte, len("HTTP/1.1 100 Continue\r\n\r\n"))
	if _, err := io.ReadFull(c, asked); err != nil || !strings.Contains(string(asked), " 100 ") {
		n.t.Fatalf("got %q, %v", asked, err)
	}
	fmt.Fprint(c, post)
	return answerOn(n.t, c)
}

func TestAnOutageIsAToolErrorForAPostThatWaitsToBeAskedFor(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, _, follower int, cut func()) {
		cutOff := pipeNode(t, c.Nodes[follower], 0)
		cut()
		for _, size := range []int{1, 50 << 10} {
			equal(t, "code", decode[toolResponse](cutOff.sendWhenAsked(keyedWrite("a", "k", size), asAdmin).ok()).code(), readgate.Unavailable)
		}
	})
}

var longNotice = strings.Replace(cancelFirst, `"params": {`, `"params": {"reason": "`+strings.Repeat("x", 3000)+`", `, 1)

func TestWhichNoticesAFullNodeTakes(t *testing.T) {
	for name, outage := range map[string]bool{"a short one in an outage": true, "a long one": false} {
		t.Run(name, func(t *testing.T) {
			withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, cut func()) {
				server := httpapi.New(httpapi.Config{Gateway: c.Nodes[follower].Gateway(), Tokens: edge.TokensRequired, AdminToken: "root", MaxConnections: 1})
				sound, full := pipeNode(t, c.Nodes[leader], 0), &pipedNode{server, t, listenOnPipes(t, server)}
				bearer, _ := sound.issue(0)
				sound.do("PUT /s/mate/v1/shards/budget", "900", bearer).ok()
				sound.do("POST /s/a/mcp", toolCall(1, "read", readBudget), bearer).ok()
				full.do("GET /healthz", "", bearer).ok()
				if !outage {
					full.do("POST /s/a/mcp", longNotice, bearer).want(429, readgate.Overloaded)
					sound.do("POST /s/b/mcp", toolCall(1, "read", readBudget), bearer).ok()
					full.do("POST /s/b/mcp", cancelFirst+strings.Repeat(" ", 100_000), bearer).want(429, readgate.Overloaded)
					sound.do("POST /s/c/mcp", toolCall(1, "read", readBudget), bearer).ok()
					full.do("POST /s/c/mcp", strings.Repeat(" ", 50_000)+cancelFirst+strings.Repeat(" ", 50_000), bearer).want(429, readgate.Overloaded)
					time.Sleep(10 * time.Second)
					sound.do("PUT /s/c/v1/shards/budget", "850", bearer).want(409, api.UnreadTarget)
					sound.do("PUT /s/a/v1/shards/budget", "850", bearer).want(409, api.UnreadTarget)
					sound.do("PUT /s/b/v1/shards/budget", "850", bearer).want(409, api.UnreadTarget)
					return
				}
				cut()
				time.Sleep(access.MaxTableAge)
				full.do("POST /s/a/mcp", cancelFirst, bearer).want(503, readgate.Unavailable)
				c.Net.Heal()
				time.Sleep(10 * time.Second)
				sound.do("PUT /s/a/v1/shards/budget", "850", bearer).want(409, api.UnreadTarget)
			})
		})
	}
}

func TestWhichNoticesOutlastAnOutage(t *testing.T) {
	for name, send := range map[string]func(n *pipedNode, bearer string) answer{
		"one that waits to be asked for":        func(n *pipedNode, bearer string) answer { return n.sendWhenAsked(cancelFirst, bearer) },
		"a long one that waits to be asked for": func(n *pipedNode, bearer string) answer { return n.sendWhenAsked(longNotice, bearer) },
		"one after 1,024 others": func(n *pipedNode, bearer string) answer {
			for range 1024 / 64 {
				var others []net.Conn
				for range 64 {
					others = append(others, n.send("POST /s/b/mcp", cancelFirst, bearer))
				}
				for _, other := range others {
					answerOn(n.t, other).want(503, readgate.Unavailable)
				}
			}
			return n.do("POST /s/a/mcp", cancelFirst, bearer)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withAFollowerToCut(t, func(t *testing.T, nodes *nodetest.Cluster, leader, follower int, cut func()) {
				sound, cutOff := pipeNode(t, nodes.Nodes[leader], 0), pipeNode(t, nodes.Nodes[follower], 0)
				bearer, _ := sound.issue(0)
				sound.do("PUT /s/mate/v1/shards/budget", "900", bearer).ok()
				sound.do("POST /s/a/mcp", toolCall(1, "read", readBudget), bearer).ok()
				cut()
				time.Sleep(access.MaxTableAge)
				send(cutOff, bearer).want(503, readgate.Unavailable)
				nodes.Net.Heal()
				time.Sleep(10 * time.Second)
				sound.do("PUT /s/a/v1/shards/budget", "850", bearer).want(409, api.UnreadTarget)
			})
		})
	}
}

func TestPostsThatCannotBeIdentifiedLeaveRoomForOperators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := servePipes(t, httpapi.Config{
			Gateway: newStub(), Admission: smallNode, Status: func() any { return nil },
			Naming: func() (cluster.Naming, bool) { return cluster.Naming{}, false },
		})
		for range 300 {
			defer dial(head("POST /s/a/mcp", "Content-Length: 20000")).Close()
		}
		time.Sleep(edge.DefaultTimeout + time.Second) // they are now being read
		answerOn(t, dial(head("GET /v1/cluster"))).ok()
	})
}

func TestACommitWaitsForTheNoticeThatItsNodeKept(t *testing.T) {
	for name, write := range map[string][2]string{
		"a PUT":          {"PUT /s/a/v1/shards/budget", "850"},
		"a call of MCP":  {"POST /s/a/mcp", keyedWrite("budget", "k", 3)},
		"one in a batch": {"POST /s/a/mcp", "[" + keyedWrite("budget", "k", 3) + "]"},
	} {
		t.Run(name, func(t *testing.T) {
			withAKeptNotice(t, time.Second, func(_, keeping *pipedNode, bearer string) {
				keeping.do(write[0], write[1], bearer)
				equal(keeping.t, "the budget", keeping.do("GET /s/a/v1/shards/budget", "", bearer).ok().body, "900")
				keeping.do("PUT /s/a/v1/shards/budget", "850", bearer).ok()
			})
		})
	}
}

func TestACommitIsRejectedInTimeThoughItsKeptNoticeIsHeldUp(t *testing.T) {
	withAKeptNotice(t, time.Minute, func(_, keeping *pipedNode, bearer string) {
		began := time.Now()
		keeping.do("PUT /s/a/v1/shards/budget", "850", bearer).want(409, api.UnreadTarget)
		equal(keeping.t, "whether it came in time", time.Since(began) < 4*time.Second, true)
	})
}

func TestAKeptNoticeHoldsOnlyItsSendersCommits(t *testing.T) {
	withAKeptNotice(t, time.Second, func(_, keeping *pipedNode, bearer string) {
		began := time.Now()
		keeping.do("PUT /s/b/v1/shards/new", "x", bearer).ok()
		keeping.do("POST /s/a/mcp", toolCall(2, "read", readBudget), bearer).ok()
		keeping.do("POST /s/a/mcp", cancelFirst, bearer).want(202, "")
		equal(keeping.t, "whether they waited", time.Since(began) > 500*time.Millisecond, false)
	})
}

func TestNoCommitOvertakesAKeptNotice(t *testing.T) {
	for _, how := range []string{"at another node", "with another token", "at another node, with another token"} {
		t.Run(how, func(t *testing.T) {
			withAKeptNotice(t, time.Second, func(sound, n *pipedNode, bearer string) {
				if strings.Contains(how, "token") {
					bearer, _ = sound.issue(0)
				}
				if strings.Contains(how, "node") {
					n = sound
				}
				n.do("PUT /s/a/v1/shards/budget", "850", bearer).want(409, api.UnreadTarget)
			})
		})
	}
}

// withAKeptNotice has session a cancel its read of the budget at a node that has just started.
// The test begins when that node can identify requests, and the notice is held up for about hold.
func withAKeptNotice(t *testing.T, hold time.Duration, test func(sound, keeping *pipedNode, bearer string)) {
	withAFollowerToCut(t, func(t *testing.T, c *nodetest.Cluster, leader, follower int, _ func()) {
		var started, holding atomic.Bool
		server := httpapi.New(httpapi.Config{Gateway: c.Nodes[follower].Gateway(), AdminToken: "root", Naming: func() (cluster.Naming, bool) {
			if holding.CompareAndSwap(true, false) {
				started.Store(true)
				time.Sleep(hold)
			}
			return cluster.Naming{}, started.Load()
		}})
		sound, keeping := pipeNode(t, c.Nodes[leader], 0), &pipedNode{server, t, listenOnPipes(t, server)}
		bearer, _ := sound.issue(0)
		sound.do("PUT /s/mate/v1/shards/budget", "900", bearer).ok()
		sound.do("POST /s/a/mcp", toolCall(1, "read", readBudget), bearer).ok()
		keeping.do("POST /s/a/mcp", cancelFirst, bearer).want(503, readgate.Unavailable)
		synctest.Wait()
		holding.Store(true) // only the notice is asking
		time.Sleep(300 * time.Millisecond)
		test(sound, keeping, bearer)
		time.Sleep(hold)
	})
}

func TestUnknownTokensLeaveRoomForOtherNotices(t *testing.T) {
	withAFollowerToCut(t, func(t *testing.T, nodes *nodetest.Cluster, leader, follower int, cut func()) {
		sound, cutOff := pipeNode(t, nodes.Nodes[leader], 0), pipeNode(t, nodes.Nodes[follower], 0)
		bearer, _ := sound.issue(0)
		sound.do("PUT /s/mate/v1/shards/budget", "900", bearer).ok()
		cutOff.do("POST /s/a/mcp", toolCall(1, "read", readBudget), bearer).ok()
		cut()
		time.Sleep(access.MaxTableAge)
		for range 1024 / 64 {
			var others []net.Conn
			for range 64 {
				others = append(others, cutOff.send("POST /s/b/mcp", cancelFirst, bearer+"x"))
			}
			for _, other := range others {
				answerOn(t, other).want(503, readgate.Unavailable)
			}
		}
		cutOff.do("POST /s/a/mcp", cancelFirst, bearer).want(503, readgate.Unavailable)
		nodes.Net.Heal()
		time.Sleep(10 * time.Second)
		sound.do("PUT /s/a/v1/shards/budget", "850", bearer).want(409, api.UnreadTarget)
	})
}
