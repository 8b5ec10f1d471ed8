package faulttest

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// These tests run the configurations in packaging/proxies, with only their addresses changed.

// nginxMain is what a distribution's main file provides. Its cache is one that the
// operator has turned on for other sites.
const nginxMain = `daemon off; master_process off; pid nginx.pid; events { worker_connections 4096; }
http {
  client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  access_log off; proxy_cache_path cache keys_zone=all:1m; proxy_cache all; proxy_cache_valid any 1h;
  %s
}`

// A proxy is HAProxy or nginx in front of a cluster.
type proxy struct {
	t       *testing.T
	name    string
	address string
	client  *http.Client
}

func behindEachProxy(t *testing.T, test func(c *cluster, start func(upstreams ...string) *proxy)) {
	t.Parallel()
	for _, name := range []string{"haproxy", "nginx"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			program, err := exec.LookPath(name)
			if err != nil {
				t.Skip(err)
			}
			c := startCluster(t, shape{size: 3, replicas: 3}, "--memory=256MiB", "--procs=4")
			test(c, func(upstreams ...string) *proxy { return c.startProxy(program, upstreams) })
		})
	}
}

func (c *cluster) startProxy(program string, upstreams []string) *proxy {
	p := &proxy{t: c.t, name: filepath.Base(program), address: fmt.Sprint("127.0.0.1:", c.port+8), client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 100}}}
	replacements := []string{"bind :7400", "bind " + p.address, "listen 7400", "listen " + p.address, "maxconn 10000", "maxconn 1000", "${.FILE}", fmt.Sprint("readgate", c.port)}
	for i, upstream := range upstreams {
		replacements = append(replacements, fmt.Sprintf("10.0.0.%d:7400", i+1), strings.TrimPrefix(upstream, "http://"))
	}
	dir := c.t.TempDir()
	file := filepath.Join(dir, "config")
	shipped, frame, arguments := "haproxy.cfg", "%s", []string{program, "-db", "-f", file}
	if p.name == "nginx" {
		shipped, frame, arguments = "nginx.conf", nginxMain, []string{program, "-p", dir, "-c", file, "-e", "stderr"}
	}
	text, err := os.ReadFile(filepath.Join("../../../packaging/proxies", shipped))
	must(c.t, err)
	must(c.t, os.WriteFile(file, fmt.Appendf(nil, frame, strings.NewReplacer(replacements...).Replace(string(text))), 0o600))
	cmd := c.spawn(filepath.Join(c.dir, "proxy.log"), arguments...)
	c.t.Cleanup(func() {
		_ = cmd.Process.Kill() // its log says if it has gone already
		_ = cmd.Wait()
	})
	c.await("the proxy serves", func() bool { return p.ask("GET", "/healthz", "").status == http.StatusOK })
	return p
}

