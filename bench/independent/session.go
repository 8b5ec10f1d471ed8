package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"time"
)

type memo struct {
	ver    int64
	exists bool
	body   []byte
}

// request is a commit or reset that can be sent again.
type request struct {
	op Op
	c  call
}

// Session does one thing at a time, except that duplicates of a decided commit may linger.
type Session struct {
	identity
	mcp    bool
	mem    map[string]memo
	old    []request // decided commits and resets
	avoid  map[*Node]time.Time
	dead   bool // a commit's fate is unknown, so the name is given up
	pruned bool
	home   *Node // if not nil, the node that it keeps to
	wander int   // the percentage of its requests that go elsewhere all the same
}

func chance(percent int) bool { return rand.IntN(100) < percent }

func pick[T any](s []T) T { return s[rand.IntN(len(s))] }

func nap(lo, hi int) { time.Sleep(time.Duration(lo*1000+rand.IntN((hi-lo)*1000+1)) * time.Microsecond) }

func (r *Run) session(role string) *Session {
	who := pick(r.holders)
	who.name, who.role = r.tag(), role
	if role != "audit" && role != "snapshot" && (r.sc.fresh || chance(20)) {
		who.conn = pick([]string{"new", "close"})
	}
	s := &Session{identity: who, mem: map[string]memo{}, avoid: map[*Node]time.Time{}}
	if slices.Contains([]string{"", "team", "parallel", "doubt", "arrival"}, role) && chance(r.sc.ballast) {
		s.ballast, s.home, s.wander = pick([]int{10, 30, 100}), pick(r.cluster().nodes()), pick([]int{0, 0, 0, 10})
	}
	return s
}

func (s *Session) node() *Node {
	all := s.run.cluster().nodes()
	if s.home != nil && !time.Now().Before(s.avoid[s.home]) && slices.Contains(all, s.home) && !chance(s.wander) {
		return s.home
	}
	n := pick(all)
	for i := 0; i < 8 && time.Now().Before(s.avoid[n]); i++ {
		n = pick(all)
	}
	if s.home != nil && time.Now().Before(s.avoid[s.home]) {
		s.home = n
	}
	return n
}

// again reports whether o must be tried again, and waits a little if so.
func (s *Session) again(n *Node, o *Op) bool {
	if !o.failed() {
		return false
	}
	s.avoid[n] = time.Now().Add(6 * time.Second)
	nap(20, 120)
	if s.run.gaveUp.Load() {
		s.dead = true
	}
	return !s.dead
}

func (s *Session) insist(op Op, c call) (*Op, answer) {
	for {
		n := s.node()
		if o, a := s.send(n, op, c); !s.again(n, o) {
			return o, a
		}
	}
}

// fetch makes one attempt to get a shard: whole, conditionally or as a diff, by HTTP or MCP.
func (s *Session) fetch(n *Node, shard string) *Op {
	m := s.mem[shard]
	text := !strings.HasPrefix(shard, "bin/")
	op, c := Op{Kind: "get", Shard: shard}, call{method: "GET", path: "/v1/shards/" + escape(shard)}
	switch diff := m.exists && text && chance(30); {
	case s.mcp && text && chance(80):
		args := map[string]any{"shard": shard}
		if diff {
			op.Kind, args["since"] = "diff", m.ver
		}
		c = tool("read", args)
	case diff:
		op.Kind, c.path = "diff", fmt.Sprintf("/v1/diffs/%s?from=%d", escape(shard), m.ver)
	case m.exists && chance(35):
		c.header = header{"If-None-Match": fmt.Sprintf(`"%d"`, m.ver)}
	case chance(5):
		c.header = header{"Range": "bytes=0-3"}
	}
	o, a := s.send(n, op, c)
	switch {
	case o.Status == 404:
		s.mem[shard] = memo{ver: o.Ver}
		return o
	case o.Status == 304:
		a.body = m.body
	case o.Status != 200:
		return o
	case a.header.Get("Diff-From") != "":
		var err error
		o.Note = "patched"
		if a.body, err = patch(m.body, a.body); err != nil {
			o.Note, s.dead = err.Error(), true
		}
	case op.Kind == "get" && !c.mcp:
		o.CType = a.header.Get("Content-Type")
	}
	o.Hash = hash(a.body)
	s.mem[shard] = memo{o.Ver, true, a.body}
	return o
}

