package httpapi_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

func TestReadIsSettledOnlyOnceItsAnswerIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newStub()
		dial := servePipes(t, httpapi.Config{Gateway: g})
		for _, listens := range []bool{true, false} {
			c := dial(head("GET /s/a/v1/shards/a"))
			synctest.Wait()
			equal(t, "settled before the write", len(g.settled), 0)
			equal(t, "announced before the write", g.announced.Load(), 0)
			if listens {
				answerOn(t, c).ok()
			}
			c.Close()
			equal(t, "delivered", <-g.settled, listens)
			equal(t, "announced", g.announced.Swap(0) == 1, listens)
		}
	})
}

// A finishing stub says when the server has begun to wait for a commit. Only then may another goroutine call its HungUp.
type finishing struct {
	*stub
	waiting chan struct{}
}

func (g finishing) FinishCommit(ctx context.Context, c gateway.Committing) (readgate.Outcome, error) {
	sharer, _ := g.sharers.LoadAndDelete(ctx)
	sharer.(gateway.Sharer).GoAlone()
	close(g.waiting)
	return g.stub.FinishCommit(ctx, c)
}

func TestHangingUpIsSeenBeforeTheWrite(t *testing.T) {
	for _, secure := range []bool{false, true} {
		g := finishing{newStub(), make(chan struct{})}
		g.hold = make(chan struct{})
		cfg, dial := httpapi.Config{Gateway: g}, net.Dial
		if secure {
			var client *tls.Config
			cfg.TLS, client = testTLS()
			dial = (&tls.Dialer{Config: client}).Dial
		}
		s := serve(t, cfg)
		var conns []net.Conn
		for _, request := range []string{head("GET /s/a/v1/shards/a"), head("DELETE /s/a/v1/shards/a")} {
			c, err := dial("tcp", s.addr)
			if err != nil {
				t.Fatal(err)
			}
			fmt.Fprint(c, request)
			conns = append(conns, c)
		}
		<-g.reads
		commit := <-g.commits
		<-g.waiting
		equal(t, "hung up while waiting", commit.HungUp(), false)
		for _, c := range conns { // the reader's first
			c.Close()
		}
		for !commit.HungUp() {
			time.Sleep(time.Millisecond)
		}
		close(g.hold)
		equal(t, "delivered", <-g.settled, false)
		equal(t, "announced", g.announced.Load(), 0)
	}
}

func TestAbandonedAnswerIsNotDeliveredToTheKernelsBuffer(t *testing.T) {
	g := newStub()
	g.content = make([]byte, 1<<20)
	w := serve(t, httpapi.Config{Gateway: g}).dial(head("GET /s/a/v1/shards/a"))
	if _, err := w.in.ReadByte(); err != nil {
		t.Fatal(err)
	}
	time.Sleep(100 * time.Millisecond) // for the kernel to take all that it will
	w.Close()
	equal(t, "delivered", <-g.settled, false)
	equal(t, "announced", g.announced.Load(), 0)
}

func TestLargeAnswerIsAnnouncedAndArrivesWhole(t *testing.T) {
	g := newStub()
	g.content = bytes.Repeat([]byte("0123456789"), 100_000)
	got := serve(t, httpapi.Config{Gateway: g}).do("GET", "/s/a/v1/shards/a", "").ok()
	equal(t, "whole", got.body == string(g.content), true)
	equal(t, "delivered", <-g.settled, true)
	equal(t, "announced", g.announced.Load(), 1)
}

func TestFailedReadIsNotSettled(t *testing.T) {
	g := newStub()
	g.err = context.DeadlineExceeded
	s := serve(t, httpapi.Config{Gateway: g})
	w := s.dial(head("GET /s/a/v1/shards/a") + head("GET /healthz"))
	w.answer().want(503, readgate.Unavailable)
	w.answer().ok()
	equal(t, "settled", len(g.settled), 0)
}

func TestSlowClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newStub()
		dial := servePipes(t, httpapi.Config{Gateway: g})
		put := head("PUT /s/a/v1/shards/a", "Content-Length: 100")
		for _, stalled := range []string{"GET /s/a/v1/sh", put + "half"} {
			began := time.Now()
			answerOn(t, dial(stalled)).want(408, api.TooSlow)
			equal(t, "wait", time.Since(began), 4*time.Second)
		}

		trickle := func(gap time.Duration) answer {
			c := dial(put)
			go func() {
				for range 100 {
					time.Sleep(gap)
					if _, err := c.Write([]byte("x")); err != nil {
						return
					}
				}
			}()
			return answerOn(t, c)
		}
		trickle(100 * time.Millisecond).ok()
		trickle(time.Second).want(408, api.TooSlow)

		dial(head("GET /s/a/v1/shards/a")) // and never listen
		equal(t, "delivered", <-g.settled, false)

		thinker := dial(head("GET /healthz"))
		for range 5 {
			answerOn(t, thinker).ok()
			time.Sleep(14 * time.Minute)
			fmt.Fprint(thinker, head("GET /healthz"))
		}
		answerOn(t, thinker).ok()
		_, err := thinker.Read(make([]byte, 1))
		equal(t, "an idle connection ends with", err, io.EOF)
	})
}

func TestLoadIsShed(t *testing.T) {
	body := strings.Repeat("x", 100<<10)
	put := head("PUT /s/a/v1/shards/a", fmt.Sprint("Content-Length: ", len(body))) + body
	for name, cfg := range map[string]httpapi.Config{
		"requests":    {Admission: admission.Config{MemoryBytes: 512 << 10}},
		"connections": {MaxConnections: 1},
	} {
		t.Run(name, func(t *testing.T) {
			g := newStub()
			g.hold = make(chan struct{})
			cfg.Gateway = g
			s := serve(t, cfg)
			first := s.dial(put)
			<-g.commits
			equal(t, "Retry-After", s.dial(put).answer().want(429, readgate.Overloaded).header.Get("Retry-After"), "1")
			s.do("GET", "/healthz", "").ok()
			close(g.hold)
			first.answer().ok()
			first.say(put) // so all was given back
			first.answer().ok()
		})
	}
}

func TestAtTheLimitOfConnectionsOperatorsAreAnsweredAndBalancersAreTold(t *testing.T) {
	s := serve(t, httpapi.Config{Gateway: newStub(), MaxConnections: 2}, func(s *httpapi.Server) {
		s.Admin.MountJSON("GET /metrics", func(*http.Request) (any, error) { return 1, nil })
	})
	balancer := s.dial(head("GET /routez"))
	balancer.answer().ok()
	agent := s.dial(head("GET /s/a/v1/session"))
	agent.answer().ok()
	balancer.say(head("GET /routez"))
	balancer.answer().want(503, readgate.Unavailable)
	for path, status := range map[string]int{"/routez": 503, "/readyz": 200, "/metrics": 200, "/v1/cluster": 200, "/v1/admin/tokens": 429, "/s/a/v1/session": 429} {
		a := s.dial(head("GET " + path)).answer()
		equal(t, "the status of "+path, a.status, status)
		equal(t, "whether it ends its connection", a.closes, true)
	}
	agent.say(head("GET /s/a/v1/session", "Connection: close"))
	agent.answer().ok()
	for status := 0; status != 200; time.Sleep(time.Millisecond) {
		balancer.say(head("GET /routez"))
		status = balancer.answer().status
	}
}

func TestShutdownFinishesWhatIsInFlight(t *testing.T) {
	g := newStub()
	g.hold = make(chan struct{})
	s := serve(t, httpapi.Config{Gateway: g})
	idle := s.dial(head("GET /readyz"))
	idle.answer().ok()
	busy := s.dial(head("DELETE /s/a/v1/shards/a"))
	<-g.commits
	stopped := make(chan error)
	go func() { stopped <- s.Shutdown(t.Context()) }()
	_, err := idle.in.ReadByte()
	equal(t, "the idle connection ends with", err, io.EOF)
	close(g.hold)
	equal(t, "closes", busy.answer().ok().closes, true)
	equal(t, "Shutdown", <-stopped, nil)
}

