package httpapi_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

func mounts(t *testing.T, texts ...string) (parsed []httpapi.ShardMount) {
	t.Helper()
	for _, text := range texts {
		m, err := httpapi.ParseShardMount(text)
		if err != nil {
			t.Fatal(err)
		}
		parsed = append(parsed, m)
	}
	return parsed
}

func TestMountedPathNamesAShard(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g, ShardMounts: mounts(t, "/docs", "/docs/q3/=plans/c++", "/v1=old/", "/caf%C3%A9=menu", "http://Wiki.test:8080=wiki/", "wiki.test/docs=manual/")})
	for _, c := range []struct{ host, path, shard string }{
		{"localhost", "/docs/budget", "budget"},
		{"localhost", "/s/a/docs/a%2Fb%20100%25+", "a/b 100%+"},
		{"localhost", "/docs/q3/a?_=1", "plans/c++/a"},
		{"localhost", "/docs/q33", "q33"},
		{"localhost", "/caf%c3%a9/a", "menu/a"},
		{"localhost", "/v1/a", "old/a"},
		{"localhost", "/v1/shards/a", "a"},
		{"wiki.test", "/metrics", "wiki/metrics"},
		{"WIKI.test:80", "/docs/a", "manual/a"},
		{"wiki.test", "/v1/shards/a", "a"},
	} {
		s.do("GET", c.path, "", "Agent-Session: a", "Host: "+c.host).ok()
		equal(t, c.host+c.path, (<-g.reads).Shard, c.shard)
	}
	equal(t, "an operator's path", s.do("GET", "/v1/cluster", "").ok().body, `{"leader":0}`+"\n")
	s.do("GET", "/s/a/docsx/a", "").want(404, api.NoRoute)
	s.do("GET", "/docs/a", "").want(400, api.NoSession)
	s.do("GET", "/s/a/docs/q3/../a", "").want(400, api.BadName)
	s.do("PUT", "/s/a/docs/item?id=2", "x").want(400, api.BadRequest)
	s.do("PUT", "/s/a/docs/", "x").want(400, api.BadName)
	equal(t, "requests that got through", len(g.reads)+len(g.commits), 0)

	for _, text := range []string{"", "=a/", "/a=b//c", "/a?b", "/s", "/v1/shards/a", "/dashboard", "wiki.test/mcp"} {
		_, err := httpapi.ParseShardMount(text)
		equal(t, text+" is refused", err != nil, true)
	}
}

// A command whose request reached a shard in place of its route would report success.
func TestNoMountTakesTheCommandsRoutes(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g, ShardMounts: mounts(t, "wiki.test=wiki/")})
	for _, path := range []string{"/v1/admin/tokens/1", "/v1/%61dmin/tokens/1", "/v1/cluster"} {
		s.do("DELETE", path, "", "Agent-Session: a", "Host: wiki.test")
		equal(t, "commits after "+path, len(g.commits), 0)
	}
	equal(t, "status", s.do("GET", "/v1/cluster", "", "Agent-Session: a", "Host: wiki.test").ok().body, `{"leader":0}`+"\n")
	_, err := httpapi.ParseShardMount("wiki.test/v1/admin")
	equal(t, "a mount on them is refused", err != nil, true)
}

func TestMountIsGuardedLikeTheRest(t *testing.T) {
	s := serveNode(t, httpapi.Config{ShardMounts: mounts(t, "/docs=a+b c/")})
	s.do("PUT", "/s/ann/docs/budget", "900").ok()
	equal(t, "content", s.do("GET", "/s/bob/docs/budget", "").ok().body, "900")
	s.do("PUT", "/s/ann/v1/shards/a+b%20c/budget", "300").ok()
	stale := s.do("PUT", "/s/bob/docs/plan", "spend 900").want(409, api.StaleRead).problem.Stale
	s.do("GET", stale[0].Diff, "").ok()
	s.do("PUT", "/s/bob/docs/plan", "spend 300").ok()
	equal(t, "listing", fmt.Sprint(decode[api.Listing](s.do("GET", "/s/bob/docs/", "").ok()).Shards), "[a+b c/budget a+b c/plan]")
}

func TestProxyAnswersOnlyForNamedHosts(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{
		Gateway: g, Tokens: edge.TokensRequired, AdminToken: "root",
		ShardMounts: mounts(t, "docs.test=docs/"), AllowedHosts: []string{"gate.test"},
	})
	credentials, agentsOwn := "Proxy-"+basic("task-17", "root"), basic("fleet", "for the old service")
	for url, shard := range map[string]string{"http://docs.test/a": "docs/a", "http://gate.test:80/v1/shards/a": "a", s.url + "/v1/shards/a": "a"} {
		s.dial(head("GET "+url, credentials, agentsOwn)).answer().ok()
		read := <-g.reads
		equal(t, url, read.Session+" "+read.Shard, "admin/task-17 "+shard)
	}
	for _, line := range []string{"GET http://other.test/v1/shards/a", "GET http://other.test/healthz", "GET http://docs.test@other.test/a", "CONNECT other.test:80", "CONNECT docs.test:443"} {
		s.dial(head(line, credentials)).answer().want(403, api.Forbidden)
	}
	s.dial(head("GET http://docs.test/a", credentials, "Agent-Session: b")).answer().want(400, api.AmbiguousSession)
	s.dial(head("GET http://docs.test/a", "Proxy-"+basic("task-17", "wrong"))).answer().want(401, api.Unauthorized)
	for _, line := range []string{"GET http://docs.test/a", "CONNECT docs.test:80"} {
		a := s.dial(head(line)).answer().want(407, api.Unauthorized)
		equal(t, "challenge", strings.HasPrefix(a.header.Get("Proxy-Authenticate"), "Basic "), true)
	}
	equal(t, "requests that got through", len(g.reads), 0)
}