func (s *Session) get(shard string) memo {
	for !s.dead {
		n := s.node()
		if o := s.fetch(n, shard); !s.again(n, o) {
			s.dead = s.dead || !o.reveals()
			break
		}
	}
	return s.mem[shard]
}

func (s *Session) head(shard string) *Op {
	o, _ := s.insist(Op{Kind: "head", Shard: shard}, call{method: "HEAD", path: "/v1/shards/" + escape(shard)})
	return o
}

func (s *Session) list(prefix string, limit int) (names []string) {
	for cursor, after := "", ""; !s.dead; {
		c := call{method: "GET", path: fmt.Sprintf("/v1/shards?prefix=%s&limit=%d", url.QueryEscape(prefix), limit)}
		if cursor != "" {
			c.path += "&cursor=" + url.QueryEscape(cursor)
		} else if s.mcp && chance(80) {
			c = tool("list", map[string]any{"prefix": prefix})
		}
		o, a := s.insist(Op{Kind: "list", Shard: prefix, After: after}, c)
		var page struct {
			Shards []string
			Next   *string
		}
		if o.Status != 200 || json.Unmarshal(a.body, &page) != nil {
			s.dead = true
			break
		}
		o.Names, o.More = page.Shards, page.Next != nil
		names = append(names, page.Shards...)
		if page.Next == nil || len(page.Shards) == 0 {
			break
		}
		cursor, after = *page.Next, names[len(names)-1]
	}
	return names
}

func (s *Session) inspect() {
	o, a := s.insist(Op{Kind: "session"}, call{method: "GET", path: "/v1/session"})
	var v struct {
		Reads  []Stale
		Pruned bool
	}
	if o.Status == 200 && json.Unmarshal(a.body, &v) == nil {
		o.Stale, o.More = slices.DeleteFunc(v.Reads, func(s Stale) bool { return strings.HasPrefix(s.Shard, "ballast/") }), v.Pruned
	}
}

// launcher has the session's name and the right to reset it.
func (s *Session) launcher() *Session {
	l := *s
	l.token = s.run.launchers[s.holder]
	return &l
}

func (s *Session) reset() {
	q := request{op: Op{Kind: "reset", Req: s.run.ids.Add(1), Key: s.run.tag()}}
	q.c = call{method: "DELETE", path: "/v1/session", header: header{"Idempotency-Key": q.op.Key}}
	if o, _ := s.launcher().insist(q.op, q.c); o.Status != 204 {
		s.dead = true
		return
	}
	clear(s.mem)
	s.pruned = false
	s.old = append(s.old, q)
}

// replay sends a decided commit or reset again, which must change nothing.
func (s *Session) replay() {
	if len(s.old) == 0 {
		return
	}
	if q := pick(s.old); q.op.Kind == "reset" {
		s.launcher().send(s.node(), q.op, q.c)
	} else {
		s.attempt(s.node(), q)
	}
}

// receipt is a write that shows afterwards whether, where and how often a commit was applied.
func receipt(req int64) Write {
	return Write{Shard: fmt.Sprint("receipt/", req), Op: "append", Text: "once\n"}
}

