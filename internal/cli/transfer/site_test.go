package transfer_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/cli/transfer"
	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/operator"
)

const adminToken = "let-me-in"

// A site is a cluster whose node 0 serves HTTP, and requires tokens.
type site struct {
	*nodetest.Cluster
	t      *testing.T
	url    string
	admin  *admin.Client
	server *httpapi.Server
}

func newSite(t *testing.T, options nodetest.Options) *site {
	t.Helper()
	return serve(t, nodetest.Start(t, options))
}

// serve returns a site that lasts until node 0 stops.
func serve(t *testing.T, c *nodetest.Cluster) *site {
	t.Helper()
	s := &site{Cluster: c, t: t}
	n := s.Nodes[0]
	server := httpapi.New(httpapi.Config{
		Gateway: n.Gateway(), Check: n.Check, Remove: n.Remove, Status: func() any { return n.Status() },
		Tokens: edge.TokensRequired, AdminToken: adminToken, Timeout: time.Minute,
	})
	operator.Mount(server.Admin, n)
	s.server = server
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { must(t, server.Shutdown(context.Background())) })
	s.url = "http://" + listener.Addr().String()
	s.admin = s.client("", adminToken)
	return s
}

// foundFor returns an empty cluster that awaits a backup.
func foundFor(t *testing.T, file string, options nodetest.Options) *site {
	t.Helper()
	header, err := transfer.ReadHeader(file)
	must(t, err)
	options.Found = func(s *cluster.Settings) { operator.Await(s, header) }
	return newSite(t, options)
}

func (s *site) client(base, token string) *admin.Client {
	client, err := admin.New(s.url+base, token, "")
	must(s.t, err)
	return client
}

type answer struct {
	code              readgate.Code // empty for a success
	body, contentType string
	version           readgate.Position
}

// do sends a request as a session. A shard's name stands for its path.
func (s *site) do(session, method, path, body string, header ...string) (a answer) {
	if !strings.HasPrefix(path, "/") {
		path = "/v1/shards/" + (&url.URL{Path: path}).EscapedPath()
	}
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.url+"/s/"+session+path, strings.NewReader(body))
	must(s.t, err)
	request.Header.Set("Authorization", "Bearer "+adminToken)
	for _, line := range header {
		name, value, _ := strings.Cut(line, ": ")
		request.Header.Set(name, value)
	}
	response, err := http.DefaultClient.Do(request)
	must(s.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(s.t, err)
	version, _ := strconv.ParseUint(response.Header.Get("Shard-Version"), 10, 64)
	a = answer{body: string(text), contentType: response.Header.Get("Content-Type"), version: readgate.Position(version)}
	if response.StatusCode >= http.StatusBadRequest {
		a.code = decode[api.Problem](s.t, a).Code
	}
	return a
}

// want sends a request that must get a code, or succeed if that is empty.
func (s *site) want(code readgate.Code, session, method, path, body string, header ...string) answer {
	s.t.Helper()
	a := s.do(session, method, path, body, header...)
	if a.code != code {
		s.t.Fatalf("%s %s as %s: got %.200s, want code %q", method, path, session, a.body, code)
	}
	return a
}

func decode[T any](t *testing.T, a answer) (value T) {
	t.Helper()
	must(t, json.Unmarshal([]byte(a.body), &value))
	return value
}

func codeOf(err error) readgate.Code {
	if p, ok := errors.AsType[*api.Problem](err); ok {
		return p.Code
	}
	return ""
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

type quiet = transfer.Unseen
