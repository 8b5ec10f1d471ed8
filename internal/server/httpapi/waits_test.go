package httpapi_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
)

// slowLooks is a real gateway on which a look at a session takes a while, as it does with thousands of reads.
type slowLooks struct {
	*gateway.Gateway
	mu        sync.Mutex
	now, most int
}

func (g *slowLooks) count(more int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.now += more
	g.most = max(g.most, g.now)
}

func (g *slowLooks) Standing(ctx context.Context, name string) (gateway.Standing, error) {
	standing, err := g.Gateway.Standing(ctx, name)
	if err == nil {
		g.count(1)
		time.Sleep(100 * time.Millisecond)
		g.count(-1)
	}
	return standing, err
}

func TestAWaitIsAdmittedLikeAnyLookAtASession(t *testing.T) {
	mostAtOnce := func(query string) (most int) {
		synctest.Test(t, func(t *testing.T) {
			g := &slowLooks{Gateway: nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()}
			dial := servePipes(t, httpapi.Config{Gateway: g})
			began := time.Now()
			var clients sync.WaitGroup
			for range 500 {
				c := start(t, dial, head("GET /s/planner/v1/session"+query))
				clients.Go(func() {
					a := answerOn(t, c)
					if took := time.Since(began); a.status != http.StatusOK && a.status != http.StatusTooManyRequests || took > timing.AnswerWithin {
						t.Errorf("%q got %d after %v", query, a.status, took)
					}
				})
			}
			clients.Wait()
			most = g.most
		})
		return most
	}
	usual := mostAtOnce("")
	for _, query := range []string{"?wait", "?wait=0"} {
		if most := mostAtOnce(query); most > usual {
			t.Errorf("%d looks were in progress with %s, and %d without", most, query, usual)
		}
	}
}

func TestWaitsThatWakeTogetherLookInTheirTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{})
		g, script := &slowLooks{Gateway: c.Nodes[0].Gateway()}, c.Script()
		script.Do("agent get plan")
		dial := servePipes(t, httpapi.Config{Gateway: g})
		const requests = 40
		var conns []net.Conn
		mostAtOnce := func() (most int) {
			for _, conn := range conns {
				answerOn(t, conn).ok()
			}
			most, g.most, conns = g.most, 0, nil
			return most
		}
		for range requests {
			conns = append(conns, start(t, dial, head("GET /s/agent/v1/session")))
		}
		usual := mostAtOnce()
		for range requests {
			conns = append(conns, start(t, dial, head("GET /s/agent/v1/session?wait=300")))
			time.Sleep(time.Second)
		}
		script.Do("owner put plan 1")
		if most := mostAtOnce(); most > usual || usual == requests {
			t.Errorf("%d looks were in progress after the change, and %d without waits", most, usual)
		}
	})
}

func TestWaitsLeaveRoomForOtherRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := servePipes(t, httpapi.Config{Gateway: newStub(), Admission: admission.Config{MemoryBytes: 32 << 20}})
		const room = 2048 // for requests that wait, on that node
		var waits []net.Conn
		for i := range room {
			waits = append(waits, start(t, dial, head(fmt.Sprintf("GET /s/%d/v1/session?wait=300", i))))
			synctest.Wait()
		}
		answerOn(t, start(t, dial, head("GET /s/other/v1/shards/a"))).ok()
		answerOn(t, waits[0]).want(http.StatusTooManyRequests, readgate.Overloaded)
		began := time.Now()
		answerOn(t, waits[room-1]).ok()
		equal(t, "whether the latest waited", time.Since(began) > 299*time.Second, true)
	})
}

// watchOnEach starts a wait for one session on each node, and returns the answers as they come.
func watchOnEach(t *testing.T, c *nodetest.Cluster, nodes ...int) <-chan string {
	answers := make(chan string, len(nodes))
	for _, i := range nodes {
		conn := start(t, servePipes(t, httpapi.Config{Gateway: c.Nodes[i].Gateway()}), head("GET /s/agent/v1/session?wait=300"))
		go func() { answers <- answerOn(t, conn).body }()
	}
	return answers
}

