package httpapi_test

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/gateway"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

// A stub is a gateway that reports what it is asked, for tests of what only
// the HTTP layer decides. Every shard is at version 7, and commits get 8.
type stub struct {
	sharers sync.Map // by *gateway.Reading, or by a commit's context
	content []byte
	hold    chan struct{} // if set, requests wait until it is closed
	err     error

	reads     chan gateway.ReadRequest
	commits   chan gateway.CommitRequest
	settled   chan bool
	arrivals  *arrival.Table
	announced atomic.Int64
}

func newStub() *stub {
	return &stub{
		content:  []byte("hello"),
		reads:    make(chan gateway.ReadRequest, 100),
		commits:  make(chan gateway.CommitRequest, 100),
		settled:  make(chan bool, 100),
		arrivals: arrival.NewTable(time.Now()),
	}
}

func (s *stub) wait(sharer gateway.Sharer) {
	if s.hold != nil {
		gateway.GoAlone(sharer)
		<-s.hold
	}
}

func (s *stub) Read(_ context.Context, r gateway.ReadRequest) (readgate.ShownDocument, gateway.Receipt, error) {
	s.reads <- r
	s.wait(nil)
	return readgate.ShownDocument{Version: 7, Exists: true, Content: s.content}, gateway.Receipt{}, s.err
}

func (s *stub) BeginRead(_ context.Context, _ *gateway.Round, reading *gateway.Reading, r gateway.ReadRequest) error {
	reading.Held = r.Conditional
	s.sharers.Store(reading, r.Sharer)
	s.reads <- r
	return nil
}

func (s *stub) FinishRead(_ context.Context, reading *gateway.Reading) (readgate.ShownDocument, error) {
	sharer, _ := s.sharers.Load(reading)
	s.wait(sharer.(gateway.Sharer))
	return readgate.ShownDocument{Version: 7, Exists: true, Content: s.content}, s.err
}

func (*stub) SetTick(tick time.Duration) time.Duration { return tick }
func (*stub) TakeBack(gateway.Receipt)                 {}
func (*stub) Restoring() error                         { return nil }
func (*stub) Expect(int)                               {}
func (*stub) Arrive(time.Time) *gateway.Arrival        { return nil }

func (s *stub) Arrivals() *arrival.Table           { return s.arrivals }
func (s *stub) SpanSince(t time.Time) arrival.Span { return arrival.Since(s.arrivals.Since(t)) }

func (s *stub) Announce(...gateway.Receipt)              { s.announced.Add(1) }
func (s *stub) AnnounceProof(r gateway.Receipt)          { s.Announce(r) }
func (s *stub) Settle(_ gateway.Receipt, delivered bool) { s.settled <- delivered }

func (s *stub) Commit(ctx context.Context, r gateway.CommitRequest) (readgate.Outcome, error) {
	return s.FinishCommit(ctx, s.BeginCommit(ctx, nil, r))
}

func (s *stub) BeginCommit(ctx context.Context, _ *gateway.Round, r gateway.CommitRequest) gateway.Committing {
	s.sharers.Store(ctx, r.Sharer)
	r.Writes = append([]readgate.Write(nil), r.Writes...)
	for i := range r.Writes {
		r.Writes[i].Content = []byte(string(r.Writes[i].Content))
	}
	s.commits <- r
	return gateway.Committing{}
}

func (s *stub) FinishCommit(ctx context.Context, _ gateway.Committing) (readgate.Outcome, error) {
	stored, _ := s.sharers.Load(ctx)
	sharer, _ := stored.(gateway.Sharer)
	s.wait(sharer)
	return readgate.Outcome{Verdict: readgate.Accepted, Position: 8}, s.err
}

func (s *stub) PeekShown(context.Context, string, readgate.Shown) (readgate.ShownDocument, error) {
	return readgate.ShownDocument{}, s.err
}

func (s *stub) Latest(context.Context, string) (readgate.Document, readgate.Position, error) {
	return readgate.Document{}, 0, s.err
}

func (s *stub) List(context.Context, gateway.ListRequest) (gateway.Page, gateway.Receipt, error) {
	return gateway.Page{}, gateway.Receipt{}, s.err
}

func (s *stub) Reset(context.Context, gateway.ResetRequest) (bool, error) { return false, s.err }

func (s *stub) Copy(context.Context, gateway.CopyRequest) (readgate.Outcome, error) {
	return readgate.Outcome{}, s.err
}

func (s *stub) Offer(context.Context, gateway.Committing, *readgate.Outcome, gateway.OfferRequest) event.OfferID {
	return 0
}

func (s *stub) CancelFrom(uint64, event.CallID) func() { return func() {} }

func (s *stub) Cancel(context.Context, string, event.CallID) error { return s.err }

func (s *stub) Settings(context.Context) (cluster.Settings, error) { return cluster.Settings{}, s.err }

func (s *stub) Holds(context.Context, string, string, readgate.Shown, event.CallID) (bool, error) {
	return false, s.err
}

