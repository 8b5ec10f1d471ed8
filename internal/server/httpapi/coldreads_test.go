package httpapi_test

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
)

// loners counts the times that a gateway's reads leave their batches. Each such read is announced in a packet of its own.
type loners struct {
	*gateway.Gateway
	count atomic.Int64
}

type loner struct {
	gateway.Sharer
	count *atomic.Int64
}

func (l loner) GoAlone() {
	l.count.Add(1)
	l.Sharer.GoAlone()
}

func (l *loners) BeginRead(ctx context.Context, round *gateway.Round, r *gateway.Reading, request gateway.ReadRequest) error {
	request.Sharer = loner{request.Sharer, &l.count}
	return l.Gateway.BeginRead(ctx, round, r, request)
}

// The first reads are sent back for want of a guess. The gateway learns from that, and has the last ones wait for theirs.
func TestReadsOfWhatTheWindowHasForgottenStayInBatches(t *testing.T) {
	readInBatches(t, http.MethodHead, func(cfg *node.Config) { cfg.WindowSize = 1 })
}

// Each has to know that it replaces nothing.
func TestFirstFetchesOfSessionsStayInBatches(t *testing.T) { readInBatches(t, http.MethodGet, nil) }

func readInBatches(t *testing.T, method string, configure func(*node.Config)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const waves, reads = 4, 50
		c := nodetest.Start(t, nodetest.Options{Nodes: 12, Configure: configure})
		c.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond})
		notes := gateway.CommitRequest{Session: "writer"}
		for i := range waves * reads {
			notes.Writes = append(notes.Writes, readgate.Write{Shard: fmt.Sprint("note", i), Content: make([]byte, i+1)})
		}
		later := gateway.CommitRequest{Session: "later", Writes: []readgate.Write{{Shard: "a", Content: []byte("a")}, {Shard: "b", Content: []byte("b")}}}
		for _, request := range []gateway.CommitRequest{notes, later} {
			if outcome, err := c.Nodes[11].Gateway().Commit(t.Context(), request); err != nil || outcome.Verdict != readgate.Accepted {
				t.Fatalf("got %+v, %v", outcome, err)
			}
		}
		time.Sleep(time.Second)

		g := &loners{Gateway: c.Nodes[0].Gateway()} // a member holds no shard
		dial := servePipes(t, httpapi.Config{Gateway: g})
		for wave := range waves {
			g.count.Store(0)
			conns := make([]net.Conn, reads)
			for i := range conns {
				conns[i] = start(t, dial, head(fmt.Sprintf("%s /s/reader%[2]d/v1/shards/note%[2]d", method, wave*reads+i)))
			}
			for i, conn := range conns {
				resp, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: method})
				equal(t, "length", answerOf(t, resp, err).ok().header.Get("Content-Length"), fmt.Sprint(wave*reads+i+1))
			}
			if synctest.Wait(); g.count.Load() > 0 {
				t.Errorf("wave %d: %d reads left their batches %d times", wave, reads, g.count.Load())
			}
		}
	})
}
