package main

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// patience is when "common HTTP clients give up".
const patience = 5 * time.Second

type header map[string]string

type answer struct {
	status int
	header http.Header
	body   []byte
	err    string
	came   time.Time // when the kernel had the answer
	wrote  time.Time // when the kernel had its first bytes
}

// manner is how a request is put on its connection. The zero value sends it whole and alone.
type manner struct {
	split  int           // if not 0, only so many bytes are sent before during; if negative, all but so many
	during func()        // is called once the first bytes are written
	behind string        // a whole request to pipeline it behind, whose answer is read and dropped
	conn   string        // as Op.Conn
	from   string        // if not empty, the client's address, on a connection of its own
	breaks bool          // the rest is never sent
	haste  time.Duration // if not 0, it gives up so long after the request was written
	drop   string        // "tls" or "raw": the answer is left unread, and the connection closed in that way
	own    *ownPools     // if not nil, the session has connections of its own
}

type conn struct {
	net.Conn
	r *bufio.Reader
	s *stamped
}

// pool keeps idle connections. net/http's client is not used, as it retries unseen.
type pool struct {
	mu   sync.Mutex
	idle []*conn
}

func (p *pool) drop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.idle {
		c.Close()
	}
	p.idle = nil
}

func (n *Node) do(method, path string, h header, body []byte) answer {
	return n.doWithin(patience, method, path, h, body, manner{})
}

func (n *Node) doWithin(limit time.Duration, method, path string, h header, body []byte, m manner) answer {
	var c *conn
	p := &n.pool
	if m.own != nil {
		p = m.own.of(n)
	}
	end := time.Now().Add(limit)
	p.mu.Lock()
	if k := len(p.idle); k > 0 && m.conn == "" && m.from == "" {
		c, p.idle = p.idle[k-1], p.idle[:k-1]
	}
	p.mu.Unlock()
	if c == nil {
		dialer := net.Dialer{Timeout: 1500 * time.Millisecond}
		if m.from != "" {
			dialer.LocalAddr = &net.TCPAddr{IP: net.ParseIP(m.from)}
		}
		raw, err := dialer.Dial("tcp", n.ip+agentPort)
		if err != nil {
			return answer{status: notSent, err: err.Error()}
		}
		s := stamp(raw)
		c = &conn{raw, bufio.NewReader(s), s}
		if useTLS {
			t, err := secure(raw, s)
			if err != nil {
				return answer{status: notSent, err: err.Error()}
			}
			c = &conn{t, bufio.NewReader(t), s}
		}
	}
	_ = c.SetDeadline(end)
	var b bytes.Buffer
	b.WriteString(m.behind)
	fmt.Fprintf(&b, "%s %s HTTP/1.1\r\nHost: %s\r\n", method, path, n.ip+agentPort)
	for k, v := range h {
		fmt.Fprintf(&b, "%s: %s\r\n", k, v)
	}
	if m.conn == "close" {
		b.WriteString("Connection: close\r\n")
	}
	if method == "PUT" || method == "POST" || method == "PATCH" {
		fmt.Fprintf(&b, "Content-Length: %d\r\n", len(body))
	}
	b.WriteString("\r\n")
	b.Write(body)
	var resp *http.Response
	var got []byte
	split := m.split
	if split <= 0 {
		split += b.Len()
	}
	_, err := c.Write(b.Bytes()[:split])
	wrote := time.Now()
	if m.haste > 0 {
		_ = c.SetDeadline(wrote.Add(m.haste))
	}
	if m.during != nil {
		m.during()
	}
	if err == nil && split < b.Len() && !m.breaks {
		_ = c.SetDeadline(time.Now().Add(limit))
		_, err = c.Write(b.Bytes()[split:])
	}
	if err == nil && m.drop != "" {
		_ = c.s.raw.Read(func(fd uintptr) bool { // until the answer, and not only a session ticket, has come
			n, _, e := syscall.Recvfrom(int(fd), make([]byte, 400), syscall.MSG_PEEK)
			return e != syscall.EAGAIN && (n == 0 || n > 220)
		})
		time.Sleep(time.Duration(rand.IntN(3000)) * time.Microsecond)
		if t, ok := c.Conn.(*tls.Conn); ok && m.drop == "raw" {
			t.NetConn().Close()
		} else {
			c.Close()
		}
		return answer{status: lost, err: "dropped " + m.drop, wrote: wrote}
	}
	if err == nil && m.behind != "" {
		if resp, err = http.ReadResponse(c.r, nil); err == nil {
			_, err = io.ReadAll(resp.Body)
		}
	}
	if err == nil {
		resp, err = http.ReadResponse(c.r, &http.Request{Method: method})
	}
	if err == nil {
		got, err = io.ReadAll(resp.Body)
	}
	if err != nil {
		c.Close()
		return answer{status: lost, err: err.Error(), wrote: wrote}
	}
	came := c.s.came
	if resp.Close || m.conn != "" || m.from != "" {
		c.Close()
	} else {
		p.mu.Lock()
		p.idle = append(p.idle, c)
		p.mu.Unlock()
	}
	return answer{status: resp.StatusCode, header: resp.Header, body: got, wrote: wrote, came: came}
}

