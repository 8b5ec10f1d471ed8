package httpapi_test

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

// pipeSite serves a gateway on pipes, inside testing/synctest. No stall can change a verdict there, since the clock is fake.
func pipeSite(t *testing.T, g api.Gateway) *s3Site {
	server, ln := httpapi.New(httpapi.Config{Gateway: g, Tokens: edge.TokensOptional, AdminToken: "root"}), make(pipes)
	go func() { _ = server.Serve(ln) }()
	client := &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		here, there := net.Pipe()
		closed := new(atomic.Bool)
		ln <- pipeEnd{there, closed}
		return pipeEnd{here, closed}, nil
	}}}
	t.Cleanup(func() {
		client.CloseIdleConnections()
		_ = server.Shutdown(context.Background())
	})
	return &s3Site{&site{Server: server, t: t, url: "http://localhost", client: client}}
}

// A pipeEnd lets socket.HungUp see that its pipe has been closed.
type pipeEnd struct {
	net.Conn
	closed *atomic.Bool
}

func (p pipeEnd) Close() error {
	p.closed.Store(true)
	return p.Conn.Close()
}

func (p pipeEnd) Control(func(fd uintptr)) error {
	if p.closed.Load() {
		return net.ErrClosed
	}
	return nil
}
