package httpapi_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/server/httpapi"
)

// awaitFiled returns once the server has filed all that has come so far.
func (s *site) awaitFiled() {
	for now := time.Now(); s.FiledThrough().Before(now); {
		time.Sleep(time.Millisecond)
	}
}

// eachStream runs a test with and without TLS. Its gateway holds every request until the test ends.
func eachStream(t *testing.T, test func(t *testing.T, s *site, g *stub, c net.Conn)) {
	for _, name := range []string{"plain", "TLS"} {
		t.Run(name, func(t *testing.T) {
			g := newStub()
			g.hold = make(chan struct{})
			defer close(g.hold)
			var s *site
			var c net.Conn
			if name == "TLS" {
				secure, dial := serveTLS(t, g)
				s, c = secure, dial()
			} else {
				s = serve(t, httpapi.Config{Gateway: g})
				c = s.dial("")
			}
			defer c.Close()
			s.awaitFiled()
			test(t, s, g, c)
		})
	}
}

func TestInputThatCannotBeFiledHoldsBackTheNodesTime(t *testing.T) {
	const half = "PUT /s/bob/v1/shards/plan HTTP/1.1\r\nIdempotency-"
	get := head("GET /s/ann/v1/shards/a")
	for name, pieces := range map[string][]string{
		"half a head":                        {half},
		"half a head behind a request":       {get + half},
		"half a head behind one that waits":  {get, half},
		"a post whose body has not all come": {head("POST /s/bob/mcp", "Content-Type: application/json", "Content-Length: 100") + "{"},
	} {
		t.Run(name, func(t *testing.T) {
			eachStream(t, func(t *testing.T, s *site, g *stub, c net.Conn) {
				for i, piece := range pieces {
					if i > 0 {
						<-g.reads
						s.awaitFiled() // a request that waits holds nothing back by itself
					}
					_, _ = io.WriteString(c, piece)
				}
				// The first sleep outlasts any delay of the packet. A longer second one would do as well.
				time.Sleep(300 * time.Millisecond)
				came := time.Now()
				if time.Sleep(100 * time.Millisecond); s.FiledThrough().After(came) && time.Since(came) < time.Second {
					t.Error("the time has gone past it")
				}
			})
		})
	}
}

func TestNodesTimeMovesOnOnceInputHasBeenFiled(t *testing.T) {
	eachStream(t, func(t *testing.T, s *site, _ *stub, c net.Conn) {
		in := bufio.NewReader(c)
		for _, pieces := range [][]string{{"GET /hea", "lthz HTTP/1.1\r\nHost: localhost\r\n\r\n"}, {"\r\n", head("GET /healthz")}} {
			for _, piece := range pieces {
				_, _ = io.WriteString(c, piece)
			}
			answer, err := http.ReadResponse(in, nil)
			if err != nil {
				t.Fatal(err)
			}
			_, _ = io.Copy(io.Discard, answer.Body)
			s.awaitFiled()
		}
		_, _ = io.WriteString(c, head("PUT /s/bob/v1/shards/plan", "Idempotency-Key: 1", "Content-Length: 2")+"a")
		time.Sleep(20 * time.Millisecond)
		s.awaitFiled() // its only key is in its head
		_ = c.Close()
		time.Sleep(20 * time.Millisecond)
		s.awaitFiled()
	})
}

// A batch of calls leaves the other requests, and so counts as filed, before the gateway has seen its commit.
func TestPostIsInTheTableOnceItCountsAsFiled(t *testing.T) {
	g := newStub()
	g.hold = make(chan struct{})
	defer close(g.hold)
	s := serve(t, httpapi.Config{Gateway: g})
	post := "[" + keyedWrite("a", "k", 1) + "]"
	s.dial(head("POST /s/bob/mcp", fmt.Sprint("Content-Length: ", len(post))) + post)
	<-g.commits
	s.awaitFiled()
	equal(t, "copies", len(g.arrivals.Copies([]arrival.Tag{{ID: readgate.KeyID(readgate.SessionID("bob"), "k")}})), 1)
}
