package httpapi_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

// A fullNode is a server whose pool of usual work is taken by commits that wait for the stub.
type fullNode struct {
	*stub
	dial             func(string) net.Conn
	arrivals, shared atomic.Int64
	last             atomic.Pointer[gateway.Round]
	fillers          []net.Conn
}

const fillerBytes = 48 << 10

func (n *fullNode) Arrive(time.Time) *gateway.Arrival {
	n.arrivals.Add(1)
	return nil
}

func (n *fullNode) BeginCommit(ctx context.Context, _ *gateway.Round, r gateway.CommitRequest) gateway.Committing {
	r.Sharer.GoAlone()
	_ = admission.From(ctx).Work(ctx, gateway.WorkOf(r.Writes), nil)
	return gateway.Committing{}
}

func (*fullNode) FinishRead(context.Context, *gateway.Reading) (readgate.ShownDocument, error) {
	return readgate.ShownDocument{Version: 7, Exists: true}, nil
}

func (*fullNode) Settle(gateway.Receipt, bool) {}

func (n *fullNode) BeginRead(_ context.Context, round *gateway.Round, _ *gateway.Reading, _ gateway.ReadRequest) error {
	if n.last.Swap(round) == round {
		n.shared.Add(1)
	}
	return nil
}

func (n *fullNode) FinishCommit(context.Context, gateway.Committing) (readgate.Outcome, error) {
	<-n.hold
	return readgate.Outcome{Verdict: readgate.Accepted, Position: 8}, nil
}

func fill(t *testing.T) *fullNode {
	n := &fullNode{stub: newStub()}
	n.hold = make(chan struct{})
	n.dial = servePipes(t, httpapi.Config{Gateway: n, Admission: admission.Config{Cores: 1}})
	for i := range 16 << 20 / (admission.CommitWork + fillerBytes) {
		n.fillers = append(n.fillers, n.put(t, fmt.Sprint("filler", i), fillerBytes))
	}
	synctest.Wait()
	return n
}

func (n *fullNode) put(t *testing.T, session string, bytes int) net.Conn {
	return start(t, n.dial, putHead(session, bytes)+strings.Repeat("x", bytes))
}

// release lets the fillers end, and takes their answers.
func (n *fullNode) release() {
	close(n.hold)
	for _, c := range n.fillers {
		go func() { _, _ = io.Copy(io.Discard, c) }()
	}
}

func allOK(t *testing.T, conns []net.Conn) {
	answers := make(chan answer)
	for _, c := range conns {
		go func() { answers <- answerOn(t, c) }()
	}
	for range conns {
		(<-answers).ok()
	}
}

func TestQueuedCommitsFixTheirArrivalAndHaveNoGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queued = 1000
		n := fill(t)
		n.arrivals.Store(0)
		goroutines, conns := runtime.NumGoroutine(), n.fillers
		for i := range queued {
			conns = append(conns, n.dial(putHead(fmt.Sprint(i), 1)+"x"))
			synctest.Wait()
		}
		if more := runtime.NumGoroutine() - goroutines; more > queued/2 {
			t.Errorf("%d requests that wait have %d goroutines", queued, more)
		}
		equal(t, "arrivals", n.arrivals.Load(), queued)
		close(n.hold)
		allOK(t, conns)
	})
}

func TestQueuedReadsShareRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := fill(t)
		conns := n.fillers
		for i := range 20 {
			conns = append(conns, n.dial(head(fmt.Sprint("GET /s/", i, "/v1/shards/a"))))
			synctest.Wait()
		}
		close(n.hold)
		allOK(t, conns)
		if n.shared.Load() == 0 {
			t.Error("each went to the sequencer alone")
		}
	})
}

func TestQueuedMCPReadsHaveNoGoroutineAndAreRefusedAsToolErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queued, call = 200, `{"jsonrpc":"2.0","id":5,"method":"tools/call","params":{"name":"read","arguments":{"shard":"a"}}}`
		n := fill(t)
		read := func(session int) net.Conn {
			defer synctest.Wait()
			return n.dial(head(fmt.Sprint("POST /s/", session, "/mcp"), fmt.Sprint("Content-Length: ", len(call))) + call)
		}
		if a := answerOn(t, read(0)); a.status != http.StatusOK || !strings.Contains(a.body, `"id":5`) || !strings.Contains(a.body, "overloaded") {
			t.Errorf("a call that waited in vain got %d %s", a.status, a.body)
		}
		n.release()
		n = fill(t)
		goroutines, conns := runtime.NumGoroutine(), []net.Conn{}
		for i := range queued {
			conns = append(conns, read(i))
		}
		if more := runtime.NumGoroutine() - goroutines; more > queued/2 {
			t.Errorf("%d calls that wait have %d goroutines", queued, more)
		}
		n.release()
		for _, c := range conns {
			if a := answerOn(t, c); !strings.Contains(a.body, `version\":7`) {
				t.Errorf("a call that had its turn got %d %s", a.status, a.body)
			}
		}
	})
}

func TestRefusedRequestsKeepTheirConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := fill(t)
		refusedAfter := func(c net.Conn) time.Duration {
			began := time.Now()
			a := answerOn(t, c)
			if a.status != http.StatusTooManyRequests || a.problem.Code != readgate.Overloaded || a.closes || a.header.Get("Retry-After") != "1" {
				t.Errorf("got %d %s with %v", a.status, a.body, a.header)
			}
			return time.Since(began)
		}
		first := n.put(t, "first", 100)
		time.Sleep(2 * time.Second) // for which the queue does not move
		conns := []net.Conn{first, n.put(t, "short", 100), n.put(t, "long", 30<<10), start(t, n.dial, head("GET /s/reader/v1/shards/a"))}
		if waited := 2*time.Second + refusedAfter(first); waited > edge.DefaultTimeout {
			t.Errorf("the request that queued was refused after %v", waited)
		} else if waited += refusedAfter(conns[1]) + refusedAfter(conns[2]) + refusedAfter(conns[3]) - 2*time.Second; waited > edge.DefaultTimeout {
			t.Errorf("the later ones were refused after %v", waited)
		}
		close(n.hold)
		allOK(t, n.fillers)
		for _, c := range conns {
			fmt.Fprint(c, head("GET /s/reader/v1/shards/a"))
			answerOn(t, c).ok()
		}
	})
}

// See journal/bugs/queued-name-like-a-token-crashes.md.
func TestQueuedReadWhoseNameLooksLikeATokenIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := fill(t)
		conns := append(n.fillers, n.dial(head("GET /s/a/v1/shards/rg_"+strings.Repeat("A", 26))))
		synctest.Wait()
		close(n.hold)
		allOK(t, conns)
	})
}
