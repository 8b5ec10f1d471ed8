package main

import (
	"encoding/json"
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A mate is a session that takes random steps, one at a time, with every operation and protocol. Three share a team's shards.
// teamcheck.go judges it. Shards beneath team/p/ are under --parts.
type mate struct {
	*Session
	team     int
	s3       bool
	receipts bool
	echo     string   // the receipt for its next commit
	read     []string // names that it has read, for hand-offs
	pos      int64    // its last accept
}

var tagged = regexp.MustCompile(`t\d+;`)

func jsonCall(path string, v any) call {
	b, _ := json.Marshal(v)
	return call{method: "POST", path: path, body: b, header: header{}}
}

func (m *mate) at(name string) string    { return fmt.Sprintf("team/%d/%s", m.team, name) }
func (m *mate) parts(name string) string { return fmt.Sprintf("team/p/%d/%s", m.team, name) }
func (m *mate) file() string {
	return m.at(fmt.Sprint("files/", pick([]string{"", "", "d/"}), rand.IntN(4)))
}
func (m *mate) word() string { return fmt.Sprint("w", rand.IntN(4)) }
func (m *mate) text() string { return m.word() + " " + m.run.tag() + ";\n" }
func (m *mate) byMCP() bool  { return m.mcp && chance(70) }
func (m *mate) byS3() bool   { return m.s3 && chance(70) }

func (r *Run) mate(team int) *mate {
	m := &mate{Session: r.session("team"), team: team, s3: chance(25), receipts: chance(50)}
	m.scope, m.holder, m.token, m.mcp = r.holders[0].scope, r.holders[0].holder, r.holders[0].token, chance(30)
	return m
}

func (r *Run) startTeams() {
	for k := range max(r.sc.agents/2, 1) {
		m := r.mate(k)
		m.write(put(m.parts("budget.json"), `{"a":5, "b":5, "s0":"%s;", "s1":"%s;"}`, r.tag(), r.tag()), put(m.parts("board.md"), "# Board\n"),
			put(m.parts("spec.md"), "## S0\n%s## S1\n%s## S2\n%s", m.text(), m.text(), m.text()), put(fmt.Sprintf("burst/%d.json", k), `{"a":0}`))
		for range 3 {
			r.work.Go(func() {
				avoid := map[*Node]time.Time{}
				for !r.stopping.Load() {
					m := r.mate(k)
					m.avoid = avoid
					m.live(2+rand.IntN(14), true)
					if m.avoid = map[*Node]time.Time{}; chance(40) {
						r.work.Go(m.sleep)
					}
				}
			})
		}
	}
	for _, prefix := range []string{"", "team/", "bank/"} {
		r.work.Go(func() { r.follow(prefix, false) })
	}
}

// sleep commits on the session's old reads, after whatever happens in some seconds.
func (m *mate) sleep() {
	for i := rand.IntN(150); i > 0 && !m.run.stopping.Load(); i-- {
		nap(100, 100)
	}
	if kid := m.run.mate(m.team); chance(30) && kid.copyFrom(m, "fork") {
		m = kid
	}
	m.conclude()
}

func (m *mate) live(steps int, forks bool) {
	// Most keep to a few kinds of step, so that one wrong read is not hidden by other stale ones.
	kinds := rand.Perm(16)[:pick([]int{1, 2, 2, 3, 16})]
	for ; steps > 0 && !m.dead && !m.run.stopping.Load(); steps-- {
		m.step(pick(kinds))
		nap(0, 2*m.run.sc.think)
		switch {
		case m.dead:
		case m.pruned || chance(4):
			m.reset()
			m.read = nil
		case chance(5) && len(m.read) > 0:
			m.handOff(Op{Kind: "reset", Only: []string{pick(m.read)}}, "reset", "keep", map[string]any{})
		case chance(8) && forks:
			kid := m.run.mate(m.team)
			if kid.avoid = m.avoid; kid.copyFrom(m, "fork") {
				if chance(50) {
					kid.conclude()
				}
				kid.live(rand.IntN(3), false)
				if m.copyFrom(kid, "join") {
					m.conclude()
				}
			}
		}
	}
}

func (m *mate) conclude() { m.try(put("out/"+m.run.tag(), "x\n")) }

// dither comes between a read and the commit that rests on it, and must not loosen the check.
func (m *mate) dither(again func()) {
	nap(0, 3*m.run.sc.think)
	if chance(12) {
		m.write(pick([]Write{{Shard: "out/" + m.name, Op: "append", Text: "x\n"}, {Shard: fmt.Sprintf("burst/%d.json", m.team), Op: "add", Key: "a", N: 1}}))
		nap(0, 6*m.run.sc.think)
		again()
	} else if chance(8) {
		again()
	}
}

func (m *mate) step(kind int) {
	budget, board, spec, f := m.parts("budget.json"), m.parts("board.md"), m.parts("spec.md"), m.file()
	edit := func(shard, text string) {
		if old := tagged.FindAllString(text, -1); len(old) > 0 && chance(80) {
			m.try(Write{Shard: shard, Op: "edit", Edits: []Edit{{pick(old), m.run.tag() + ";"}}})
		} else {
			m.conclude()
		}
	}
	switch kind {
	case 0: // spend, and act on a refusal
		w := Write{Shard: budget, Op: "add", Key: pick([]string{"a", "b"}), N: pick([]int{-6, -3, 3, 6}), Max: 10}
		ws := []Write{w}
		if chance(30) {
			ws = append(ws, Write{Shard: f, Op: "append", Text: m.text()})
		}
		if m.try(ws...).Code == "out_of_bounds" && chance(70) {
			m.dither(func() { m.part(budget, "pointer=/"+w.Key) })
			m.conclude()
		}
	case 1, 2: // post and take tasks
		if chance(45) {
			m.try(Write{Shard: m.at("open/" + m.run.tag()), Op: pick([]string{"put", "append", "append"}), Text: strings.Repeat(m.text(), pick([]int{1, 1, 1, 900}))})
		} else if o := m.try(Write{Op: "take", From: m.at("open/"), Shard: m.at("doing/")}); o.Status == 200 && o.Shard != "" {
			m.try(Write{Shard: o.Shard, Op: "delete"})
		} else if chance(70) {
			m.dither(func() { m.names(m.at("open/")) })
			m.conclude()
		}
	case 3: // post and take lines
		if chance(45) {
			m.try(Write{Shard: board, Op: "append", Text: "- [ ] " + m.text()})
		} else {
			o := m.try(Write{Shard: board, Op: "line", Edits: []Edit{{"[ ]", "[x]"}}})
			m.dither(func() { m.part(board, "lines=[ ]") })
			edit(board, o.Text)
		}
		if chance(8) && m.whole(board) != "" {
			m.try(put(board, "# Board\n"))
		}
	case 4, 5: // read and edit parts
		q := pick([][2]string{{budget, "pointer=/" + pick([]string{"a", "s0", "s1", "none"})}, {spec, fmt.Sprint("section=S", rand.IntN(3))}, {spec, "lines=" + m.word()}, {board, "lines=" + m.word()}})
		text := m.part(q[0], q[1])
		m.dither(func() {
			if chance(70) {
				m.part(q[0], q[1])
			} else {
				m.whole(q[0])
			}
		})
		edit(q[0], text)
	case 6: // patch
		if chance(90) {
			m.whole(budget)
		}
		m.dither(func() { m.part(budget, "pointer=/a") })
		m.try(pick([]Write{{Shard: budget, Op: "patch", Key: "a", Text: fmt.Sprint(rand.IntN(11))}, {Shard: budget, Op: "patch", Key: "s0", Text: `"` + m.run.tag() + `;"`}}))
	case 7: // insert
		shard := pick([]string{f, f, spec})
		text := m.whole(shard)
		m.dither(func() { m.whole(shard) })
		if n := strings.Count(text, "\n"); n < 12 {
			m.try(Write{Shard: shard, Op: "insert", N: rand.IntN(n + 1), Text: m.text()})
		} else {
			m.try(put(shard, "## S0\n%s## S1\n%s## S2\n%s", m.text(), m.text(), m.text()))
		}
	case 8: // copy, move and swap
		to := m.file()
		if to == f {
			return
		}
		for _, shard := range []string{f, to} {
			if chance(92) {
				m.whole(shard)
			}
		}
		m.dither(func() { m.whole(f) })
		w := Write{Shard: to, Op: "copy", From: f}
		m.try(pick([][]Write{{w}, {w, {Shard: f, Op: "delete"}}, {w, {Shard: f, Op: "copy", From: to}}, {put(f, "%s", m.text()), w}})...)
	case 9, 10: // search, and act on it
		prefix, q := pick([]string{m.at("files/"), m.at("files/"), m.at("files/d/"), m.parts("")}), pick([]string{"text=", "names="})+m.word()
		m.search(prefix, q)
		m.dither(func() { m.search(prefix, q) })
		if chance(50) {
			m.conclude()
		} else {
			m.try(Write{Shard: f, Op: "append", Text: m.text()})
		}
	case 11:
		m.names(m.at("files/"))
		m.dither(func() { m.names(m.at("files/")) })
		m.conclude()
	case 12:
		if m.pos > 0 && !m.dead {
			m.page(m.at("files/"), m.pos, "")
		}
		nap(0, 3*m.run.sc.think)
		m.conclude()
	case 13:
		if !m.dead {
			m.head(f)
			m.inspect()
		}
		m.try(Write{Shard: f, Op: pick([]string{"append", "append", "put"}), Text: m.text()})
	default:
		text := m.whole(f)
		m.dither(func() { m.whole(f) })
		if text != "" && chance(35) {
			m.try(Write{Shard: f, Op: "delete"})
		} else {
			m.try(put(f, "%s%s", m.text(), strings.Repeat(strings.Repeat("z", 9000)+"\n", pick([]int{0, 0, 0, 1}))))
		}
	}
}

func (m *mate) look(op Op, c call) (*Op, answer) {
	if m.dead {
		return &Op{Status: notSent}, answer{}
	}
	m.read = append(m.read, op.Shard)
	return m.insist(op, c)
}

func (m *mate) whole(shard string) string {
	c := call{method: "GET", path: "/v1/shards/" + shard}
	if m.byS3() {
		c.path, c.s3 = "/"+shard, true
	} else if m.byMCP() {
		c = tool("read", map[string]any{"shard": shard, "whole": true})
	}
	o, a := m.look(Op{Kind: "get", Shard: shard}, c)
	if o.Status != 200 {
		return ""
	}
	o.Hash = hash(a.body)
	return string(a.body)
}

func (m *mate) part(shard, q string) string {
	kind, text, _ := strings.Cut(q, "=")
	c := call{method: "GET", path: "/v1/parts/" + shard + "?" + kind + "=" + url.QueryEscape(text)}
	if m.byMCP() {
		c = tool("read", map[string]any{"shard": shard, kind: text})
	}
	o, a := m.look(Op{Kind: "part", Shard: shard, Q: q}, c)
	if o.Status == 200 {
		o.Text = string(a.body)
	}
	return o.Text
}

func (m *mate) search(prefix, q string) {
	kind, text, _ := strings.Cut(q, "=")
	c := call{method: "GET", path: fmt.Sprint("/v1/search?prefix=", prefix, "&text=", text, "&names_only=", kind == "names")}
	if m.byMCP() {
		c = tool("search", map[string]any{"prefix": prefix, "text": text, "names_only": kind == "names"})
	}
	var page struct {
		Position int64
		Matches  []Hit
	}
	if o, a := m.look(Op{Kind: "search", Shard: prefix, Q: q}, c); o.Status == 200 && json.Unmarshal(a.body, &page) == nil {
		o.Ver, o.Hits = page.Position, page.Matches
	}
}

func (m *mate) names(prefix string) {
	if !m.byS3() {
		m.read = append(m.read, prefix)
		m.list(prefix, 1000)
		return
	}
	var page struct{ Contents []struct{ Key, ETag string } }
	o, a := m.look(Op{Kind: "list", Shard: prefix}, call{method: "GET", path: "/team?list-type=2&prefix=" + url.QueryEscape(prefix[5:]), s3: true})
	_ = xml.Unmarshal(a.body, &page)
	for _, x := range page.Contents {
		v, _ := strconv.ParseInt(strings.Trim(x.ETag, `"`), 10, 64)
		o.Names, o.Hits = append(o.Names, "team/"+x.Key), append(o.Hits, Hit{Shard: "team/" + x.Key, Version: v})
	}
}

// try commits, and answers a rejection by a blind retry, by an echo, or by reading most of what it names.
func (m *mate) try(ws ...Write) *Op {
	o := m.write(ws...)
	for i := 0; o.Code == "stale_read" && i < 3; i++ {
		switch {
		case chance(12):
		case o.Receipt != "" && chance(75):
			m.echo = o.Receipt
		default:
			for _, s := range o.Stale {
				switch q := s.question(); {
				case chance(5):
				case s.Feed:
					if !m.dead {
						m.page(*s.Prefix, s.Read, "")
					}
				case s.Search != nil:
					m.search(*s.Prefix, q)
				case s.Prefix != nil:
					m.names(*s.Prefix)
				case q != "" && s.Part["add"] == nil && chance(85):
					m.part(s.Shard, q)
				default:
					m.whole(s.Shard)
				}
			}
		}
		nap(0, 2*m.run.sc.think)
		o = m.write(ws...)
	}
	return o
}

func (w Write) json() map[string]any {
	j := map[string]any{"shard": w.Shard}
	switch w.Op {
	case "put":
		j["content"] = w.Text
	case "append":
		j["append"] = w.Text
	case "edit":
		j["edits"] = w.Edits
	case "delete":
		j["delete"] = true
	case "add":
		add := map[string]any{"pointer": "/" + w.Key, "amount": w.N}
		if j["add"] = add; w.Max != 0 {
			add["min"], add["max"] = 0, w.Max
		}
	case "patch":
		j["patch"] = json.RawMessage(fmt.Sprintf(pick([]string{`{"%s":%s}`, `[{"op":"replace","path":"/%s","value":%s}]`}), w.Key, w.Text))
	case "insert":
		j["line"], j["insert"] = w.N, w.Text
	case "copy":
		j["copy"] = w.From
	case "take":
		j = map[string]any{"from": w.From, "to": w.Shard}
	case "line":
		j["old"], j["new"] = w.Edits[0].Old, w.Edits[0].New
	}
	return j
}

// write sends one commit until it has an answer, and waits for all its copies.
func (m *mate) write(ws ...Write) *Op {
	if m.dead {
		return &Op{Status: notSent}
	}
	op := Op{Kind: "commit", Req: m.run.ids.Add(1), Key: m.run.tag(), Writes: ws, Echo: m.echo, Diffs: m.receipts}
	var list []map[string]any
	for _, w := range ws {
		list = append(list, w.json())
	}
	w, one, args := ws[0], len(ws) == 1, map[string]any{"writes": list}
	c := jsonCall("/v1/commits", args)
	switch take := w.Op == "take" || w.Op == "line"; {
	case one && m.echo == "" && slices.Contains([]string{"put", "delete", "copy"}, w.Op) && m.byS3():
		op.Diffs, c = false, call{method: "PUT", path: "/" + w.Shard, body: []byte(w.Text), s3: true, header: header{"amz-sdk-invocation-id": op.Key}}
		switch w.Op {
		case "delete":
			c.method = "DELETE"
		case "copy":
			c.header["x-amz-copy-source"] = w.From
		}
	case m.byMCP():
		name := "commit"
		if take {
			name, args = "take", list[0]
		} else if one && w.Op == "add" {
			name, args = "add", list[0]["add"].(map[string]any)
			args["shard"] = w.Shard
		} else if one && (w.Op == "append" || w.Op == "edit" || w.Op == "insert") {
			name, args = w.Op, list[0]
		}
		if args["idempotency_key"] = op.Key; m.echo != "" {
			args["receipt"] = m.echo
		}
		c = tool(name, args)
	case take:
		c = jsonCall("/v1/takes", list[0])
	case one && w.Op == "patch" && chance(60):
		c = call{method: "PATCH", path: "/v1/shards/" + w.Shard, body: list[0]["patch"].(json.RawMessage), header: header{}}
	}
	if !c.s3 && !c.mcp {
		if c.header["Idempotency-Key"] = op.Key; m.echo != "" {
			c.header["Rejection-Receipt"] = m.echo
		}
	}
	if op.Diffs {
		c.header["Prefer"] = "diffs"
	}
	if chance(85) { // else it is echoed again, and must then be ignored
		m.echo = ""
	}
	for unsure := false; ; {
		var wg sync.WaitGroup
		var twin *Op
		if chance(10) {
			n := m.node()
			wg.Go(func() { twin = m.attempt(n, request{op, c}) })
		}
		n := m.node()
		o := m.attempt(n, request{op, c})
		wg.Wait()
		if unsure = unsure || o.unsure() || twin != nil && twin.unsure(); twin != nil && twin.outcome() && (!o.outcome() || twin.Receipt != "") {
			o = twin
		}
		if m.again(n, o) {
			continue
		}
		m.pruned, m.dead = m.pruned || o.Status == 410, m.dead || unsure && !o.outcome()
		if o.Status == 200 {
			m.pos = o.Ver
		}
		m.mcp = m.mcp && o.Code != "version_needed"
		return o
	}
}

func (m *mate) copyFrom(from *mate, verb string) bool {
	if m.dead || from.dead || len(from.read) == 0 {
		return false
	}
	op := Op{Kind: "fork", From: from.holder + "/" + from.name}
	if chance(30) {
		op.Only = []string{pick(from.read)}
	}
	return m.handOff(op, verb, "only", map[string]any{"from": from.name})
}

func (m *mate) handOff(op Op, verb, member string, body map[string]any) bool {
	if op.Only != nil {
		body[member] = op.Only
	}
	op.Req, op.Key = m.run.ids.Add(1), m.run.tag()
	if m.run.sc.prune { // a session with no reads may have been forgotten
		op.Want = []string{"200", "204", "410", "not_read"}
	}
	c := jsonCall("/v1/session/"+verb, body)
	c.header["Idempotency-Key"] = op.Key
	o, a := m.launcher().insist(op, c)
	var v struct{ Pruned bool }
	_ = json.Unmarshal(a.body, &v)
	o.More = v.Pruned
	if m.dead = o.Status != 200 && o.Status != 204; verb == "reset" {
		m.read = slices.Clone(op.Only)
	}
	return !m.dead
}

func (s *Session) page(prefix string, since int64, more string) *Op {
	o, a := s.insist(Op{Kind: "feed", Shard: prefix, Since: since}, call{method: "GET", path: fmt.Sprint("/v1/changes?since=", since, "&prefix=", prefix, more)})
	var page struct {
		Commits []Entry
		Next    int64
		More    bool
	}
	if o.Status == 200 && json.Unmarshal(a.body, &page) == nil {
		o.Feed, o.Ver, o.More = page.Commits, page.Next, page.More
	}
	return o
}

// follow reads the feed from its start through any nodes: until the load stops, or once to its end.
func (r *Run) follow(prefix string, once bool) {
	avoid := map[*Node]time.Time{}
	for since := int64(0); once || !r.stopping.Load(); nap(0, 60) {
		s := r.session("feed")
		s.avoid, s.holder, s.token = avoid, r.holders[0].holder, r.holders[0].token
		more := pick([]string{"", "", "&wait", "&wait=1", "&limit=7", "&limit=3000"})
		if once {
			more = "&limit=3000"
		} else if chance(10) {
			s.page(prefix, rand.Int64N(since+1), "&limit=50")
		}
		o := s.page(prefix, since, more)
		if since = o.Ver; o.Status != 200 || once && !o.More {
			return
		}
	}
}

// bursts sends blind adds and appends at once from sessions that read nothing. None may be rejected.
func (r *Run) bursts() {
	for n := 0; !r.stopping.Load() && !r.sc.old && !r.sc.prune && r.cluster().epoch == 0; n++ {
		first := r.mate(0)
		for range 8 {
			m := r.mate(0)
			if m.role = "burst"; chance(50) {
				m.name = first.name
			}
			ws := []Write{{Shard: "burst/0.json", Op: "add", Key: "a", N: 1 + rand.IntN(1000)}, {Shard: fmt.Sprint("burst/log", n/100), Op: "append", Text: m.text()}}
			r.work.Go(func() { m.write(pick([][]Write{ws, ws[:1], ws[1:]})...) })
		}
		r.work.Go(func() { r.session("canary").fetch(pick(r.cluster().nodes()), "burst/0.json") })
		r.rest(100, 300)
	}
}

// resetter resets all the time, so that some resets come just before a fault. Reads before one must end, and reads after it must not.
func (r *Run) resetter() {
	for ; !r.stopping.Load(); r.rest(15, 35) {
		r.work.Go(func() {
			s := r.session("")
			s.get(account(0))
			nap(0, 300)
			if s.reset(); chance(50) {
				s.get(account(1))
				s.replay()
			}
			nap(0, 400)
			s.commit(put("sleeper/"+s.name, "x\n"))
		})
	}
}
