package swarm

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"

	"readgate"
	"readgate/internal/verify/history"
)

// A request is what an agent sends. Each try of it fills in op's answer anew.
type request struct {
	op          history.Op
	method      string
	path, shard string // the URL's path is the two together
	contentType string
	part        history.Question // that it asks for
	body        []byte
	mcp         bool                 // the answer is a tool's result
	doubtful    bool                 // an earlier try may have been decided
	hangUp      bool                 // close the connection in place of reading the first answer
	drop        bool                 // reset the connection after the answer, and make no use of it
	onContent   func(content []byte) // sees the body of a GET's 200 or the content that a take got, and must not keep it
	// baseOf, if set, asks for the changes in a rejection, and returns the text that a diff is made on. The texts that result are in changed.
	baseOf  func(shard string) view
	changed []string

	node  int   // to which its first try went
	bytes int64 // of the bodies of all its tries and their answers
}

// A client sends one request at a time, and records every try.
//
// It writes requests itself and keeps its own connection. A general client's
// pools, URL parsing and header maps would cost as much as the server under test.
type client struct {
	*Swarm
	habits *Group
	home   int // the node that it uses while that is up
	// onFailure is told of each try that decided nothing.
	onFailure func(r *request, kind string)
	private   bool // no other agent uses the shards that it writes

	conn       *connection
	idle       idlePool // if its habit is to reset idle connections
	head       []byte
	parts      [2][]byte
	unsent     net.Buffers
	retryAfter time.Duration // as the last answer asked
	lastErr    error
}

// The problem codes that agents act on.
const (
	codeStaleRead    = "stale_read"
	codeUnreadTarget = "unread_target"
)

var errHungUp = errors.New("hung up")

const (
	backoffStep = 20 * time.Millisecond
	maxBackoff  = 500 * time.Millisecond
)

// send tries r until it has a final answer or the agent's timeout ends. After a lost
// connection or a 503, it sends the same request to the next node. After a 429 it stays
// with the node, as HTTP clients do, and so keeps its connection unless told to close it.
// With MoveAfter429 it moves on then too, which costs the nodes a new connection for each refusal.
func (c *client) send(r *request) {
	if c.habits.RandomNode || !c.willing(c.nodes[c.home%len(c.nodes)]) {
		c.home = c.anyWilling()
	}
	at := c.home
	r.node = c.firstUp(at)
	began := c.clock.Nanos()
	for tries := 0; ; tries++ {
		at = c.firstUp(at)
		c.try(c.nodes[at], r)
		if !r.op.Unknown() && r.op.Status != http.StatusTooManyRequests ||
			time.Duration(r.op.EndNanos-began) >= c.habits.GiveUp || c.interrupted.Load() {
			return
		}
		if r.op.Status != http.StatusTooManyRequests || c.habits.MoveAfter429 {
			at++
		}
		pause := min(time.Duration(tries)*backoffStep, maxBackoff)
		if c.habits.ObeyRetryAfter {
			pause = max(pause, c.retryAfter)
		}
		time.Sleep(pause)
	}
}

func (c *client) willing(n *node) bool {
	return !n.spared.Load() && (!c.habits.Balanced || !n.unrouted.Load())
}

// anyWilling draws one of the nodes that want agents, or any node if none does.
func (c *client) anyWilling() int {
	chosen, willing := rand.IntN(len(c.nodes)), 0
	for i, n := range c.nodes {
		if !c.willing(n) {
			continue
		}
		willing++
		if rand.IntN(willing) == 0 {
			chosen = i
		}
	}
	return chosen
}

// firstUp returns the first node from i on that is up and wants agents, or i if there is none.
func (c *client) firstUp(i int) int {
	for step := range c.nodes {
		if at := (i + step) % len(c.nodes); c.willing(c.nodes[at]) && (c.habits.Balanced || !c.nodes[at].down.Load()) {
			return at
		}
	}
	return i % len(c.nodes)
}

func (c *client) try(n *node, r *request) {
	op := &r.op
	*op = history.Op{
		Kind: op.Kind, Session: op.Session, Shard: op.Shard, Part: r.part, Key: op.Key, Writes: op.Writes, Take: op.Take, Handoff: op.Handoff,
		Recovery: history.Recovery{Asks: op.Kind == history.Commit && (r.mcp || r.baseOf != nil), Echo: op.Echo},
	}
	if op.Kind == history.Commit && c.history != nil && c.history.Declared != nil { // the cluster may have --show-changes
		op.Asks = true
	}
	c.retryAfter = 0
	if c.lastErr = c.connect(n); c.lastErr != nil {
		n.fail()
		op.EndNanos = c.clock.Nanos()
		c.onFailure(r, "unreachable") // nothing left, so there is nothing to record
		return
	}
	op.StartNanos = c.clock.Nanos()
	reusable, err := c.exchange(r)
	op.EndNanos, c.lastErr = c.clock.Nanos(), err
	r.doubtful = r.doubtful || op.Unknown()
	if c.Direct {
		c.conn.date(op)
	}
	if op.Unseen = r.drop; r.drop {
		c.conn.reset()
	}
	c.release(reusable && !r.drop)
	if c.history != nil {
		c.history.record(op, c.private)
	}
	switch {
	case errors.Is(err, errHungUp):
	case errors.Is(err, os.ErrDeadlineExceeded), errors.Is(err, fasthttp.ErrTimeout):
		n.fail()
		c.onFailure(r, "timeout")
	case err != nil:
		c.onFailure(r, "lost")
	case !answered(op):
		c.onFailure(r, cmp.Or(op.Code, strconv.Itoa(op.Status)))
	}
}

