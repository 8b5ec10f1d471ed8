package faulttest

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"readgate/internal/verify/knownbug"
)

// These tests run packaging/proxies/nginx.conf, with only its addresses changed. Debian keeps nginx off a user's PATH.
const (
	nginx        = "/usr/sbin/nginx"
	nginxAddress = "127.0.0.9" // from which it connects
)

func (c *cluster) startNginx(upstreams ...string) *proxy {
	return c.startNginxIn(c.t.TempDir(), upstreams...)
}

func (c *cluster) startNginxIn(dir string, upstreams ...string) *proxy {
	p := &proxy{t: c.t, address: fmt.Sprint("127.0.0.1:", c.port+8), client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 100}}}
	replacements := []string{"listen 7400;", "listen " + p.address + "; proxy_bind " + nginxAddress + ";"}
	for i := range 3 {
		replacements = append(replacements, fmt.Sprintf("10.0.0.%d:7400", i+1), strings.TrimPrefix(upstreams[i%len(upstreams)], "http://"))
	}
	shipped, err := os.ReadFile("../../../packaging/proxies/nginx.conf")
	must(c.t, err)
	text := "daemon off; master_process off; pid pid; error_log errors warn; events {} http { access_log off; gzip on; gzip_types *;\n"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		text += fmt.Sprintf("%s_temp_path %[1]s;\n", kind)
	}
	text += strings.NewReplacer(replacements...).Replace(string(shipped)) + "}"
	must(c.t, os.WriteFile(filepath.Join(dir, "config"), []byte(text), 0o600))
	return p.run(c, nginx, "-e", "stderr", "-p", dir, "-c", "config")
}

// lossyRelay passes requests to a node. While lose is above zero it drops an answer, as a node that dies just after a commit would.
func (c *cluster) lossyRelay(node int, lose *atomic.Int32, after func(http.ResponseWriter) bool) string {
	target, err := url.Parse(c.nodes[node].URL)
	must(c.t, err)
	relay := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/routez" {
			relay.ServeHTTP(w, r)
		} else if lose.Add(-1) >= 0 {
			relay.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		} else if !after(w) {
			relay.ServeHTTP(w, r)
		}
	}))
	c.t.Cleanup(server.Close)
	return server.URL
}

func TestACommitThatNginxRepeatsHasOneOutcome(t *testing.T) {
	c := clusterFor(t, nginx, "--behind-http-proxy")
	var lose atomic.Int32
	var busy atomic.Bool
	refuse := func(w http.ResponseWriter) bool {
		if busy.Load() {
			w.WriteHeader(http.StatusTooManyRequests)
		}
		return busy.Load()
	}
	p := c.startNginx(c.lossyRelay(0, &lose, refuse), c.lossyRelay(1, &lose, refuse), c.lossyRelay(2, &lose, refuse))
	want := func(status int, method, path, body string, header ...string) {
		t.Helper()
		lose.Store(1)
		if a := p.ask(method, "/s/bob"+path, body, header...); a.status != status || a.header.Get("Idempotent-Replayed") != "" {
			t.Fatalf("%s %s got %d %s %v, want %d", method, path, a.status, a.body, a.header, status)
		}
	}
	const appendLine = `{"writes": [{"shard": "log", "append": "line\n"}]}`
	want(http.StatusOK, "PUT", "/v1/shards/lock", "mine", "If-None-Match", "*")
	want(http.StatusOK, "GET", "/v1/shards/lock", "")
	want(http.StatusOK, "DELETE", "/v1/shards/lock", "")
	want(http.StatusOK, "POST", "/v1/commits", appendLine)
	// Nothing makes two copies of a post of MCP one, so it is not repeated.
	want(http.StatusServiceUnavailable, "POST", "/mcp", `{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "append", "arguments": {"shard": "log", "append": "line\n"}}}`)
	// A 429 would tell the agent that nothing was done.
	busy.Store(true)
	want(http.StatusServiceUnavailable, "POST", "/v1/commits", appendLine)
	if log := c.expect(http.StatusOK, 0, "GET", "/s/ann/v1/shards/log", "", "").body; log != strings.Repeat("line\n", 3) {
		t.Errorf("three appends left %q", log)
	}
}

