package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	accounts = 16
	opening  = 1000
	pairs    = 4
	folders  = 3
	maxSlots = 3
)

// skewed favours low numbers.
func skewed(n int) int { return min(rand.IntN(n), rand.IntN(n)) }

func account(i int) string { return fmt.Sprintf("bank/%02d", i) }

func balance(b []byte) (n int) {
	_, _ = fmt.Sscanf(string(b), "%d", &n)
	return n
}

func put(shard, format string, a ...any) Write {
	return Write{Shard: shard, Op: "put", Text: fmt.Sprintf(format, a...)}
}

func (r *Run) seed() {
	var ws []Write
	for i := range accounts {
		ws = append(ws, put(account(i), "%d\n", opening))
	}
	for i := range pairs {
		ws = append(ws, put(fmt.Sprintf("duty/%d/a", i), "on\n"), put(fmt.Sprintf("duty/%d/b", i), "on\n"))
	}
	for i := range 4 {
		var doc strings.Builder
		for l := range 40 << (2 * i) {
			fmt.Fprintf(&doc, "line%05d=the first text of this line;\n", l)
		}
		ws = append(ws, put(fmt.Sprintf("doc/é +%d", i), "%s", &doc))
	}
	s := r.session("")
	if o := s.settle(s.request("seed", ws), nil); o.Status != 200 {
		must(fmt.Errorf("seeding: %v", o))
	}
}

// A task reads, and returns the writes that follow from what it read. k is fixed for a session.
type task func(s *Session, k int) []Write

var tasks = []task{transfer, transfer, transfer, duty, duty, slots, slots, logs, edits, edits, large, flip, flip}

// transfer keeps the sum of all accounts.
func transfer(s *Session, _ int) []Write {
	a, b := skewed(accounts), rand.IntN(accounts-1)
	if b >= a {
		b++
	}
	x, y, sum, t := balance(s.get(account(a)).body), balance(s.get(account(b)).body), 1+rand.IntN(50), s.run.tag()
	return []Write{put(account(a), "%d %s\n", x-sum, t), put(account(b), "%d %s\n", y+sum, t)}
}

// duty keeps one of a pair on, and writes only one of them: write skew.
func duty(s *Session, k int) []Write {
	on := func(shard string) bool {
		if m, ok := s.mem[shard]; ok && chance(30) && s.head(shard).Ver == m.ver {
			return strings.HasPrefix(string(m.body), "on")
		}
		return strings.HasPrefix(string(s.get(shard).body), "on")
	}
	me, other := fmt.Sprintf("duty/%d/a", k%pairs), fmt.Sprintf("duty/%d/b", k%pairs)
	if chance(50) {
		me, other = other, me
	}
	if on(me) && on(other) {
		return []Write{put(me, "off %s\n", s.run.tag())}
	}
	return []Write{put(me, "on %s\n", s.run.tag())}
}

// slots keeps a folder to maxSlots shards, on the word of a listing: phantoms.
func slots(s *Session, k int) []Write {
	folder := fmt.Sprintf("slots/%d/", k%folders)
	names := s.list(folder, pick([]int{1, 2, 1000, 1000, 1000}))
	if name := folder + pick([]string{"", "", "deep/er/"}) + fmt.Sprint(rand.IntN(6)); len(names) < maxSlots {
		return []Write{put(name, "%s\n", s.run.tag())}
	}
	name := pick(names)
	s.get(name)
	return []Write{{Shard: name, Op: "delete"}}
}

func logs(s *Session, k int) (ws []Write) {
	for i := range 1 + rand.IntN(2) {
		name := fmt.Sprint("log/", (k+i)%6)
		m, known := s.mem[name]
		if !known || chance(60) {
			m = s.get(name)
		}
		w := Write{Shard: name, Op: "append", Text: s.run.tag() + "\n"}
		if len(m.body) > 60000 {
			w.Op = "put"
		} else if chance(3) {
			w.Gen = &Gen{Seed: rand.Uint64(), Size: 7000 + rand.IntN(5000)}
		}
		ws = append(ws, w)
	}
	return ws
}

func edits(s *Session, k int) []Write {
	w := Write{Shard: fmt.Sprintf("doc/é +%d", k%4), Op: "edit"}
	lines := strings.SplitAfter(string(s.get(w.Shard).body), "\n")
	if len(lines) < 40 {
		return nil
	}
	for _, i := range rand.Perm(len(lines) - 1)[:1+rand.IntN(3)] {
		pad := rand.IntN(40)
		if i < 8 && chance(20) {
			pad = 9000
		}
		w.Edits = append(w.Edits, Edit{lines[i], fmt.Sprintf("line%05d=%s%s;\n", i, s.run.tag(), strings.Repeat("ü", pad/2))})
	}
	return []Write{w}
}

