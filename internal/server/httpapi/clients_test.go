package httpapi_test

import (
	"context"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

func TestRealClients(t *testing.T) {
	const want = "200\n200\n200\n409\n200\n200\n413\n200\na=é\r\n😀\n"
	for name, client := range map[string]struct{ present, run []string }{
		"curl":     {[]string{"curl", "--version"}, []string{"sh", "testdata/agent.sh"}},
		"urllib":   {[]string{"python3", "--version"}, []string{"python3", "-Xutf8", "testdata/agent.py", "urllib"}},
		"requests": {[]string{"/usr/bin/python3", "-c", "import requests"}, []string{"/usr/bin/python3", "-Xutf8", "testdata/agent.py", "requests"}},
		"fetch":    {[]string{"node", "-e", "fetch"}, []string{"node", "testdata/agent.mjs"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := exec.Command(client.present[0], client.present[1:]...).Run(); err != nil {
				t.Skipf("%s is missing: %v", name, err)
			}
			s := serveNode(t, httpapi.Config{})
			cmd := exec.CommandContext(t.Context(), client.run[0], append(client.run[1:], s.url)...)
			cmd.Env, cmd.Stderr = append(os.Environ(), "no_proxy=127.0.0.1"), t.Output()
			got, err := cmd.Output()
			equal(t, "error", err, nil)
			equal(t, "output", string(got), want)
		})
	}
}

func TestThroughNginx(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	socket := startNginx(t, s.url)
	s.client.Transport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", socket) }}

	// All share one URL, which a cache would answer by itself the second time.
	const path, ann, bob = "/v1/shards/plans/caf%C3%A9", "Agent-Session: ann", "Agent-Session: bob"
	s.do("GET", path, "", ann).want(404, api.NotFound)
	s.do("PUT", path, "first", ann).ok()
	s.do("GET", path, "", ann).ok()
	equal(t, "content", s.do("GET", path, "", bob).ok().body, "first")
	s.do("PUT", path, "second", ann).ok()
	s.do("PUT", path, "lost", bob).want(409, api.StaleRead)
	s.do("HEAD", path, "", bob).ok()
	s.do("PUT", path, "lost", bob).want(409, api.StaleRead)
	a := s.do("GET", path, "", bob).ok()
	equal(t, "content", a.body, "second")
	equal(t, "weakened by gzip", a.header.Get("ETag"), `W/"`+a.version()+`"`)
	s.do("PUT", path, "third", bob, "If-Match: "+a.header.Get("ETag")).ok()
}

func startNginx(t *testing.T, upstream string) (socket string) {
	t.Helper()
	nginx, err := exec.LookPath("nginx")
	if err != nil {
		t.Skip(err)
	}
	template, err := os.ReadFile("testdata/nginx.conf")
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	socket = filepath.Join(dir, "s")
	config := strings.NewReplacer("SOCKET", socket, "UPSTREAM", upstream).Replace(string(template))
	if err := os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), nginx, "-p", dir, "-c", "nginx.conf", "-e", "stderr")
	cmd.Stderr = t.Output()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	exited := make(chan struct{})
	go func() { _ = cmd.Wait(); close(exited) }()
	t.Cleanup(func() { <-exited })
	for {
		if c, err := net.Dial("unix", socket); err == nil {
			c.Close()
			return socket
		}
		select {
		case <-exited:
			t.Fatal("nginx stopped")
		case <-time.After(10 * time.Millisecond):
		}
	}
}