// ownPools are the connections of one session, as an agent with its own HTTP client has.
type ownPools struct{ m sync.Map }

func (o *ownPools) of(n *Node) *pool {
	p, _ := o.m.LoadOrStore(n.cmd, new(pool))
	return p.(*pool)
}

// identity is who sends a request.
type identity struct {
	run                        *Run
	holder, name, token, scope string
	role, conn                 string
	own                        *ownPools
	ballast                    int // the percentage of its reads that many more follow; see weighDown
}

// call is a request, apart from who sends it.
type call struct {
	method, path string
	header       header
	body         []byte
	mcp, s3      bool
	limit        time.Duration
	manner       manner
}

func tool(name string, args map[string]any) call {
	b, _ := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": map[string]any{"name": name, "arguments": args}})
	return call{method: "POST", path: "/mcp", body: b, mcp: true, header: header{"Content-Type": "application/json", "Accept": "application/json, text/event-stream", "Prefer": "diffs=0"}}
}

func escape(name string) string { return strings.ReplaceAll(url.PathEscape(name), "%2F", "/") }

// send makes one attempt, in one of the ways to name a session and a token, and records it.
// The caller may add to the returned Op. An MCP answer is put in the form of the HTTP one.
func (id identity) send(n *Node, op Op, c call) (*Op, answer) {
	h, path := header{}, c.path
	for k, v := range c.header {
		h[k] = v
	}
	switch way := rand.IntN(6); {
	case c.s3:
		sign(h, c, n.ip+agentPort, id.name, id.token)
	case way == 0:
		h["Authorization"] = "Basic " + base64.StdEncoding.EncodeToString([]byte(id.name+":"+id.token))
	case way == 1:
		path = "/t/" + id.token + "/s/" + id.name + path
	case way == 2:
		h["Authorization"], h["Agent-Session"] = "Bearer "+id.token, id.name
	default:
		h["Authorization"], path = "Bearer "+id.token, "/s/"+id.name+path
	}
	if c.limit == 0 {
		c.limit = patience
	}
	o := &op
	o.Node, o.Sess, o.Scope, o.MCP, o.Ver = n.Host, id.holder+"/"+id.name, id.scope, c.mcp, -1
	if o.Role == "" {
		o.Role = id.role
	}
	o.S3, o.Conn, c.manner.conn = c.s3, id.conn, id.conn
	c.manner.own = id.own
	o.T0 = id.run.now()
	a := n.doWithin(c.limit, c.method, path, h, c.body, c.manner)
	o.T1 = id.run.now()
	if !a.wrote.IsZero() {
		o.Wrote = a.wrote.Sub(id.run.began).Microseconds()
	}
	if !a.came.IsZero() {
		o.Came = a.came.Sub(id.run.began).Microseconds()
	}
	if a.status > 0 && a.header.Get("Cache-Control") != "no-store, no-transform" {
		id.run.trouble("api", "%s %s got %d with Cache-Control %q", c.method, c.path, a.status, a.header.Get("Cache-Control"))
	}
	if _, err := strconv.Atoi(a.header.Get("Retry-After")); (a.status == 429 || a.status == 503) && err != nil {
		id.run.trouble("api", "%s %s got %d with no Retry-After", c.method, c.path, a.status)
	}
	if c.mcp && a.status == 200 {
		a = unwrap(a)
	}
	if c.s3 && a.status > 0 {
		a = fromS3(a)
	}
	o.Status, o.Note = a.status, a.err
	if v, err := strconv.ParseInt(a.header.Get("Shard-Version"), 10, 64); err == nil {
		o.Ver = v
	}
	o.Replayed = a.header.Get("Idempotent-Replayed") == "true"
	if a.status >= 400 && c.method != "HEAD" {
		var p struct {
			Code, Detail string
			Stale        []Stale
			Shards       []string
			Changes      []Change
			Receipt      string
		}
		var rpc struct {
			Error struct{ Data json.RawMessage }
		}
		if c.mcp && json.Unmarshal(a.body, &rpc) == nil && rpc.Error.Data != nil { // a refused notification
			a.body = rpc.Error.Data
		}
		if json.Unmarshal(a.body, &p) != nil || p.Code == "" {
			id.run.trouble("api", "%s %s got %d with no problem: %.200s", c.method, c.path, a.status, a.body)
		}
		o.Code, o.Stale, o.Names = p.Code, p.Stale, p.Shards
		o.Changes, o.Receipt = p.Changes, p.Receipt
		if a.status == 400 || a.status == 422 || a.status == 429 || a.status >= 500 {
			o.Note = p.Detail
		}
	}
	id.run.record(o)
	if o.Kind != "commit" && o.Kind != "reset" && o.Kind != "probe" && o.Role != "excuse" && o.Role != "overlap" && !o.failed() && chance(id.ballast) {
		id.weighDown(n)
	}
	return o, a
}