// large rewrites bodies of 8 KiB to 1 MiB. Some differ little from the one before.
func large(s *Session, k int) (ws []Write) {
	binary := k%2 == 0 && !s.run.sc.prune
	for i := range 2 {
		g := &Gen{Seed: rand.Uint64(), Size: 8200 + rand.IntN(pick([]int{2000, 30000, 30000, 200000})), Binary: binary, Tag: s.run.tag()}
		if chance(5) {
			g.Size = 1 << 20
		} else if chance(30) {
			g.Seed, g.Size = uint64(k), 100000
		}
		g.At = rand.IntN(g.Size - 100)
		w := Write{Shard: fmt.Sprint("big/", (k+i)%6), Op: "put", Gen: g, CType: pick([]string{"", "", "text/markdown", "application/x-" + g.Tag})}
		if binary {
			w.Shard = fmt.Sprint("bin/", k%6)
		}
		s.get(w.Shard)
		if ws = append(ws, w); binary || chance(60) {
			break
		}
	}
	nap(20, 80)
	return ws
}

// flip deletes and creates, at times with no read or only a HEAD.
func flip(s *Session, k int) []Write {
	name := fmt.Sprint("flip/", k%5)
	exists := chance(30)
	if chance(60) {
		exists = s.get(name).exists
	} else if chance(50) {
		exists = s.head(name).Status == 200
	}
	if exists && chance(70) {
		return []Write{{Shard: name, Op: "delete"}}
	}
	w := Write{Shard: name, Op: pick([]string{"put", "append"}), Text: s.run.tag() + "\n"}
	if chance(10) {
		w.Gen = &Gen{Seed: rand.Uint64(), Size: 9000}
	}
	return []Write{w}
}

// counter makes one shard hot, so that its writers take turns.
func counter(s *Session, _ int) []Write {
	n := balance(s.get("hot/0").body)
	nap(20, 80)
	return []Write{put("hot/0", "%d\n", n+1)}
}

func (r *Run) agent(do task) {
	avoid := map[*Node]time.Time{}
	for !r.stopping.Load() {
		s := r.session("")
		s.mcp, s.avoid = chance(35), avoid
		if useTLS && chance(60) { // keeps to one connection, so that the node learns its habit
			s.own, s.conn, s.home, s.wander = new(ownPools), "", pick(r.cluster().nodes()), pick([]int{0, 0, 0, 3})
		}
		k := skewed(12)
		for i := rand.IntN(40); i >= 0 && !s.dead && !r.stopping.Load(); i-- {
			ws := do(s, k)
			if ws == nil {
				continue
			}
			s.misbehave(ws)
			nap(0, 2*r.sc.think)
			s.recover(s.commit(ws...), ws)
			if !s.dead && (chance(4) || s.pruned && chance(60)) {
				s.reset()
			}
			nap(0, 4*r.sc.think)
		}
		if s.avoid = map[*Node]time.Time{}; !s.dead {
			r.work.Go(s.comeBack)
		}
	}
}

// comeBack returns to a session after up to 40 s, by when it may have been pruned, or the cluster upgraded.
func (s *Session) comeBack() {
	for i := rand.IntN(400); i > 0 && !s.run.stopping.Load(); i-- {
		nap(100, 100)
	}
	for step := 0; step < 3 && !s.dead; step++ {
		s.replay()
		s.recover(s.commit(put("sleeper/"+s.run.tag(), "x\n")), []Write{put("sleeper/"+s.run.tag(), "x\n")})
		if step == 0 {
			s.get(account(0))
		} else if step == 1 && !s.dead {
			s.reset()
			s.replay()
		}
	}
}

// misbehave does things between reading and committing that must not loosen the check.
func (s *Session) misbehave(ws []Write) {
	if s.dead {
		return
	}
	switch rand.IntN(40) {
	case 0, 1:
		s.inspect()
	case 2, 3:
		s.replay()
	case 4, 5: // the plan rests on the first of two reads
		nap(0, 30)
		s.replay()
		s.get(ws[0].Shard)
	case 6: // a refusal is no decision
		bad := Write{Shard: ws[0].Shard, Op: "edit", Edits: []Edit{{"occurs nowhere", "x"}}}
		if s.settle(s.request(s.run.tag(), []Write{bad}), nil).Status == 422 {
			s.get(ws[0].Shard)
		}
	case 7:
		if len(s.old) > 0 {
			q := s.request(s.old[0].op.Key, []Write{put("reused/"+s.run.tag(), "x\n")})
			q.op.Want = []string{"key_reused", "410"}
			s.attempt(s.node(), q)
		}
	}
}