func (s *Session) request(key string, ws []Write) request {
	req := s.run.ids.Add(1)
	if key == "" || s.run.sc.prune || s.role == "flood" {
		ws = append(slices.Clone(ws), receipt(req))
	}
	q := request{op: Op{Kind: "commit", Req: req, Key: key, Writes: ws}}
	w, one := ws[0], len(ws) == 1
	binary := w.Gen != nil && w.Gen.Binary
	args := map[string]any{"shard": w.Shard, "idempotency_key": key}
	switch mcp := one && s.mcp && chance(80); {
	case mcp && w.Op == "put" && w.CType == "" && !binary:
		args["content"] = string(w.body())
		q.c = tool("write", args)
	case mcp && w.Op == "edit":
		args["edits"] = w.Edits
		q.c = tool("edit", args)
	case mcp && w.Op == "delete":
		q.c = tool("delete", args)
	case one && w.Op == "put" && (binary || chance(70)):
		q.c = call{method: pick([]string{"PUT", "POST"}), path: "/v1/shards/" + escape(w.Shard), body: w.body(), header: header{}}
		if w.CType != "" {
			q.c.header["Content-Type"] = w.CType
		}
	case one && w.Op == "delete" && chance(70):
		q.c = call{method: "DELETE", path: "/v1/shards/" + escape(w.Shard), header: header{}}
	default:
		var list []map[string]any
		for _, w := range ws {
			m := map[string]any{"shard": w.Shard}
			switch w.Op {
			case "put":
				m["content"] = string(w.body())
			case "append":
				m["append"] = string(w.body())
			case "edit":
				m["edits"] = w.Edits
			case "delete":
				m["delete"] = true
			}
			if w.CType != "" {
				m["content_type"] = w.CType
			}
			list = append(list, m)
		}
		b, _ := json.Marshal(map[string]any{"writes": list})
		q.c = call{method: "POST", path: "/v1/commits", body: b, header: header{}}
	}
	if key != "" && !q.c.mcp {
		q.c.header["Idempotency-Key"] = pick([]string{key, `"` + key + `"`})
	}
	return q
}

func (id identity) attempt(n *Node, q request) *Op {
	o, a := id.send(n, q.op, q.c)
	if o.Status == 200 {
		var v struct {
			Position    int64
			Shard, Line string
			Content     *string
		}
		_ = json.Unmarshal(a.body, &v)
		if o.Shard, o.Text = v.Shard, v.Line; v.Content != nil {
			o.Hash = hash([]byte(*v.Content))
		}
		if o.S3 {
			v.Position = o.Ver
		}
		if !o.MCP && v.Position != o.Ver {
			id.run.trouble("api", "position %d but Shard-Version %d", v.Position, o.Ver)
		}
		o.Ver = v.Position
	}
	return o
}

// commit sends the writes, mostly with a key, and at times to three nodes at once.
func (s *Session) commit(ws ...Write) *Op {
	if s.dead {
		return &Op{Status: notSent}
	}
	key := s.run.tag()
	if binary := ws[0].Gen != nil && ws[0].Gen.Binary; !binary && chance(5) {
		key = ""
	}
	return s.settle(s.request(key, ws), nil)
}

// settle sends q until it has an answer, starting at the given node if any.
func (s *Session) settle(q request, first *Node) *Op {
	var o *Op
	unsure := false
	for {
		targets := []*Node{s.node()}
		if first != nil {
			targets, first = []*Node{first}, nil
		} else if q.op.Key != "" && chance(15) {
			targets = slices.Clone(s.run.cluster().nodes())
			rand.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
			targets = targets[:min(3, len(targets))]
		}
		got := make(chan *Op, len(targets))
		for _, n := range targets {
			s.run.work.Go(func() { got <- s.attempt(n, q) })
		}
		o = nil
		for range targets {
			a := <-got
			unsure = unsure || a.unsure()
			if o == nil || !a.failed() {
				o = a
			}
			if o.outcome() {
				break
			}
		}
		if q.op.Key == "" && unsure || !s.again(targets[0], o) {
			break
		}
	}
	s.pruned = s.pruned || o.Status == 410
	s.dead = s.dead || unsure && !o.outcome()
	if o.outcome() && q.op.Key != "" && len(q.c.body) < 20000 {
		s.old = append(s.old, q)
		s.run.remember(s, q, o)
	}
	if o.Status == 200 {
		for _, w := range q.op.Writes {
			m := s.mem[w.Shard]
			if body, ok := apply(m.body, w); ok {
				s.mem[w.Shard] = memo{o.Ver, w.Op != "delete", body}
			}
		}
		if s.scope == "commit" {
			clear(s.mem)
		}
	}
	return o
}