// ask sends a request once, with no key.
func (p *proxy) ask(method, path, body string, header ...string) answer {
	request, _ := http.NewRequest(method, "http://"+p.address+path, strings.NewReader(body))
	if header != nil {
		request.Header.Set(header[0], header[1])
	}
	response, err := p.client.Do(request)
	if err != nil {
		return answer{body: err.Error()}
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return answer{response.StatusCode, string(text), response.Header}
}

// send writes text in one packet, on a connection of its own.
func (p *proxy) send(text string) net.Conn {
	conn, err := net.Dial("tcp", p.address)
	must(p.t, err)
	p.t.Cleanup(func() { conn.Close() })
	_, err = io.WriteString(conn, text)
	must(p.t, err)
	return conn
}

func (p *proxy) expectOn(conn net.Conn, status int) {
	p.t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(p.t, err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != status {
		p.t.Fatalf("got %d %s, want %d", response.StatusCode, body, status)
	}
}

// leaveBobStale has bob read the budget and make a commit, and then has ann change it.
func (c *cluster) leaveBobStale() {
	c.expect(http.StatusOK, 0, "PUT", "/s/ann/v1/shards/budget", "1", "900")
	c.expect(http.StatusOK, 0, "GET", "/s/bob/v1/shards/budget", "", "")
	c.expect(http.StatusOK, 0, "PUT", "/s/bob/v1/shards/notes", "1", "")
	c.expect(http.StatusOK, 0, "PUT", "/s/ann/v1/shards/budget", "2", "300")
}

// A tap passes a proxy's connections on to a node, and tells when a request for a shard has gone by,
// and when the proxy has hung up on one before its answer.
func (c *cluster) tap(node int) (address string, passed, hungUp <-chan struct{}) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	seen, abandoned := make(chan struct{}, 100), make(chan struct{}, 100)
	relay := func(from net.Conn) {
		defer from.Close()
		to, err := net.Dial("tcp", strings.TrimPrefix(c.nodes[node].URL, "http://"))
		if err != nil {
			return
		}
		var unanswered atomic.Bool
		go func() {
			for buffer := make([]byte, 64<<10); ; {
				n, err := to.Read(buffer)
				if err != nil {
					return
				}
				unanswered.Store(false)
				_, _ = from.Write(buffer[:n])
			}
		}()
		for buffer := make([]byte, 64<<10); err == nil; {
			var n int
			n, err = from.Read(buffer)
			forShard := strings.Contains(string(buffer[:n]), "/v1/shards/")
			unanswered.CompareAndSwap(false, forShard)
			if _, _ = to.Write(buffer[:n]); forShard {
				seen <- struct{}{}
			}
		}
		if to.Close(); unanswered.Load() {
			abandoned <- struct{}{}
		}
	}
	go func() {
		for from, err := listener.Accept(); err == nil; from, err = listener.Accept() {
			go relay(from)
		}
	}()
	return listener.Addr().String(), seen, abandoned
}

func TestProxyPassesOnAHangUp(t *testing.T) {
	behindEachProxy(t, func(c *cluster, start func(...string) *proxy) {
		tap, passed, hungUp := c.tap(0)
		p := start(tap, tap, tap)
		c.leaveBobStale()

		c.signal(syscall.SIGSTOP, 1, 2) // which holds the GET
		conn := p.send("GET /s/bob/v1/shards/budget HTTP/1.1\r\nHost: localhost\r\n\r\n")
		<-passed
		conn.Close()
		c.await("the proxy hangs up too", func() bool { return len(hungUp) > 0 })
		c.signal(syscall.SIGCONT, 1, 2)
		c.expect(http.StatusOK, 0, "GET", "/s/eve/v1/shards/budget", "", "")
		time.Sleep(time.Second) // for the held GET to be answered too. If it has not been, the test only shows less
		c.expect(http.StatusConflict, 0, "PUT", "/s/bob/v1/shards/plan", "2", "spend 900")
	})
}

func TestProxyPassesOnACommitsFirstByte(t *testing.T) {
	behindEachProxy(t, func(c *cluster, start func(...string) *proxy) {
		tap, passed, _ := c.tap(0)
		p := start(tap, tap, tap)
		c.leaveBobStale()

		// It is too large for a proxy to keep. TestProxyDatesACommitByItsFirstByte has one that is not.
		conn := p.send("PUT /s/bob/v1/shards/plan HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100000\r\n\r\nspend 90")
		c.await("the proxy passes on the start of the PUT", func() bool { return len(passed) > 0 })
		time.Sleep(500 * time.Millisecond) // for the node to read it
		c.expect(http.StatusOK, 0, "GET", "/s/bob/v1/shards/budget", "", "")
		_, err := io.WriteString(conn, strings.Repeat("0", 100000-len("spend 90")))
		must(c.t, err)
		p.expectOn(conn, http.StatusConflict)
	})
}

func TestProxysRepeatIsTheSameCommit(t *testing.T) {
	behindEachProxy(t, func(c *cluster, start func(...string) *proxy) {
		// This stands for a node that applies a commit, and dies before it can say so.
		var doomed atomic.Bool
		node, err := url.Parse(c.nodes[0].URL)
		must(c.t, err)
		relay := httputil.NewSingleHostReverseProxy(node)
		dying := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodGet && doomed.Swap(false) {
				relay.ServeHTTP(httptest.NewRecorder(), r)
				panic(http.ErrAbortHandler)
			}
			relay.ServeHTTP(w, r)
		}))
		defer dying.Close()
		p := start(dying.URL, dying.URL, dying.URL)

		for _, request := range [][2]string{
			{"PUT /s/a/v1/shards/log HTTP/1.1\r\nIf-None-Match: *", "put;"},
			{"POST /s/a/v1/commits HTTP/1.1", `{"writes": [{"shard": "log", "append": "append;"}]}`},
			{
				"POST /s/a/mcp HTTP/1.1\r\nContent-Type: application/json\r\nAccept: application/json, text/event-stream",
				`{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "edit", "arguments": {"shard": "log", "edits": [{"old": "put;", "new": "put;edit;"}]}}}`,
			},
		} {
			doomed.Store(true)
			p.expectOn(p.send(fmt.Sprintf("%s\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", request[0], len(request[1]), request[1])), http.StatusOK)
		}
		if got := c.expect(http.StatusOK, 0, "GET", "/s/b/v1/shards/log", "", "").body; got != "put;edit;append;" {
			c.t.Errorf("the log is %q", got)
		}

		if a := p.ask("GET", "/healthz", ""); a.status != http.StatusOK { // which leaves used connections on both sides of the proxy
			c.t.Fatalf("got %d %s", a.status, a.body)
		}
		dying.Close()
		for _, used := range []bool{true, false} {
			a := p.ask("PUT", "/s/a/v1/shards/log", "")
			if a.status != http.StatusServiceUnavailable || !strings.Contains(a.body, `"unavailable"`) || a.header.Get("Retry-After") != "1" {
				c.t.Errorf("with no node, on a used connection (%v), got %d %s %v", used, a.status, a.body, a.header)
			}
			p.client.CloseIdleConnections()
		}
	})
}