// answered reports whether op got one of the answers that a healthy cluster gives.
func answered(op *history.Op) bool {
	return op.Status == http.StatusOK || op.Status == http.StatusNoContent ||
		op.Kind == history.Get && op.Status == http.StatusNotFound ||
		op.Kind == history.Commit && op.Status == http.StatusConflict
}

func (c *client) connect(n *node) (err error) {
	if c.conn != nil && c.conn.node == n && !c.conn.closedByServer() {
		return nil
	}
	c.hangUp()
	if c.conn = c.idle.take(n); c.conn != nil {
		return c.connect(n)
	}
	if (c.habits.RandomNode || c.habits.Pooled) && !c.habits.NewConnections && c.habits.ResetIdle == 0 {
		select {
		case c.conn = <-n.spare:
			return c.connect(n)
		default:
		}
	}
	c.conn, err = n.dial()
	return err
}

// release keeps the connection for the next request. Agents that roam share
// theirs, because one from every agent to every node would be too many.
func (c *client) release(reusable bool) {
	switch {
	case !reusable:
		c.hangUp()
	case c.habits.ResetIdle > 0:
		if c.idle == nil {
			c.idle = idlePool{}
		}
		c.idle.put(c.conn, c.habits.ResetIdle)
		c.conn = nil
	case c.habits.RandomNode || c.habits.Pooled:
		select {
		case c.conn.node.spare <- c.conn:
			c.conn = nil
		default:
		}
	}
}

func (c *client) close() {
	c.hangUp()
	c.idle.close()
}

func (c *client) hangUp() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}

// exchange sends r on the open connection and fills in its answer.
func (c *client) exchange(r *request) (reusable bool, err error) {
	c.conn.used = time.Now()
	if err := c.conn.SetDeadline(c.conn.used.Add(c.habits.Timeout)); err != nil {
		return false, err
	}
	if err := c.write(r); err != nil {
		return false, err
	}
	if r.hangUp {
		r.hangUp = false
		time.Sleep(rand.N(2 * time.Millisecond)) // to catch the server at different steps
		return false, errHungUp
	}
	// Take a buffer only once the answer is here, so that a few warm ones serve all agents.
	if _, err := c.conn.in.Peek(1); err != nil {
		return false, err
	}
	answer := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(answer)
	if err := answer.ReadLimitBody(c.conn.in, readgate.MaxCommitBytes); err != nil {
		return false, err
	}
	r.bytes += int64(len(r.body) + len(answer.Body()))
	c.interpret(r, answer)
	return !answer.ConnectionClose() && !c.habits.NewConnections, nil
}

func (c *client) write(r *request) error {
	u := c.conn.node.url
	h := appendAll(c.head[:0], r.method, " ", u.EscapedPath(), r.path, r.shard, " HTTP/1.1\r\nHost: ", u.Host,
		"\r\nAgent-Session: ", r.op.Session)
	if c.Token != "" {
		h = appendAll(h, "\r\nAuthorization: Bearer ", c.Token)
	}
	if r.op.Key != "" {
		h = appendAll(h, "\r\nIdempotency-Key: ", r.op.Key)
	}
	if r.baseOf != nil && !r.mcp {
		h = append(h, "\r\nPrefer: diffs"...)
		if r.op.Echo != "" {
			h = appendAll(h, "\r\nRejection-Receipt: ", r.op.Echo)
		}
	}
	if c.habits.PreferOutline {
		h = append(h, "\r\nPrefer: outline"...)
	}
	if c.habits.NewConnections {
		h = append(h, "\r\nConnection: close"...)
	}
	if r.contentType != "" {
		h = appendAll(h, "\r\nContent-Type: ", r.contentType, "\r\nContent-Length: ")
		h = strconv.AppendInt(h, int64(len(r.body)), 10)
	}
	c.head = append(h, "\r\n\r\n"...)
	if len(r.body) == 0 {
		_, err := c.conn.Write(c.head)
		return err
	}
	c.parts = [2][]byte{c.head, r.body}
	c.unsent = c.parts[:]
	_, err := c.unsent.WriteTo(c.conn.Conn)
	return err
}

