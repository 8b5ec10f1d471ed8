package faulttest

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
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

// These tests run packaging/proxies/haproxy.cfg, with only its addresses and its limit on connections changed.

// A proxy is HAProxy or nginx in front of a cluster.
type proxy struct {
	t       *testing.T
	address string
	client  *http.Client
}

// clusterForProxy starts a cluster for a test that needs HAProxy.
func clusterForProxy(t *testing.T, flags ...string) *cluster {
	return clusterFor(t, "haproxy", flags...)
}

func clusterFor(t *testing.T, proxy string, flags ...string) *cluster {
	t.Parallel()
	if _, err := exec.LookPath(proxy); err != nil {
		t.Skip(err)
	}
	return startCluster(t, shape{size: 3, replicas: 3}, append(flags, "--memory=256MiB", "--procs=4")...)
}

// proxyTo starts HAProxy with one upstream in the place of all three.
func (c *cluster) proxyTo(upstream string, replacements ...string) *proxy {
	return c.startProxy([]string{upstream, upstream, upstream}, replacements...)
}

func (c *cluster) startProxy(upstreams []string, replacements ...string) *proxy {
	p := &proxy{t: c.t, address: fmt.Sprint("127.0.0.1:", c.port+8), client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 100}}}
	replacements = append(replacements, "bind :7400", "bind "+p.address, "maxconn 20000", "maxconn 1000")
	for i, upstream := range upstreams {
		replacements = append(replacements, fmt.Sprintf("10.0.0.%d:7400", i+1), strings.TrimPrefix(upstream, "http://"))
	}
	file := filepath.Join(c.t.TempDir(), "config")
	text, err := os.ReadFile("../../../packaging/proxies/haproxy.cfg")
	must(c.t, err)
	must(c.t, os.WriteFile(file, []byte(strings.NewReplacer(replacements...).Replace(string(text))), 0o600))
	return p.run(c, "haproxy", "-db", "-f", file)
}

func (p *proxy) run(c *cluster, command ...string) *proxy {
	cmd := c.spawn(filepath.Join(c.dir, "proxy.log"), command...)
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
	c := clusterForProxy(t)
	tap, passed, hungUp := c.tap(0)
	p := c.proxyTo(tap)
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
}

func TestProxyPassesOnACommitsFirstByte(t *testing.T) {
	c := clusterForProxy(t)
	tap, passed, _ := c.tap(0)
	p := c.proxyTo(tap)
	c.leaveBobStale()

	conn := p.send("PUT /s/bob/v1/shards/plan HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100000\r\n\r\nspend 90")
	c.await("the proxy passes on the start of the PUT", func() bool { return len(passed) > 0 })
	time.Sleep(500 * time.Millisecond) // for the node to read it
	c.expect(http.StatusOK, 0, "GET", "/s/bob/v1/shards/budget", "", "")
	_, err := io.WriteString(conn, strings.Repeat("0", 100000-len("spend 90")))
	must(c.t, err)
	p.expectOn(conn, http.StatusConflict)
}

func TestProxySendsNoRequestTwice(t *testing.T) {
	c := clusterForProxy(t)
	var copies atomic.Int32
	// This stands for a node that applies a commit, and dies before it can say so.
	dying := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/v1/") {
			copies.Add(1)
			panic(http.ErrAbortHandler)
		}
	}))
	defer dying.Close()
	p := c.proxyTo(dying.URL)
	for _, request := range []string{put("/s/a/v1/shards/log", "x"), get("/s/a/v1/shards/log")} {
		answer, _ := io.ReadAll(p.send(request)) // which may end in a reset
		if sent := copies.Swap(0); sent != 1 || len(answer) > 0 {
			t.Errorf("%q was sent %d times, and got %q", request, sent, answer)
		}
	}
}

// The checked agents send keys. Beside them run others that send none.
func TestNodesAreKilledBehindAProxy(t *testing.T) {
	c := clusterForProxy(t)
	direct := []string{c.nodes[0].URL, c.nodes[1].URL, c.nodes[2].URL}
	p := c.startProxy(direct)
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
		if statuses[http.StatusOK] == 0 {
			c.t.Error("no append was accepted")
		}
		c.t.Log("appends without a key, by status:", statuses)
	})
}

// writeWithoutKeys creates shards, and appends lines to one, until told to stop. It returns each line's status.
func (p *proxy) writeWithoutKeys(name string, stop *atomic.Bool) map[string]int {
	statuses, base := map[string]int{}, "/s/"+name+"/v1/"
	for !stop.Load() {
		line := rand.Text()
		// A repeat that passed for a new commit would find the shard there, and get 412.
		if a := p.ask("PUT", "/s/"+line+"/v1/shards/"+line, line, "If-None-Match", "*"); a.status == http.StatusPreconditionFailed {
			p.t.Errorf("a create got %d %s", a.status, a.body)
		}
		statuses[line] = p.ask("POST", base+"commits", fmt.Sprintf(`{"writes": [{"shard": %q, "append": %q}]}`, name, line)).status
		if statuses[line] != http.StatusOK {
			p.ask("GET", base+"shards/"+name, "")
		}
	}
	return statuses
}