// Some clients send the proxy's credentials only after a 407, and their own login at once.
func TestAProxiedAgentsOwnLoginNamesNoSession(t *testing.T) {
	for tokens, want := range map[edge.TokenPolicy]struct {
		code    readgate.Code
		session string
	}{edge.TokensOptional: {api.NoSession, "task-17"}, edge.TokensRequired: {api.Unauthorized, "admin/task-17"}} {
		g := newStub()
		s := serve(t, httpapi.Config{Gateway: g, Tokens: tokens, AdminToken: "root", ShardMounts: mounts(t, "docs.test=docs/")})
		agentsOwn, password := basic("fleet", "for the old service"), "none"
		if tokens == edge.TokensRequired {
			password = "root"
		}
		a := s.dial(head("GET http://docs.test/a", agentsOwn)).answer().want(407, want.code)
		equal(t, "challenge", strings.HasPrefix(a.header.Get("Proxy-Authenticate"), "Basic "), true)
		s.dial(head("GET http://docs.test/a", agentsOwn, "Proxy-"+basic("task-17", password))).answer().ok()
		equal(t, "session", (<-g.reads).Session, want.session)
	}
}

// The scripts of TestRealClients name their sessions. These agents know only a URL.
func TestRealClientsNeedOnlyAProxysURL(t *testing.T) {
	const python = `
import sys, urllib.request, urllib.error
library, method, url, body = sys.argv[1:]
if library == "requests":
    import requests
    print(requests.request(method, url, data=body, auth=("fleet", "old")).status_code, end="")
else:
    try:
        print(urllib.request.urlopen(urllib.request.Request(url, body.encode() or None, method=method)).status, end="")
    except urllib.error.HTTPError as error:
        print(error.code, end="")`
	curl := []string{"sh", "-c", `curl -sS $0 -o /dev/null -w '%{http_code}' -X "$1" "$2" -d "$3"`}
	for name, client := range map[string]struct{ present, run []string }{
		"curl":             {[]string{"curl", "--version"}, append(curl[:3:3], "--globoff")},
		"curl in a tunnel": {[]string{"curl", "--version"}, append(curl[:3:3], "--proxytunnel")},
		"urllib":           {[]string{"python3", "--version"}, []string{"python3", "-c", python, "urllib"}},
		"requests":         {[]string{"/usr/bin/python3", "-c", "import requests"}, []string{"/usr/bin/python3", "-c", python, "requests"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := exec.Command(client.present[0], client.present[1:]...).Run(); err != nil {
				t.Skipf("%s is missing: %v", name, err)
			}
			s := serveNode(t, httpapi.Config{Tokens: edge.TokensRequired, AdminToken: "root", ShardMounts: mounts(t, "docs.test/files=docs/")})
			secret := s.issue(`{"holder": "fleet", "write": ["docs/"]}`).Secret
			send := func(session, method, body string) string {
				cmd := exec.CommandContext(t.Context(), client.run[0], append(client.run[1:], method, "http://docs.test/files/budget", body)...)
				cmd.Env, cmd.Stderr = []string{"PATH=" + os.Getenv("PATH"), "http_proxy=http://" + session + ":" + secret + "@" + s.addr}, t.Output()
				status, err := cmd.Output()
				equal(t, "error", err, nil)
				return string(status)
			}
			got := fmt.Sprintln(send("ann", "PUT", "900"), send("bob", "GET", ""), send("ann", "PUT", "300"), send("bob", "PUT", "800"), send("bob", "GET", ""), send("bob", "PUT", "200"))
			equal(t, "statuses", got, "200 200 200 409 200 200\n")
		})
	}
}

func TestTunnelKeepsItsCredentialsAndHost(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g, ShardMounts: mounts(t, "docs.test=docs/")})
	w := s.dial(head("CONNECT docs.test:80", "Proxy-"+basic("task-17", "none"), "Connection: close"))
	resp, err := http.ReadResponse(w.in, &http.Request{Method: http.MethodHead}) //nolint:bodyclose // it has none
	if err != nil || resp.StatusCode != http.StatusOK {
		t.Fatal(resp, err)
	}
	for range 2 {
		w.say(head("GET /a"))
		w.answer().ok()
		read := <-g.reads
		equal(t, "read", read.Session+" "+read.Shard, "task-17 docs/a")
	}
}

func TestSessionFromAddress(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: behindProxy{g}, Naming: named(byAddress)})
	s.do("GET", "/v1/shards/a", "", basic("fleet", "old")).ok()
	equal(t, "session", (<-g.reads).Session, "127.0.0.1")
	s.do("GET", "/s/10.0.0.7/v1/shards/a", "").ok()
	equal(t, "session that a launcher names", (<-g.reads).Session, "10.0.0.7")
	s.do("GET", "/v1/shards/a", "", "X-Forwarded-For: 127.0.0.7").want(400, api.NoSession)
	s.do("GET", "/v1/shards/a", "", "X-Envoy-Attempt-Count: 1").want(400, api.NoSession)

	other, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).Dial("tcp", s.addr)
	if err != nil {
		t.Skip(err) // only Linux has more than one address on loopback
	}
	defer other.Close()
	_, _ = io.WriteString(other, head("GET /v1/shards/a"))
	equal(t, "another host's session", (<-g.reads).Session, "127.0.0.2")
}
