package edge

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate"

	"readgate/internal/net/socket"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
)

type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if c, open := <-l; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error { close(l); return nil }
func (pipeListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv6loopback} }

// bareFront is all that a protocol needs to read, commit and wait.
func bareFront(h *http1.Header, t *Target) Route {
	shard, isShard := strings.CutPrefix(t.Path, ShardsPath)
	switch {
	case !isShard:
		return Route{Kind: KindSession, Serve: func(x *Exchange) *api.Problem {
			return x.AwaitStale(3*time.Second, func(*Exchange, api.Memory) *api.Problem { return api.Absent("") })
		}}
	case h.IsGet():
		return Route{Kind: KindRead, Serve: func(x *Exchange) *api.Problem {
			return x.Read(Read{Shard: shard, Show: func(*Exchange, readgate.ShownDocument) *api.Problem { return api.Absent(shard) }})
		}}
	}
	return Route{Kind: KindCommit, Serve: func(x *Exchange) *api.Problem {
		body, p := x.ReadBody(readgate.MaxShardBytes)
		if p != nil {
			return p
		}
		return x.Commit(Intent{Writes: []readgate.Write{{Shard: shard, Content: body}}, Show: func(x *Exchange, at readgate.Position) {
			x.BeginAccepted(http.StatusNoContent, at)
			x.Send("", nil)
		}})
	}}
}

// Each of these requests has to wait for something of its own. They share one batch with
// two plain reads, which must not wait with them.
func TestRequestThatWaitsHoldsUpNoOtherInItsBatch(t *testing.T) {
	const plain = "GET /s/plain/v1/shards/a HTTP/1.1\r\nHost: localhost\r\n\r\n"
	for name, slow := range map[string]string{
		"for its head":     "GET /s/slow/v1/sha",
		"for its body":     "PUT /s/slow/v1/shards/b HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\nx",
		"for its client":   "GET /s/slow/v1/shards/a HTTP/1.1\r\nHost: localhost\r\n\r\n",
		"for a stale read": "GET /s/slow/v1/session?wait HTTP/1.1\r\nHost: localhost\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := nodetest.Start(t, nodetest.Options{}).Nodes[0]
				s := New(Config{Gateway: n.Gateway(), Tokens: TokensOptional, Match: bareFront})
				ln, polled := make(pipeListener), make(chan any)
				s.http1 = http1.New(http1.Config{ // whose connections wait for the test to batch them
					Own: s.own, MaxConnections: 3, Pacing: socket.Pacing{Ready: func(owners []any, _ time.Time) { polled <- owners[0] }},
				})
				go func() { _ = s.Serve(ln) }()
				defer func() { _ = s.Shutdown(t.Context()) }()
				var clients []net.Conn
				var ready []any
				for _, request := range []string{plain, slow, plain} {
					client, server := net.Pipe()
					defer client.Close()
					ln <- server
					_, _ = io.WriteString(client, request)
					clients, ready = append(clients, client), append(ready, <-polled)
				}
				began := time.Now()
				s.serveReady(ready, time.Now())
				for _, client := range []net.Conn{clients[0], clients[2]} {
					answer, err := http.ReadResponse(bufio.NewReader(client), nil)
					if err != nil || answer.StatusCode != http.StatusNotFound || time.Since(began) > time.Second {
						t.Fatalf("got %v, %v after %v", answer, err, time.Since(began))
					}
					_, _ = io.Copy(io.Discard, answer.Body)
				}
			})
		})
	}
}
