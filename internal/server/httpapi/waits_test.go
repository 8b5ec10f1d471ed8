package httpapi_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/gateway"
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

func TestWaitsLeaveRoomForOtherRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := servePipes(t, httpapi.Config{Gateway: newStub(), Admission: smallNode})
		const room = 2048 // for requests, on that node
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