func wantDoom(t *testing.T, answers <-chan string, after string) {
	t.Helper()
	if len(answers) < cap(answers) {
		t.Errorf("%d waits had ended after %s", len(answers), after)
	}
	for range cap(answers) {
		if body := <-answers; !strings.Contains(body, `"stale":true`) && !strings.Contains(body, `"pruned":true`) {
			t.Errorf("after %s a wait got %s", after, body)
		}
	}
}

func TestAWaitEndsSoonAfterAChangeOnEveryNode(t *testing.T) {
	for _, changes := range [][]string{
		{"owner put docs/plan 2"}, {"owner put docs/new 1"}, {"agent get one-too-many"},
		{"agent reset", "agent get later", "other put later 1"},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := nodetest.Start(t, nodetest.Options{Nodes: 6, MaxReads: 2})
			script := c.Script()
			for _, line := range []string{"owner put docs/plan 1", "agent get docs/plan", "agent list docs/"} {
				script.Do(line)
			}
			answers := watchOnEach(t, c, 0, 1, 2, 3, 4, 5)
			script.Do("other put elsewhere 1")
			for _, change := range changes {
				if time.Sleep(10 * time.Second / time.Duration(len(changes))); len(answers) > 0 {
					t.Fatalf("%d waits ended with nothing stale", len(answers))
				}
				script.Do(change)
			}
			time.Sleep(300 * time.Millisecond)
			wantDoom(t, answers, fmt.Sprint(changes))
		})
	}
}

func TestAWaitEndsOnceACutoffHasPrunedItsSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 6, Configure: func(cfg *node.Config) { cfg.SessionBytes, cfg.CheckpointEvery = 1, 2*time.Second }})
		script := c.Script()
		script.Run("agent get docs/plan => v0 absent")
		answers := watchOnEach(t, c, 0, 1, 2, 3, 4, 5)
		script.Run("sleep 100ms \n agent reads => docs/plan:v0")
		for script.Do("agent reads") != "pruned" {
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Second)
		wantDoom(t, answers, "a cutoff")
	})
}

func TestAWaitOutlastsAnotherNode(t *testing.T) {
	for _, after := range []int{0, 4} { // the leader, and another
		synctest.Test(t, func(t *testing.T) {
			c := nodetest.Start(t, nodetest.Options{Nodes: 6})
			script := c.Script()
			script.Do("agent get plan")
			lost := (c.Leader() + after) % 6
			answers := watchOnEach(t, c, slices.Delete([]int{0, 1, 2, 3, 4, 5}, lost, lost+1)...)
			time.Sleep(time.Second)
			c.Crash(lost)
			script.Do("owner put plan 1")
			time.Sleep(500 * time.Millisecond)
			wantDoom(t, answers, fmt.Sprint("the loss of node ", lost))
		})
	}
}

// countedLooks is a real gateway that counts the looks at sessions.
type countedLooks struct {
	*gateway.Gateway
	looks atomic.Int32
}

func (g *countedLooks) Standing(ctx context.Context, name string) (gateway.Standing, error) {
	g.looks.Add(1)
	return g.Gateway.Standing(ctx, name)
}

func TestAWaitLooksOnlyAfterItsOwnEventsAndHoldsNoWorkBetween(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{})
		g, script := &countedLooks{Gateway: c.Nodes[0].Gateway()}, c.Script()
		script.Do("agent get plan")
		time.Sleep(time.Second)
		dial := servePipes(t, httpapi.Config{Gateway: g})
		const waits = 100 // whose looks are many times the session's share of work
		for range waits {
			start(t, dial, head("GET /s/agent/v1/session?wait=300"))
			time.Sleep(50 * time.Millisecond)
		}
		for i := range 50 {
			script.Do(fmt.Sprint("other put elsewhere ", i))
			time.Sleep(100 * time.Millisecond)
		}
		equal(t, "the looks", g.looks.Load(), waits)
		began := time.Now()
		answerOn(t, start(t, dial, head("GET /s/agent/v1/session"))).ok()
		equal(t, "whether another look had to queue", time.Since(began) > 100*time.Millisecond, false)
	})
}