func TestNginxAppliesNoAppendTwiceWhileNodesDie(t *testing.T) {
	c := clusterFor(t, nginx, "--behind-http-proxy="+nginxAddress)
	p := c.startNginx(c.nodes[0].URL, c.nodes[1].URL, c.nodes[2].URL)
	var statuses sync.Map
	var accepts atomic.Int64
	var agents sync.WaitGroup
	var stop atomic.Bool
	for agent := range 8 {
		agents.Go(func() {
			for n := 0; !stop.Load(); n++ {
				line := fmt.Sprintf("%d.%d", agent, n)
				a := p.ask("POST", fmt.Sprintf("/s/%d/v1/commits", agent), fmt.Sprintf(`{"writes": [{"shard": "log", "append": "%s\n"}]}`, line))
				if statuses.Store(line, a.status); a.status == http.StatusOK {
					accepts.Add(1)
				}
			}
		})
	}
	defer stop.Store(true)
	progress := func() {
		goal := accepts.Load() + 200
		c.await("appends are accepted", func() bool { return accepts.Load() > goal })
	}
	for node := range 3 {
		progress()
		c.kill(node)
		progress()
		c.start(node)
		c.awaitReady()
	}
	stop.Store(true)
	agents.Wait()
	applied := map[string]int{}
	for line := range strings.FieldsSeq(c.expect(http.StatusOK, 0, "GET", "/s/ann/v1/shards/log", "", "").body) {
		applied[line]++
	}
	for line, status := range statuses.Range {
		if n := applied[line.(string)]; n > 1 || status != http.StatusServiceUnavailable && (n == 1) != (status == http.StatusOK) {
			t.Errorf("the append of %s got %d, and was applied %d times", line, status, n)
		}
	}
}

func TestNginxWeakensOnlyItsOwnConnections(t *testing.T) {
	c := clusterFor(t, nginx, "--behind-http-proxy="+nginxAddress)
	p := c.startNginx(c.nodes[0].URL)
	c.leaveBobStale()
	const budget, plan = "/s/bob/v1/shards/budget", "/s/bob/v1/shards/plan"
	// Bob asks a node directly, and leaves the answer in his socket.
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.nodes[1].URL, "http://"))
	must(t, err)
	defer conn.Close()
	p.say(conn, get(budget))
	must(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = io.ReadFull(conn, make([]byte, 1))
	must(t, err)
	c.expect(http.StatusConflict, 2, "PUT", plan, "2", "spend 900")
	if a := p.ask("PUT", plan, "spend 900"); a.status != http.StatusConflict {
		t.Fatalf("through nginx the stale plan got %d %s", a.status, a.body)
	}
	// Nginx keeps its connection, and so could give no proof.
	if a := p.ask("GET", budget, ""); a.body != "300" {
		t.Fatalf("the fetch got %d %s", a.status, a.body)
	}
	c.expect(http.StatusOK, 2, "PUT", plan, "3", "spend 300")
}

func TestNginxCompressesNothing(t *testing.T) {
	c := clusterFor(t, nginx, "--behind-http-proxy")
	p := c.startNginx(c.nodes[0].URL)
	const page = "/s/ann/v1/shards/page"
	c.expect(http.StatusOK, 0, "PUT", page, "1", strings.Repeat("<p>text</p>", 100))
	answer, err := p.client.Get("http://" + p.address + page) // which asks for gzip
	must(t, err)
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK || answer.Uncompressed || strings.HasPrefix(answer.Header.Get("ETag"), "W/") {
		t.Errorf("the answer is %s, with %v", answer.Status, answer.Header)
	}
}

func TestNginxShowsANodeAnUploadThatBreaksOff(t *testing.T) {
	c := clusterFor(t, nginx, "--behind-http-proxy")
	p := c.startNginx(c.nodes[0].URL)
	half := strings.Repeat("x", 100<<10)
	for shard, begun := range map[string]string{
		"chunked": fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", len(half), half),
		"long":    fmt.Sprintf("Content-Length: %d\r\n\r\n%s", 2*len(half), half),
	} {
		conn, err := net.Dial("tcp", p.address)
		must(t, err)
		defer conn.Close()
		p.say(conn, "PUT /s/bob/v1/shards/"+shard+" HTTP/1.1\r\nHost: localhost\r\n"+begun)
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		must(t, err)
		must(t, answer.Body.Close())
		if !strings.Contains(answer.Header.Get("Cache-Control"), "no-transform") {
			t.Fatalf("the upload that stopped got %s, and not from a node", answer.Status)
		}
		if a := p.ask("PUT", "/s/bob/v1/shards/"+shard, strings.Repeat("y", len(half))); a.status != http.StatusBadRequest {
			t.Errorf("the rest of the %s upload got %d", shard, a.status)
		}
	}
}

