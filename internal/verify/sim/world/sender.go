package world

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"readgate"
	"readgate/internal/verify/history"
	"readgate/internal/verify/sim/kernel"
)

// senderDelay is how long a sender's packets take.
const senderDelay = 100 * time.Microsecond

// A sender sends a session's requests in a race or a census. Unlike a client it draws nothing, so they are the same in every schedule.
type sender struct {
	*world
	session   string
	keepAlive bool
	idle      map[*incarnation]*line
}

// A line is a sender's connection.
type line struct {
	*kernel.Conn
	in      *bufio.Reader
	process *incarnation
}

// A reply is the status of an answer, or of the MCP result in it, and a fetch's version or a commit's position. The status is 0 if none came.
type reply struct {
	status   int
	position readgate.Position
}

func (w *world) newSender(session string, keepAlive bool) *sender {
	return &sender{world: w, session: session, keepAlive: keepAlive, idle: map[*incarnation]*line{}}
}

func (c *sender) text(method, target, headers, body string) string {
	return fmt.Sprintf("%s /s/%s%s HTTP/1.1\r\nHost: readgate\r\n%s\r\n%s", method, c.session, target, headers, body)
}

func (c *sender) get(shard string) string { return c.text(http.MethodGet, shardsPath+shard, "", "") }

func (c *sender) put(shard, content, key string) string {
	return c.text(http.MethodPut, shardsPath+shard, fmt.Sprintf("%sContent-Length: %d\r\n", keyHeader(key), len(content)), content)
}

func (c *sender) putChunked(shard, content, key string) string {
	body := fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(content), content)
	return c.text(http.MethodPut, shardsPath+shard, keyHeader(key)+"Transfer-Encoding: chunked\r\n", body)
}

func keyHeader(key string) string {
	if key == "" {
		return ""
	}
	return "Idempotency-Key: " + key + "\r\n"
}

func (c *sender) post(r request) string {
	return c.text(r.method, r.target, fmt.Sprintf("Content-Length: %d\r\n", len(r.body)), string(r.body))
}

func (c *sender) putByMCP(shard, content, key string) string {
	return c.commitByMCP(object{"shard": shard, "content": content}, key)
}

// commitByMCP uses the key for the call's ID too.
func (c *sender) commitByMCP(write object, key string) string {
	var r request
	r.callTool(key, "commit", object{"writes": []object{write}, "idempotency_key": key})
	return c.post(r)
}

// dial returns nil if the connection is refused.
func (c *sender) dial(h *host) *line {
	id, l := readgate.SessionID(c.session), h.incarnation
	if l == nil || l.port == nil {
		return nil
	}
	conn := l.port.Dial(netip.AddrFrom4([4]byte{10, id[0], id[1], id[2]}), senderDelay, usualBufferBytes)
	if conn == nil {
		return nil
	}
	return &line{conn, bufio.NewReader(conn), l}
}

// begin sends some text, and does not wait. It returns nil if the connection is refused.
func (c *sender) begin(h *host, text string) *line {
	l := c.idle[h.incarnation]
	if delete(c.idle, h.incarnation); l == nil || l.Readable() {
		l = c.dial(h)
	}
	if c.tracef("%s sends %v %q, connected: %t", c.session, h, text, l != nil); l != nil {
		l.Send([]byte(text))
	}
	return l
}

func (c *sender) call(h *host, text string) reply { return c.await(c.begin(h, text)) }

// await reads an answer.
func (c *sender) await(l *line) reply {
	if l == nil {
		return reply{}
	}
	l.Deadline = time.Now().Add(clientTimeout)
	response, err := http.ReadResponse(l.in, nil)
	var body []byte
	if err == nil {
		body, err = io.ReadAll(response.Body)
	}
	if err != nil {
		c.tracef("%s gets %v", c.session, err)
		l.Close()
		return reply{}
	}
	c.tracef("%s gets %d %s", c.session, response.StatusCode, body)
	if c.keepAlive && !response.Close {
		c.idle[l.process] = l
	} else {
		l.Close()
	}
	op := history.Op{Kind: history.Commit, Status: response.StatusCode}
	if op.Status == http.StatusOK && strings.Contains(string(body), `"result"`) {
		body = unwrapResult(&op, body)
	}
	got := reply{status: op.Status}
	version, _ := strconv.ParseUint(response.Header.Get("Shard-Version"), 10, 64) // most answers have none
	got.position = readgate.Position(version)
	if _, rest, found := strings.Cut(string(body), `"position":`); found {
		must(fmt.Sscanf(rest, "%d", (*uint64)(&got.position)))
	}
	return got
}

func (r reply) isAccept() bool { return r.status == http.StatusOK }

// isRefusal reports whether the commit has been decided, and not accepted.
func (r reply) isRefusal() bool {
	return r.status >= http.StatusBadRequest && r.status < http.StatusInternalServerError &&
		r.status != http.StatusTooManyRequests && r.status != http.StatusRequestTimeout
}

// crowd takes all of a node's connections, until the function that it returns is called.
func (w *world) crowd(h *host) (leave func()) {
	crowd := w.newSender("crowd", false)
	var lines []*line
	for range maxConnections {
		if l := crowd.dial(h); l != nil {
			lines = append(lines, l)
		}
	}
	time.Sleep(2 * time.Millisecond)
	return func() {
		for _, l := range lines {
			l.Close()
		}
	}
}