func unwrap(a answer) answer {
	var m struct {
		Result struct {
			Content []struct{ Text string }
			IsError bool
		}
	}
	if json.Unmarshal(a.body, &m) != nil || len(m.Result.Content) == 0 {
		return answer{status: 599, body: a.body, err: string(a.body)}
	}
	// A read is a line of JSON and then the content: in one block, or in two up to 3862369.
	first, content, read := strings.Cut(m.Result.Content[0].Text, "\n")
	if len(m.Result.Content) > 1 {
		content, read = m.Result.Content[1].Text, true
	}
	var meta struct {
		Status  int
		Version *int64
	}
	_ = json.Unmarshal([]byte(first), &meta)
	out := answer{status: 200, header: http.Header{}, body: []byte(first)}
	if m.Result.IsError {
		out.status = meta.Status
	}
	if meta.Version != nil {
		out.header.Set("Shard-Version", fmt.Sprint(*meta.Version))
		if out.status == 200 {
			out.body = nil
		}
	}
	if read && !m.Result.IsError && meta.Version != nil {
		out.body = []byte(content)
		if bytes.HasPrefix(out.body, []byte(`--- "`)) || strings.Contains(first, "diff") || strings.Contains(first, "since") {
			out.header.Set("Diff-From", "some")
		}
	}
	return out
}

// patch applies a unified diff to text whose lines all end in a newline.
func patch(old, diff []byte) ([]byte, error) {
	src := strings.SplitAfter(string(old), "\n")
	var out bytes.Buffer
	at, inHunk := 0, false
	for _, l := range strings.SplitAfter(string(diff), "\n") {
		switch {
		case strings.HasPrefix(l, "@@ -"):
			from, count, _ := strings.Cut(strings.Fields(l)[1][1:], ",")
			start, _ := strconv.Atoi(from)
			if count != "0" {
				start--
			}
			if start < at || start > len(src) {
				return nil, fmt.Errorf("bad hunk %q", l)
			}
			out.WriteString(strings.Join(src[at:start], ""))
			at, inHunk = start, true
		case !inHunk || l == "":
		case l[0] == '+':
			out.WriteString(l[1:])
		case at >= len(src) || src[at] != l[1:]:
			return nil, fmt.Errorf("line %d is not %.60q", at+1, l)
		default:
			if l[0] == ' ' {
				out.WriteString(l[1:])
			}
			at++
		}
	}
	out.WriteString(strings.Join(src[at:], ""))
	return out.Bytes(), nil
}