func TestNginxKeepsNoBodyOrTokenOnItsDisk(t *testing.T) {
	c, dir := clusterFor(t, nginx, "--behind-http-proxy"), t.TempDir()
	p := c.startNginxIn(dir, c.nodes[0].URL, c.nodes[1].URL, c.nodes[2].URL)
	must(t, os.Remove(filepath.Join(dir, "client_body"))) // so that a body which is to be stored gets 500
	c.kill(0)
	const token = "rg_secret"
	for _, bytes := range []int{0, 30_000, 64_999, 65_000, 200_000} {
		for range 3 { // one for each node
			if a := p.ask("PUT", "/t/"+token+"/s/bob/v1/shards/a", strings.Repeat("x", bytes)); a.status == http.StatusInternalServerError {
				t.Errorf("nginx tried to store a body of %d bytes", bytes)
			}
		}
	}
	logged, err := os.ReadFile(filepath.Join(dir, "errors"))
	if must(t, err); strings.Contains(string(logged), token) {
		t.Errorf("the log has the token: %s", logged)
	}
}

func TestNginxLeavesOutANodeThatCannotServe(t *testing.T) {
	c := clusterFor(t, nginx, "--behind-http-proxy")
	for name, fault := range map[string]http.HandlerFunc{
		"cut off": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
		"paused":  func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	} {
		t.Run(name, func(t *testing.T) {
			c := *c
			c.t = t
			var asked atomic.Int32
			lost := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/routez" {
					fault(w, r)
				} else {
					asked.Add(1)
				}
			}))
			defer lost.Close()
			p := c.startNginx(c.nodes[0].URL, c.nodes[1].URL, lost.URL)
			for range 90 {
				p.ask("GET", "/healthz", "")
			}
			if asked.Load() >= 15 {
				t.Errorf("it got %d of 90 requests", asked.Load())
			}
		})
	}
}

func TestNginxChecksANodeWhoseAgentsAskForAMountedHost(t *testing.T) {
	c := clusterFor(t, nginx, "--behind-http-proxy", "--mount=wiki.internal=wiki/")
	target, err := url.Parse(c.nodes[0].URL)
	must(t, err)
	var checks, misses atomic.Int32
	relay := httputil.NewSingleHostReverseProxy(target)
	relay.ModifyResponse = func(r *http.Response) error {
		if r.Request.URL.Path == "/routez" {
			if checks.Add(1); r.StatusCode != http.StatusOK && r.StatusCode != http.StatusServiceUnavailable {
				misses.Add(1)
			}
		}
		return nil
	}
	node := httptest.NewServer(relay)
	defer node.Close()
	p := c.startNginx(node.URL)
	c.await("nginx has checked the node", func() bool {
		conn := p.send("GET /s/ann/v1/shards HTTP/1.1\r\nHost: wiki.internal\r\nConnection: close\r\n\r\n")
		_, err := io.Copy(io.Discard, conn)
		return err == nil && checks.Load() >= 10
	})
	if misses.Load() > 0 {
		t.Errorf("%d checks did not get the node's health", misses.Load())
	}
}

// While the cluster cannot serve, operators still need its nodes, and agents their explanations.
func TestNginxPassesRequestsOnWhateverComesOfItsChecks(t *testing.T) {
	c := clusterFor(t, nginx, "--behind-http-proxy")
	var status atomic.Int32
	status.Store(http.StatusOK)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/routez" {
			w.WriteHeader(int(status.Load()))
		}
	}))
	defer node.Close()
	p := c.startNginx(node.URL)
	for _, checked := range []int32{http.StatusForbidden, http.StatusTooManyRequests, http.StatusServiceUnavailable} {
		status.Store(checked)
		for range 20 {
			if a := p.ask("POST", "/mcp", "{}"); a.status != http.StatusOK {
				t.Fatalf("with checks that get %d, a request got %d %s", checked, a.status, a.body)
			}
		}
	}
}

// A node may take nearly all of the 4 s, so a request has no time to wait for a check.
func TestNginxHoldsNoRequestForACheck(t *testing.T) {
	c := clusterFor(t, nginx, "--behind-http-proxy")
	var requests, checks, held atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/routez" {
			requests.Add(1)
			return
		}
		before := requests.Load()
		if time.Sleep(300 * time.Millisecond); requests.Load() == before {
			held.Add(1)
		}
		checks.Add(1)
	}))
	defer node.Close()
	p := c.startNginx(node.URL)
	c.await("nginx has checked the node", func() bool { p.ask("GET", "/healthz", ""); return checks.Load() >= 4 })
	knownbug.Open(t, "nginx-check-outlasts-deadline", held.Load() == 0, "no request came during %d checks", held.Load())
}