func TestShutdownAnswersAClientThatWasAboutToAsk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := httpapi.New(httpapi.Config{Gateway: newStub()})
		conn := listenOnPipes(t, server)(head("GET /healthz"))
		answerOn(t, conn).ok()
		stopped := make(chan error)
		go func() { stopped <- server.Shutdown(t.Context()) }()
		time.Sleep(edge.DefaultDrain / 2)
		_, err := io.WriteString(conn, head("GET /healthz"))
		equal(t, "the write", err, nil)
		equal(t, "closes", answerOn(t, conn).ok().closes, true)
		equal(t, "Shutdown", <-stopped, nil)
	})
}

func TestNodeThatIsNotReadyIsAlive(t *testing.T) {
	s := serve(t, httpapi.Config{Gateway: newStub(), Tokens: edge.TokensRequired, Check: unwellFor("catching_up")})
	s.do("GET", "/healthz", "").ok()
	s.do("GET", "/readyz", "").want(503, readgate.Unavailable)
}

func TestTokensAreRequiredOffLoopback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := httpapi.New(httpapi.Config{Gateway: newStub(), AdminToken: "secret"})
		dial := listenOnPipes(t, server)
		answerOn(t, dial(head("GET /s/a/v1/shards/a"))).want(401, api.Unauthorized)
		answerOn(t, dial(head("GET /t/secret/s/a/v1/shards/a"))).ok()
	})
}

func testTLS() (server, client *tls.Config) {
	s := httptest.NewTLSServer(nil)
	defer s.Close()
	return s.TLS, s.Client().Transport.(*http.Transport).TLSClientConfig
}

func TestTLS(t *testing.T) {
	g := newStub()
	g.content = []byte(strings.Repeat("0123456789", 100_000))
	server, client := testTLS()
	s := serve(t, httpapi.Config{Gateway: g, TLS: server})
	s.do("GET", "/healthz", "").want(400, api.BadRequest)

	s.url, s.client.Transport = "https://"+s.addr, &http.Transport{TLSClientConfig: client, ForceAttemptHTTP2: true}
	equal(t, "content read", s.do("GET", "/s/a/v1/shards/a", "").ok().body, string(g.content))
	equal(t, "delivered", <-g.settled, true)
	s.do("PUT", "/s/a/v1/shards/a", string(g.content)).ok()
	equal(t, "content written", string((<-g.commits).Writes[0].Content), string(g.content))
}

func TestMountedHandlers(t *testing.T) {
	ended := make(chan struct{})
	s := serve(t, httpapi.Config{Gateway: newStub()}, func(s *httpapi.Server) {
		s.Admin.Mount("POST /echo/{word}", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("X-Word", r.PathValue("word")+r.URL.Query().Get("q"))
			w.Header().Set("Cache-Control", "max-age=60")
			_, _ = io.Copy(w, r.Body)
		}))
		s.Admin.Mount("GET /stream", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for r.Context().Err() == nil {
				fmt.Fprintln(w, "event")
				w.(http.Flusher).Flush()
			}
			close(ended)
		}))
		s.Admin.Mount("GET /abort", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.(http.Flusher).Flush()
			panic(http.ErrAbortHandler)
		}))
	})
	large := strings.Repeat("0123456789", 100_000)
	for _, body := range []string{"", "small", large} {
		a := s.do("POST", "/s/a/echo/a%2Fb?q=c", body).ok()
		equal(t, "body", a.body, body)
		equal(t, "X-Word", a.header.Get("X-Word"), "a/bc")
	}
	equal(t, "body over HTTP/1.0", s.dial(fmt.Sprintf("POST /echo/a HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", len(large), large)).answer().body, large)
	s.do("GET", "/debug/pprof/goroutine?debug=1", "").ok()

	w := s.dial(head("GET /stream"))
	if _, err := w.in.ReadString('\n'); err != nil {
		t.Fatal(err)
	}
	w.Close()
	<-ended

	resp, err := s.client.Get(s.url + "/abort")
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if _, err := io.ReadAll(resp.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("an aborted answer ended with %v", err)
	}
}

