package dashboard_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/dashboard"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/monitor"
	"readgate/internal/server/operator"
)

const adminToken = "the-admin-token"

// A site is one node's server, which requires tokens as it would off loopback.
type site struct {
	t       *testing.T
	server  *httpapi.Server
	host    string
	monitor *monitor.Monitor
	// rejected has a value for each 409 that the monitor has seen, which is only after its answer.
	rejected chan struct{}
}

func serve(t *testing.T, n *node.Node, changes ...func(*httpapi.Config)) *site {
	t.Helper()
	cfg := httpapi.Config{
		Gateway: n.Gateway(), Check: n.Check, Remove: n.Remove, Status: func() any { return n.Status() },
		Tokens: edge.TokensRequired, AdminToken: adminToken,
		Timeout: time.Minute, // however slow the machine
	}
	for _, change := range changes {
		change(&cfg)
	}
	server := httpapi.New(cfg)
	m := monitor.New(n, slog.New(slog.DiscardHandler))
	go m.Run(t.Context())
	server.Observe(m.Observe)
	rejected := make(chan struct{}, 1<<20)
	server.Observe(func(e *edge.Event) {
		if e.Status == http.StatusConflict {
			rejected <- struct{}{}
		}
	})
	dashboard.Mount(server.Admin, n)
	operator.Mount(server.Admin, n)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(listener) }()
	s := &site{t, server, listener.Addr().String(), m, rejected}
	t.Cleanup(s.stop)
	return s
}

func (s *site) stop() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if err := s.server.Shutdown(ctx); err != nil {
		s.t.Error(err)
	}
}

// do sends a request that must get the given status, and returns its answer.
func (s *site) do(status int, method, path, body string, contentType ...string) (http.Header, string) {
	s.t.Helper()
	request, err := http.NewRequestWithContext(s.t.Context(), method, "http://"+s.host+path, strings.NewReader(body))
	if err != nil {
		s.t.Fatal(err)
	}
	request.Header["Content-Type"] = contentType
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		s.t.Fatal(err)
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	if err != nil || answer.StatusCode != status {
		s.t.Fatalf("%s %s: got %d %s (%v), want %d", method, path, answer.StatusCode, text, err, status)
	}
	if status == http.StatusConflict {
		<-s.rejected
	}
	return answer.Header, string(text)
}

// as sends a session's request for a shard, and returns the version in the answer.
func (s *site) as(session string, status int, method, shard, body string) (version string) {
	s.t.Helper()
	header, _ := s.do(status, method, "/t/"+adminToken+"/s/"+url.PathEscape(session)+"/v1/shards/"+url.PathEscape(shard), body)
	return header.Get("Shard-Version")
}

func (s *site) put(shard, contentType, body string) (version string) {
	s.t.Helper()
	header, _ := s.do(200, "PUT", "/t/"+adminToken+"/s/writer/v1/shards/"+shard, body, contentType)
	return header.Get("Shard-Version")
}

func TestOnlyAdminsSeeIt(t *testing.T) {
	s := serve(t, nodetest.Start(t, nodetest.Options{}).Nodes[0])
	_, issued := s.do(200, "POST", "/t/"+adminToken+"/v1/admin/tokens", `{"holder": "agents", "read": [""]}`)
	_, secret, _ := strings.Cut(issued, `"secret":"`)
	secret, _, _ = strings.Cut(secret, `"`)
	for _, path := range []string{"/dashboard", "/dashboard/", "/dashboard/main.js", "/dashboard/overview?seconds=1", "/dashboard/search?text=a"} {
		s.do(401, "GET", path, "")
		s.do(403, "GET", "/t/"+secret+path, "")
		s.do(200, "GET", "/t/"+adminToken+path, "")
	}
}

func TestDiffs(t *testing.T) {
	s := serve(t, nodetest.Start(t, nodetest.Options{}).Nodes[0])
	one := s.as("ann", 200, "PUT", "a", "one\n")
	two := s.as("ann", 200, "PUT", "a", "two\n")
	same := s.as("ann", 200, "PUT", "a", "two\n")
	binary := s.as("ann", 200, "PUT", "a", "\xff")
	deleted := s.as("ann", 200, "DELETE", "a", "")
	again := s.as("ann", 200, "PUT", "a", "")
	var latest string
	for range 11 {
		latest = s.as("ann", 200, "PUT", "a", "")
	}
	for _, c := range []struct {
		shard, from, to string
		status          int
		want            string
	}{
		{"a", one, two, 200, `-one\n+two\n`},
		{"a", "0", one, 200, "whole content"},
		{"a", two, same, 200, "same content"},
		{"a", two, binary, 200, "not text"},
		{"a", two, deleted, 200, "deleted"},
		{"a", one, same, 200, `"earlier":0,"incomplete":false`},
		{"a", deleted, latest, 200, `"earlier":2`},
		{"a", deleted, again, 200, "created again"},
		{"a", one, "999999999", 404, "version_gone"},
		{"a", "-1", two, 400, "whole number"},
		{"/tokens", "0", one, 400, "bad_name"},
	} {
		query := url.Values{"shard": {c.shard}, "from": {c.from}, "to": {c.to}}.Encode()
		if _, body := s.do(c.status, "GET", "/t/"+adminToken+"/dashboard/diff?"+query, ""); !strings.Contains(body, c.want) {
			t.Errorf("%s: got %s, want %q in it", query, body, c.want)
		}
	}
}