func (s *stub) Standing(context.Context, string) (gateway.Standing, error) {
	return gateway.Standing{}, s.err
}

func (s *stub) AfterChange(string, *gateway.Standing, func()) func() { return func() {} }

// A site is a server that is listening on loopback until its test ends.
type site struct {
	*httpapi.Server
	t      testing.TB
	addr   string
	url    string
	client *http.Client
	check  func(answer) // if set, sees every answer to do
}

func serve(t testing.TB, cfg httpapi.Config, prepare ...func(*httpapi.Server)) *site {
	t.Helper()
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	if cfg.Check == nil {
		cfg.Check = unwellFor()
		cfg.Status = func() any { return map[string]int{"leader": 0} }
	}
	s := &site{Server: httpapi.New(cfg), t: t, addr: ln.Addr().String(), client: &http.Client{Transport: &http.Transport{}}}
	s.url = "http://" + s.addr
	for _, f := range prepare {
		f(s.Server)
	}
	served := make(chan error)
	go func() { served <- s.Serve(ln) }()
	t.Cleanup(func() {
		s.client.CloseIdleConnections()
		if err := s.Shutdown(context.Background()); err != nil {
			t.Error(err)
		}
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return s
}

type answer struct {
	t       testing.TB
	request *http.Request
	status  int
	header  http.Header
	body    string
	closes  bool
	problem api.Problem
}

// answerOf reads a response, and checks what holds for every one.
func answerOf(t testing.TB, resp *http.Response, err error) answer {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		t.Fatal(err)
	}
	a := answer{t: t, request: resp.Request, status: resp.StatusCode, header: resp.Header, body: string(body), closes: resp.Close}
	if got := resp.Header.Get("Cache-Control"); got != "no-store, no-transform" {
		t.Errorf("Cache-Control is %q on a %d", got, a.status)
	}
	if resp.Header.Get("Content-Type") == "application/problem+json" && len(body) > 0 {
		if err := json.Unmarshal(body, &a.problem); err != nil || a.problem.Status != a.status || a.problem.Detail == "" {
			t.Errorf("malformed problem %s: %v", body, err)
		}
	}
	return a
}

// do sends a request with headers of the form "Name: value".
func (s *site) do(method, path, body string, headers ...string) answer {
	s.t.Helper()
	req, err := http.NewRequestWithContext(s.t.Context(), method, s.url+path, strings.NewReader(body))
	if err != nil {
		s.t.Fatal(err)
	}
	for _, h := range headers {
		name, value, _ := strings.Cut(h, ": ")
		if req.Header.Add(name, value); name == "Host" {
			req.Host = value
		}
	}
	resp, err := s.client.Do(req)
	a := answerOf(s.t, resp, err)
	if s.check != nil {
		s.check(a)
	}
	return a
}

func (a answer) want(status int, code readgate.Code) answer {
	a.t.Helper()
	if a.status != status || a.problem.Code != code {
		a.t.Fatalf("got %d %.300s, want %d %s", a.status, a.body, status, code)
	}
	return a
}

func (a answer) ok() answer {
	a.t.Helper()
	return a.want(http.StatusOK, "")
}

// A wire is a connection for requests that no well-behaved library would send.
type wire struct {
	*net.TCPConn
	t  testing.TB
	in *bufio.Reader
}

func (s *site) dial(text string) *wire {
	s.t.Helper()
	c, err := net.Dial("tcp", s.addr)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = c.Close() })
	w := &wire{TCPConn: c.(*net.TCPConn), t: s.t, in: bufio.NewReader(c)}
	w.say(text)
	return w
}

func (w *wire) say(text string) {
	w.t.Helper()
	if _, err := io.WriteString(w, text); err != nil {
		w.t.Fatal(err)
	}
}

func (w *wire) answer() answer {
	w.t.Helper()
	resp, err := http.ReadResponse(w.in, nil)
	return answerOf(w.t, resp, err)
}

// head returns a request's line and headers.
func head(line string, headers ...string) string {
	return strings.Join(append([]string{line + " HTTP/1.1", "Host: localhost"}, headers...), "\r\n") + "\r\n\r\n"
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %.300v, want %.300v", what, got, want)
	}
}

func (*stub) Late(context.Context, ...gateway.Receipt) error { return nil }

var noProxies cluster.Proxies

func (*stub) Proxies() *cluster.Proxies { return &noProxies }

func (*stub) LostBefore() readgate.Position { return 0 }

func (*stub) VersionWith(context.Context, string, []byte) (readgate.Position, error) { return 0, nil }

func (*stub) InParts(string) bool { return false }
func (*stub) HasParts() bool      { return false }
func (*stub) ShowsChanges() bool  { return false }

func (*stub) FetchTaken(context.Context, gateway.Committing, *readgate.Outcome) (readgate.ShownDocument, gateway.Receipt, error) {
	panic("takes are tested on a real node")
}

func (*stub) DropEpoch(context.Context, readgate.Epoch) error { return nil }