func TestObserver(t *testing.T) {
	events := make(chan edge.Event, 1)
	s := serve(t, httpapi.Config{Gateway: newStub()}, func(s *httpapi.Server) {
		s.Observe(func(e *edge.Event) { events <- *e })
	})
	next := func() string {
		e := <-events
		return fmt.Sprintln(e.Kind, e.Status, e.Code, e.Session, e.Shard, e.Outcome.Position, e.ReceivedBytes, e.SentBytes > 0)
	}
	s.do("PUT", "/s/a/v1/shards/b", "abc")
	equal(t, "commit", next(), "commit 200  a b 8 3 true\n")
	s.do("HEAD", "/v1/shards/c", "")
	equal(t, "read", next(), "read 400 no_session  c 0 0 false\n")
}

// FuzzConnection checks that whatever is sent, only checked names get through.
func FuzzConnection(f *testing.F) {
	f.Add(head("GET /s/a/v1/shards/a%2Fb", `If-None-Match: W/"7", *`, basic("a", "b")))
	f.Add(head("PUT /t/secret/v1/shards/a?run=a", "Transfer-Encoding: chunked", "Cookie: run=a") + "1\r\na\r\n0\r\n\r\n")
	f.Add(head("POST /s/a/v1/commits", "Content-Length: 40", `Idempotency-Key: "\k"`) + `{"writes":[{"shard":"a","delete":true}]}`)
	f.Fuzz(func(t *testing.T, sent string) {
		synctest.Test(t, func(t *testing.T) {
			g := newStub()
			dial := servePipes(t, httpapi.Config{Gateway: g, AdminToken: "secret", Naming: named(cluster.Naming{Cookie: "run", Query: "run"})})
			c := dial("")
			go fmt.Fprint(c, sent[:min(len(sent), 1000)])
			_, _ = io.Copy(io.Discard, c)
			for len(g.reads) > 0 {
				if r := <-g.reads; r.Session == "" || !readgate.ValidShard(r.Shard) {
					t.Errorf("read %+v", r)
				}
			}
			for len(g.commits) > 0 {
				if c := <-g.commits; c.Session == "" || !readgate.ValidShard(c.Writes[0].Shard) {
					t.Errorf("commit %+v", c)
				}
			}
		})
	})
}

// pipes is a listener without buffers or sockets, for tests on a fake clock.
type pipes chan net.Conn

func (p pipes) Addr() net.Addr { return &net.UnixAddr{} }
func (p pipes) Close() error   { close(p); return nil }
func (p pipes) Accept() (net.Conn, error) {
	if c, ok := <-p; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}

func servePipes(t *testing.T, cfg httpapi.Config) (dial func(text string) net.Conn) {
	cfg.Tokens, cfg.Check, cfg.Status = edge.TokensOptional, unwellFor(), func() any { return 0 }
	return listenOnPipes(t, httpapi.New(cfg))
}

func listenOnPipes(t *testing.T, s *httpapi.Server) (dial func(text string) net.Conn) {
	ln := make(pipes)
	go func() { _ = s.Serve(ln) }()
	t.Cleanup(func() { _ = s.Shutdown(context.Background()) })
	return func(text string) net.Conn {
		client, server := net.Pipe()
		ln <- server
		if text != "" {
			fmt.Fprint(client, text)
		}
		return client
	}
}

func answerOn(t *testing.T, c net.Conn) answer {
	t.Helper()
	resp, err := http.ReadResponse(bufio.NewReader(c), nil)
	a := answerOf(t, resp, err)
	if a.closes {
		_ = c.Close()
	}
	return a
}

func TestServeAfterShutdownLeavesNoClientWaiting(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	equal(t, "Listen", err, nil)
	conn, err := net.Dial("tcp", ln.Addr().String())
	equal(t, "Dial", err, nil)
	defer conn.Close()
	server := httpapi.New(httpapi.Config{Gateway: newStub()})
	equal(t, "Shutdown", server.Shutdown(t.Context()), nil)
	equal(t, "Serve", server.Serve(ln), nil)
	equal(t, "SetDeadline", conn.SetDeadline(time.Now().Add(2*time.Second)), nil)
	_, err = conn.Read(make([]byte, 1))
	equal(t, "timed out", errors.Is(err, os.ErrDeadlineExceeded), false)
}