// The checked agents send keys. Beside them run others that send none.
func TestNodesAreKilledBehindAProxy(t *testing.T) {
	behindEachProxy(t, func(c *cluster, start func(...string) *proxy) {
		direct := []string{c.nodes[0].URL, c.nodes[1].URL, c.nodes[2].URL}
		p := start(direct...)
		for _, n := range c.nodes {
			n.URL = "http://" + p.address // for the agents, who take it before the faults begin
		}
		(&trial{cluster: c}).run(calm, func(c *trial) {
			for i, n := range c.nodes {
				n.URL = direct[i]
			}
			var stop atomic.Bool
			var writers sync.WaitGroup
			results := make([]map[string]int, 16)
			for i := range results {
				writers.Go(func() { results[i] = p.writeWithoutKeys(fmt.Sprint("keyless", i), &stop) })
			}
			defer writers.Wait()
			defer stop.Store(true)
			for _, rank := range []int{0, 1} {
				victim := c.byRank()[rank]
				c.kill(victim)
				c.serves()
				c.start(victim)
				c.recovers()
			}
			stop.Store(true)
			writers.Wait()
			statuses := map[int]int{}
			for i, result := range results {
				log := c.expect(http.StatusOK, 0, "GET", fmt.Sprint("/s/auditor/v1/shards/keyless", i), "", "").body
				for line, status := range result {
					statuses[status]++
					if n := strings.Count(log, line); n > 1 || status == http.StatusOK && n == 0 || status == http.StatusConflict && n > 0 {
						c.t.Errorf("an append that got %d was applied %d times", status, n)
					}
				}
			}
			c.t.Log("appends without a key, by status:", statuses)
		})
	})
}

// writeWithoutKeys creates shards, and appends lines to one, until told to stop. It returns each line's status.
func (p *proxy) writeWithoutKeys(name string, stop *atomic.Bool) map[string]int {
	statuses, base := map[string]int{}, "/s/"+name+"/v1/"
	for !stop.Load() {
		line := rand.Text()
		// A repeat that passed for a new commit would find the shard there, and get 412.
		if a := p.ask("PUT", "/s/"+line+"/v1/shards/"+line, line, "If-None-Match", "*"); a.status == 0 || a.status == http.StatusPreconditionFailed {
			p.t.Errorf("a create got %d %s", a.status, a.body)
		}
		statuses[line] = p.ask("POST", base+"commits", fmt.Sprintf(`{"writes": [{"shard": %q, "append": %q}]}`, name, line)).status
		if statuses[line] != http.StatusOK {
			p.ask("GET", base+"shards/"+name, "")
		}
	}
	return statuses
}