// recover answers a rejection: at times by a blind retry, and then by reading what it names.
func (s *Session) recover(o *Op, ws []Write) {
	if o.Code == "stale_read" && chance(25) {
		how := rand.IntN(5)
		for _, st := range o.Stale {
			if st.Prefix != nil {
				continue
			}
			switch how {
			case 0:
				s.head(st.Shard)
			case 1:
				failing := call{method: "GET", path: "/v1/shards/" + escape(st.Shard), header: header{"If-Match": `"1"`}}
				if o, _ := s.send(s.node(), Op{Kind: "get", Shard: st.Shard}, failing); o.Status == 404 || o.Status == lost {
					delete(s.mem, st.Shard) // a 404 comes before a 412, and is a read
				}
			case 2:
				s.replay()
			}
		}
		o = s.commit(ws...)
	}
	for _, st := range o.Stale {
		if st.Prefix != nil {
			s.list(*st.Prefix, 1000)
		} else {
			s.get(st.Shard)
		}
	}
}

// canaries keep knocking at every node, whatever state it is in.
func (r *Run) canaries() {
	for ; !r.stopping.Load(); r.rest(40, 60) {
		for _, n := range r.cluster().nodes() {
			r.work.Go(func() { r.sleeper(n) })
			if chance(50) {
				r.work.Go(func() {
					s := r.session("canary")
					w := put("canary/"+s.name, "%s\n", s.name)
					if chance(30) {
						w.Gen = &Gen{Seed: rand.Uint64(), Size: 9000 + rand.IntN(9000)}
					}
					s.settle(s.request("k", []Write{w}), n)
				})
			}
		}
	}
}

// sleeper reads at one node, sleeps through whatever happens, and commits at any other.
// If its GET got 503 it writes the shard all the same, which must be refused.
func (r *Run) sleeper(n *Node) {
	s := r.session("canary")
	s.mcp = chance(25)
	shard := pick([]string{account(skewed(accounts)), account(0), "flip/0", "log/0", "cold/never"})
	o := s.fetch(n, shard)
	s.role = "sleeper"
	w := put("sleeper/"+s.name, "x\n")
	if o.Status == 503 && strings.HasPrefix(shard, "bank/") {
		w = put(shard, "-1 unread\n")
	} else if !o.reveals() {
		return
	}
	for i := rand.IntN(120); i > 0 && !r.stopping.Load(); i-- {
		nap(100, 100)
	}
	s.mcp = false
	if s.commit(w).Status == 410 && !s.dead {
		s.get(shard)
		s.commit(w)
	}
}

// racer reads a hot shard at one node while its own commit is in flight at another, and later commits again.
func (r *Run) racer() {
	for ; !r.stopping.Load(); r.rest(20, 40) {
		r.work.Go(func() {
			s := r.session("racer")
			q := s.request(r.tag(), []Write{put("sleeper/"+r.tag(), "x\n")})
			var wg sync.WaitGroup
			wg.Go(func() {
				nap(0, 10)
				get := call{method: "GET", path: "/v1/shards/" + account(0)}
				if o, a := s.send(pick(r.cluster().nodes()), Op{Kind: "get", Shard: account(0), Role: "overlap", Req: q.op.Req}, get); o.Status == 200 {
					o.Hash = hash(a.body)
				}
			})
			nap(0, 10)
			s.settle(q, nil)
			wg.Wait()
			nap(200, 1000)
			s.commit(put("sleeper/"+r.tag(), "x\n"))
		})
	}
}

// archivist sends old keys again, long after their sessions went idle.
func (r *Run) archivist() {
	for ; !r.stopping.Load(); r.rest(10, 30) {
		r.mu.Lock()
		if len(r.decided) == 0 {
			r.mu.Unlock()
			continue
		}
		d := pick(r.decided)
		r.mu.Unlock()
		r.work.Go(func() { d.who.attempt(pick(r.cluster().nodes()), d.q) })
	}
}

type token struct {
	ID, Secret string
	admin      bool
}

func (r *Run) adminCall(n *Node, op Op, method, path string, body []byte) (*Op, answer) {
	op.Node, op.T0 = n.Host, r.now()
	a := n.do(method, path, header{"Authorization": "Bearer " + r.cluster().admin}, body)
	op.T1, op.Status = r.now(), a.status
	r.record(&op)
	return &op, a
}

func (r *Run) issue(grant map[string]any) (t token) {
	b, _ := json.Marshal(grant)
	for ; !r.gaveUp.Load(); nap(50, 100) {
		if o, a := r.adminCall(pick(r.cluster().nodes()), Op{Kind: "issue"}, "POST", "/v1/admin/tokens", b); o.Status == 200 {
			must(json.Unmarshal(a.body, &t))
			o.Token = t.ID
			break
		}
	}
	return t
}