type object = map[string]any

func marshal(o object) []byte {
	text, _ := json.Marshal(o) // strings, numbers and booleans always encode
	return text
}

func appendAll(dst []byte, parts ...string) []byte {
	for _, part := range parts {
		dst = append(dst, part...)
	}
	return dst
}

// interpret copies an answer into r.op. What is missing or malformed stays
// zero, for the checker to object to.
func (c *client) interpret(r *request, answer *fasthttp.Response) {
	op := &r.op
	number := func(header string) int {
		n, _ := fasthttp.ParseUint(answer.Header.Peek(header))
		return max(n, 0)
	}
	status, version, text := answer.StatusCode(), readgate.Position(number("Shard-Version")), answer.Body()
	if r.mcp && status == http.StatusOK {
		status, version, text = unwrapResult(op, text)
	} else if c.habits.PreferOutline && len(answer.Header.Peek("Preference-Applied")) > 0 {
		if op.Part = (history.Question{Kind: history.Outline}); status == http.StatusOK {
			text = text[bytes.IndexByte(text, '\n')+1:] // which follows the hint
		}
	}
	op.Status = status
	if op.Kind == history.Get {
		op.Version = version
		if op.Status == http.StatusOK {
			if c.history != nil && number("Diff-From") == 0 {
				if op.Content = history.Sum(text); c.history.DeclarationOf(op.Shard) >= 0 {
					op.Text = string(text)
				}
			}
			if r.onContent != nil {
				r.onContent(text)
			}
			return
		}
	}
	var body struct {
		Position readgate.Position
		Code     string
		Stale    []struct {
			Shard         string
			Prefix        *string
			Part          namedPart
			Read, Current readgate.Position
		}
		Content     *string
		Shard, Line string
		Shards      []string
		Next        string
		Changes     []history.JSONChange
		Receipt     string
	}
	_ = json.Unmarshal(text, &body)
	op.More = body.Next != ""
	op.Position, op.Code, op.Shards = body.Position, body.Code, body.Shards
	if op.Take != nil && op.Status == http.StatusOK {
		if op.Taken = cmp.Or(body.Line, body.Shard); body.Content != nil {
			op.Content = history.Sum([]byte(*body.Content))
			r.onContent([]byte(*body.Content))
		}
	}
	for _, entry := range body.Stale {
		stale := history.Stale{Shard: entry.Shard, Part: entry.Part.question(), Read: entry.Read, Current: entry.Current}
		if entry.Prefix != nil {
			stale.Shard, stale.Listing = *entry.Prefix, true
		}
		op.Stale = append(op.Stale, stale)
	}
	r.takeChanges(body.Changes, body.Receipt)
	// A tool's result does not say whether it is a replay. To call it one leaves open which try was decided.
	op.Replayed = string(answer.Header.Peek("Idempotent-Replayed")) == "true" || r.mcp && r.doubtful && op.Key != ""
	if op.Status >= http.StatusBadRequest {
		c.retryAfter = time.Duration(number("Retry-After")) * time.Second
	}
}

// failure explains why r did not get the answer that its sender needed.
func (c *client) failure(r *request) error {
	if c.lastErr != nil {
		return c.lastErr
	}
	return errors.New(r.method + " " + r.path + r.shard + " got " + strconv.Itoa(r.op.Status) + " " + r.op.Code)
}

const (
	shardsPath = "/v1/shards/"
	markdown   = "text/markdown"
)

func getRequest(session, shard string) request {
	return request{
		op:     history.Op{Kind: history.Get, Session: session, Shard: shard},
		method: http.MethodGet, path: shardsPath, shard: shard,
	}
}

func diffRequest(session string, stale history.Stale) request {
	r := getRequest(session, stale.Shard)
	r.path, r.shard = "/v1/diffs/", stale.Shard+"?from="+strconv.FormatUint(uint64(stale.Read), 10)
	return r
}

func listRequest(session, prefix string) request {
	return request{
		op:     history.Op{Kind: history.List, Session: session, Shard: prefix},
		method: http.MethodGet, path: "/v1/shards?prefix=", shard: prefix,
	}
}

func postRequest(session, key string, w []history.Write, text []byte) request {
	return request{
		op:     history.Op{Kind: history.Commit, Session: session, Key: key, Writes: w},
		method: http.MethodPost, path: shardsPath, shard: w[0].Shard, contentType: markdown, body: text,
	}
}

func resetRequest(session, key string) request {
	return request{
		op:     history.Op{Kind: history.Reset, Session: session, Key: key},
		method: http.MethodDelete, path: "/v1/session",
	}
}