// use tries a token at every node. An admin's goes to a route that needs no other node to be answered,
// so that a cut-off node cannot hide a wrong answer behind a 503.
func (r *Run) use(t token) *sync.WaitGroup {
	var wg sync.WaitGroup
	for _, n := range r.cluster().nodes() {
		wg.Add(1)
		r.work.Go(func() {
			defer wg.Done()
			op := Op{Kind: "use", Token: t.ID}
			if t.admin {
				op.Node, op.T0, op.Note = n.Host, r.now(), "admin"
				op.Status = n.do("GET", "/debug/pprof/threadcreate?debug=1", header{"Authorization": "Bearer " + t.Secret}, nil).status
				op.T1 = r.now()
				r.record(&op)
				return
			}
			c := call{method: "GET", path: "/v1/shards/" + account(0)}
			if chance(40) {
				c = tool("read", map[string]any{"shard": account(0)})
			}
			identity{run: r, holder: "guest", name: r.tag(), token: t.Secret}.send(n, op, c)
		})
	}
	return &wg
}

// tokens issues, uses and revokes tokens, and goes on trying the revoked ones.
func (r *Run) tokens() {
	for !r.stopping.Load() {
		grant := map[string]any{"holder": "guest", "read": []string{"bank/"}}
		admin := chance(50)
		if admin {
			grant = map[string]any{"holder": "guest", "admin": true}
		}
		t := r.issue(grant)
		if t.ID == "" {
			return
		}
		t.admin = admin
		for i := rand.IntN(6); i >= 0; i-- {
			r.use(t)
			nap(100, 500)
		}
		for ; !r.gaveUp.Load(); nap(50, 100) {
			if o, _ := r.adminCall(pick(r.cluster().nodes()), Op{Kind: "revoke", Token: t.ID}, "DELETE", "/v1/admin/tokens/"+t.ID, nil); !o.failed() {
				break
			}
		}
		r.mu.Lock()
		r.revoked = append(r.revoked, t)
		earlier := slices.Clone(r.revoked)
		r.mu.Unlock()
		r.work.Go(func() {
			for i := 0; i < 12 && !r.stopping.Load(); i++ {
				r.use(t)
				nap(600, 800)
			}
			r.use(pick(earlier))
		})
	}
}

// rights probes what a narrow token, and another holder, must not be able to do.
func (r *Run) rights() {
	narrow := r.issue(map[string]any{"holder": "narrow", "read": []string{"bank/"}, "write": []string{"own/"}})
	bound := r.issue(map[string]any{"holder": "narrow", "read": []string{"bank/"}, "session": "only"})
	stranger := r.issue(map[string]any{"holder": "stranger", "reset": true})
	for ; !r.stopping.Load(); nap(200, 400) {
		s := r.session("")
		who := identity{run: r, holder: "narrow", name: s.name, token: narrow.Secret}
		no := Op{Kind: "probe", Want: []string{"403"}}
		for _, c := range []call{
			{method: "GET", path: "/v1/shards/log/0"},
			{method: "HEAD", path: "/v1/shards/log/0"},
			{method: "GET", path: "/v1/diffs/log/0?from=1"},
			{method: "GET", path: "/v1/shards?prefix="},
			{method: "PUT", path: "/v1/shards/bank/new", body: []byte("1")},
			{method: "POST", path: "/v1/commits", body: []byte(`{"writes":[{"shard":"own/x","content":"1"},{"shard":"owner/x","content":"1"}]}`)},
			{method: "DELETE", path: "/v1/session"},
			tool("read", map[string]any{"shard": "log/0"}),
			tool("list", map[string]any{"prefix": "slots/"}),
			tool("write", map[string]any{"shard": "bank/new", "content": "1"}),
		} {
			r.work.Go(func() { who.send(pick(r.cluster().nodes()), no, c) })
		}
		s.send(s.node(), Op{Kind: "probe", Want: []string{"http_proxy"}}, call{method: "PUT", path: "/v1/shards/own/x", header: header{pick([]string{"Proxy-Idempotency-Key", "Via", "X-Forwarded-For"}): "k"}})
		other := who
		other.token = bound.Secret
		other.send(s.node(), Op{Kind: "probe", Want: []string{"400", "403"}}, call{method: "GET", path: "/v1/shards/bank/00"})

		// Another holder's reset of the same name must leave this read counting.
		s.get(account(0))
		other.holder, other.token = "stranger", stranger.Secret
		other.send(s.node(), Op{Kind: "probe", Want: []string{"204"}}, call{method: "DELETE", path: "/v1/session"})
		nap(100, 300)
		s.commit(put("sleeper/"+s.name, "x\n"))
	}
}
