package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// Long sessions: each family has a library of its own, so that one missed read is not hidden by other stale ones.
// Its agents keep to one node or move, fork and join, and a sniper changes what they have read, at times just as they commit.
const shelved, seeded = 2600, 500

func book(family, i int) string { return fmt.Sprintf("lib/%d/%d/%04d", family, i%5, i) }

type scholar struct {
	*Session
	family int
	read   []string // what counts for it
	has    map[string]bool
}

func (r *Run) scholar(family int, scope string) *scholar {
	s := r.session("long")
	who := r.holders[slices.IndexFunc(r.holders, func(i identity) bool { return i.scope == scope })]
	s.holder, s.scope, s.token = who.holder, who.scope, who.token
	s.home, s.wander, s.mcp = pick(r.cluster().nodes()), pick([]int{0, 0, 0, 0, 3, 30}), chance(15)
	if !r.sc.fresh {
		s.conn = ""
	}
	return &scholar{Session: s, family: family, has: map[string]bool{}}
}

func (s *scholar) note(name string) {
	if !s.has[name] {
		s.has[name], s.read = true, append(s.read, name)
	}
}

func (s *scholar) forget() { s.read, s.has = nil, map[string]bool{} }

// study fetches some different shards, eight at a time.
func (s *scholar) study(names []string) {
	var wg sync.WaitGroup
	var mu sync.Mutex
	for part := range slices.Chunk(names, max(1, (len(names)+7)/8)) {
		hand := *s.Session
		mu.Lock()
		hand.mem, hand.avoid = map[string]memo{}, maps.Clone(s.avoid)
		for _, name := range part {
			if m, ok := s.mem[name]; ok {
				hand.mem[name] = m
			}
		}
		mu.Unlock()
		defer func() { s.dead = s.dead || hand.dead; maps.Copy(s.mem, hand.mem); maps.Copy(s.avoid, hand.avoid) }()
		wg.Go(func() {
			for _, name := range part {
				if !s.run.stopping.Load() {
					hand.get(name)
				}
			}
		})
	}
	wg.Wait()
	for _, name := range names {
		s.note(name)
	}
}

func (s *scholar) books(n int) (names []string) {
	for _, i := range rand.Perm(max(n, pick([]int{seeded, seeded + 100, shelved})))[:n] {
		names = append(names, book(s.family, i))
	}
	return names
}

// sniper reads some shards as another session, and returns what changes them.
func (s *scholar) sniper(n int) func() {
	o := s.run.scholar(s.family, "session")
	o.role, o.mcp, o.avoid = "sniper", false, maps.Clone(s.avoid)
	var ws []Write
	var names []string
	for _, i := range rand.Perm(len(s.read))[:min(n, len(s.read))] {
		names = append(names, s.read[i])
	}
	blind := n > 8 || chance(30)
	if !blind {
		o.study(names)
	}
	for _, name := range names {
		switch {
		case blind:
			ws = append(ws, Write{Shard: name, Op: "append", Text: s.run.tag() + "\n"})
		case o.mem[name].exists && chance(15):
			ws = append(ws, Write{Shard: name, Op: "delete"})
		default:
			ws = append(ws, put(name, "%s\n", s.run.tag()))
		}
	}
	return func() {
		if ws != nil && !s.run.stopping.Load() {
			o.commit(ws...)
		}
	}
}

func (s *scholar) attemptOnce() {
	var wg sync.WaitGroup
	defer wg.Wait()
	s.study(s.books(pick([]int{0, 0, 1, 3, 7, 20})))
	ws := []Write{put("out/"+s.run.tag(), "x\n")}
	if len(s.read) > 0 && chance(45) {
		name := pick(s.read)
		if _, fetched := s.mem[name]; !fetched || chance(30) {
			s.get(name)
		}
		if ws = []Write{put(name, "%s\n", s.run.tag())}; s.mem[name].exists && chance(10) {
			ws[0] = Write{Shard: name, Op: "delete"}
		}
	} else if chance(40) {
		ws = []Write{{Shard: pick([]string{"out/" + s.name, s.run.busyLog(), s.run.busyLog()}), Op: "append", Text: "x\n"}}
		if s.scope == "commit" {
			ws[0].Shard = "out/" + s.name
		}
	}
	switch how := rand.IntN(20); {
	case len(s.read) == 0 || how >= 9:
		nap(0, pick([]int{5, 150, 400}))
	case how < 3: // well before
		s.sniper(pick([]int{1, 1, 1, 1, 2, 70, 400}))()
		if chance(30) { // rule 4: this replaces nothing unless a commit was checked against the older read
			s.study([]string{pick(s.read)})
		}
		nap(0, 400)
	case how < 6: // just before
		shoot := s.sniper(1)
		nap(0, 300)
		shoot()
	default: // at the same time
		shoot := s.sniper(1)
		nap(0, 300)
		wg.Go(shoot)
		nap(0, 3)
	}
	if s.run.stopping.Load() {
		return
	}
	o := s.settleKeyed(ws)
	wg.Wait()
	if o.Status == 200 && !s.dead {
		if s.scope == "commit" {
			s.forget()
		} else if chance(25) {
			s.run.work.Go(func() { s.run.grounds(o) })
		}
	}
	if o.Code == "stale_read" && chance(15) { // a blind retry, perhaps elsewhere
		if chance(50) {
			s.home = pick(s.run.cluster().nodes())
		}
		o = s.settleKeyed([]Write{put("out/"+s.run.tag(), "x\n")})
	}
	var stale []string
	for _, st := range o.Stale {
		if chance(97) {
			stale = append(stale, st.Shard)
		}
	}
	s.study(stale)
}

func (s *scholar) settleKeyed(ws []Write) *Op {
	if s.dead {
		return &Op{Status: notSent}
	}
	key := s.run.tag()
	if chance(10) {
		key = ""
	}
	return s.settle(s.request(key, ws), s.node())
}

// grounds asks the record of commits what an accepted commit had read.
func (r *Run) grounds(commit *Op) {
	nap(0, 3000)
	o, a := r.adminCall(pick(r.cluster().nodes()), Op{Kind: "grounds", Req: commit.Req, Note: "admin"}, "GET", fmt.Sprint("/v1/admin/commit?position=", commit.Ver), nil)
	var v struct {
		Reads []struct {
			Name string
			Read int64
		}
		Unknown bool `json:"reads_unknown"`
		Omitted int  `json:"omitted_reads"`
	}
	if _ = json.Unmarshal(a.body, &v); o.Status != 200 {
		o.Text = string(a.body)
	}
	o.More = v.Unknown || v.Omitted > 0
	for _, read := range v.Reads {
		o.Stale = append(o.Stale, Stale{Shard: read.Name, Read: read.Read})
	}
}

func (s *scholar) handOff(op Op, verb, member string, body map[string]any) bool {
	if op.Only != nil {
		body[member] = op.Only
	}
	op.Req, op.Key, op.Want = s.run.ids.Add(1), s.run.tag(), []string{"200", "204", "410", "not_read"}
	c := jsonCall("/v1/session/"+verb, body)
	c.header["Idempotency-Key"] = op.Key
	l := s.launcher()
	if chance(30) {
		l.home = nil
	}
	o, a := l.insist(op, c)
	var v struct{ Pruned bool }
	_ = json.Unmarshal(a.body, &v)
	o.More = v.Pruned
	s.dead = s.dead || o.Status != 200 && o.Status != 204
	return !s.dead
}

func (s *scholar) some() []string {
	var names []string
	for _, i := range rand.Perm(len(s.read))[:1+rand.IntN(min(len(s.read), 300))] {
		names = append(names, s.read[i])
	}
	return names
}

func (s *scholar) copyFrom(from *scholar, verb string) bool {
	if s.dead || from.dead || len(from.read) == 0 || s.run.stopping.Load() {
		return false
	}
	op, names := Op{Kind: "fork", From: from.holder + "/" + from.name}, from.read
	if chance(20) {
		op.Only = from.some()
		names = op.Only
	}
	if !s.handOff(op, verb, "only", map[string]any{"from": from.name}) {
		return false
	}
	for _, name := range names {
		s.note(name)
	}
	return true
}

func (s *scholar) live(steps, depth int) {
	for ; steps > 0 && !s.dead && !s.run.stopping.Load(); steps-- {
		if s.scope == "commit" && len(s.read) == 0 {
			s.study(s.books(pick([]int{33, 66, 130})))
		}
		s.attemptOnce()
		switch how := rand.IntN(100); {
		case s.dead || s.run.stopping.Load():
		case s.pruned || how < 1:
			s.reset()
			s.forget()
			s.study(s.books(pick([]int{40, 70, 140})))
		case how < 10:
			s.home = pick(s.run.cluster().nodes())
		case how < 13:
			s.inspect()
		case how < 16:
			s.replay()
		case how < 19 && len(s.read) > 0:
			s.head(pick(s.read))
		case s.scope == "commit" || len(s.read) == 0:
		case how < 21:
			if keep := s.some(); s.handOff(Op{Kind: "reset", Only: keep}, "reset", "keep", map[string]any{}) {
				clear(s.mem)
				s.forget()
				for _, name := range keep {
					s.note(name)
				}
			}
		case how < 36 && depth < 2:
			var kids []*scholar
			var wg sync.WaitGroup
			for range 1 + rand.IntN(3) {
				kid := s.run.scholar(s.family, "session")
				if kid.avoid = maps.Clone(s.avoid); chance(60) {
					kid.home = s.home
				}
				if chance(15) {
					kid.study(kid.books(2))
				}
				if chance(25) {
					s.sniper(1)()
				}
				if kid.copyFrom(s, "fork") {
					kids = append(kids, kid)
				}
			}
			for _, kid := range kids {
				wg.Go(func() { kid.live(1+rand.IntN(4), depth+1) })
			}
			wg.Wait()
			for _, kid := range kids {
				if chance(40) && !kid.pruned {
					s.copyFrom(kid, "join")
				}
			}
		}
	}
}

// busyLog is a shard that blind writers keep busy, so that a long session's append joins a convoy.
func (r *Run) busyLog() string { return fmt.Sprint("out/busy", r.now()/(5*second)) }

func (r *Run) family(family int) {
	r.work.Go(func() {
		for s := r.scholar(family, "session"); !r.stopping.Load(); nap(0, 30) {
			if s.dead || s.pruned {
				s = r.scholar(family, "session")
			}
			s.role, s.old = "sniper", nil
			s.settleKeyed([]Write{{Shard: r.busyLog(), Op: "append", Text: "x\n"}})
		}
	})
	for first := 0; first < seeded && r.cluster().epoch == 0; first += 250 {
		var ws []Write
		for i := first; i < first+250; i++ {
			ws = append(ws, put(book(family, i), "first\n"))
		}
		s := r.scholar(family, "session")
		s.role = "sniper"
		s.settle(s.request("seed", ws), nil)
	}
	for !r.stopping.Load() {
		s := r.scholar(family, pick([]string{"session", "session", "session", "session", "session", "commit"}))
		s.study(s.books(pick([]int{20, 33, 50, 66, 70, 130, 130, 300, 300, 1000, 2500})))
		s.live(20+rand.IntN(80), 0)
		if !s.dead && len(s.read) > 0 && chance(50) { // it sleeps through faults, and perhaps pruning
			r.work.Go(func() {
				for end := time.Now().Add(time.Duration(rand.IntN(60)) * time.Second); time.Now().Before(end) && !r.stopping.Load(); {
					nap(100, 100)
				}
				s.settleKeyed([]Write{put("out/"+r.tag(), "x\n")})
			})
		}
	}
}

// weighDown has a session read 40 shards that never exist, and leaves its node time to pack its reads. These are not recorded.
func (id identity) weighDown(n *Node) {
	var wg sync.WaitGroup
	first := rand.IntN(200)
	for i := range 10 {
		wg.Go(func() {
			for j := range 4 {
				if n.doWithin(time.Second, "GET", fmt.Sprintf("/s/%s/v1/shards/ballast/%d", id.name, first+4*i+j), header{"Authorization": "Bearer " + id.token}, nil, manner{}).status != 404 {
					return
				}
			}
		})
	}
	wg.Wait()
	nap(100, 220)
}

// copied follows a fork or a join: the receiver gets each read at its version, and it replaces and permits nothing.
func (w *world) copied(m, from *model, o *Op) {
	if from == nil {
		return
	}
	w.hold("pruning spreads", !from.pruned || o.More, "its source had got 410: %v", o)
	for name, rs := range from.reads {
		if len(rs) > 0 && (o.Only == nil || slices.Contains(o.Only, name)) {
			oldest := slices.MinFunc(rs, func(a, b read) int { return int(a.ver - b.ver) })
			m.reads[name] = append(m.reads[name], read{ver: oldest.ver, vague: oldest.vague})
			m.past[name] = append(m.past[name], from.past[name]...)
		}
	}
	for name, versions := range from.ended {
		if slices.ContainsFunc(from.past[name], func(p *Op) bool { return p.MCP }) && (o.Only == nil || slices.Contains(o.Only, name)) {
			m.reserved[name] = append(append(m.reserved[name], 0), versions...)
		}
	}
	for name, versions := range from.reserved {
		if o.Only == nil || slices.Contains(o.Only, name) {
			m.reserved[name] = slices.Compact(slices.Sorted(slices.Values(append(m.reserved[name], versions...))))
		}
	}
	for name := range from.refused {
		if _, told := m.refused[name]; !told {
			m.refused[name] = false
		}
	}
	m.pruned, m.clouded, m.began = m.pruned || o.More, m.clouded || from.clouded, min(m.began, from.began)
	m.slowReset, m.slowCommit = m.slowReset || from.slowReset, m.slowCommit || from.slowCommit
	w.Notes["forks and joins of long sessions"]++
}

// onRecord checks that the record of commits has every read of an accepted commit, at its version.
func (w *world) onRecord(m *model, o *Op) {
	n := len(m.reads)
	if o.Role == "long" {
		w.Notes[fmt.Sprint("accepts of sessions with reads from ", map[bool]string{true: "0", false: ""}[n < 32]+[]string{"", "32", "65", "1000"}[btoi(n >= 32)+btoi(n > 64)+btoi(n >= 1000)])]++
	}
	g := w.grounds[o.Req]
	if g == nil || g.Status != 200 || g.More {
		if g != nil {
			w.Notes[fmt.Sprint("read sets not on record: ", g.Status)]++
			w.hold("read set on record", g.Status != 404, "%v", g)
		}
		return
	}
	logged, wrong := map[string]int64{}, []string{}
	for _, s := range g.Stale {
		logged[s.Shard] = max(s.Read, w.zero) // after a restore the record has 0 for a shard that never existed, and agents are shown the floor
	}
	for name, rs := range m.reads {
		if v, ok := logged[name]; len(rs) > 0 && !strings.HasSuffix(name, "*") && (!ok || !rs[0].vague && v != rs[0].ver) {
			wrong = append(wrong, fmt.Sprint(name, "@", rs[0].ver, " is ", v, " ", ok))
		}
	}
	for name := range logged {
		if _, told := m.refused[name]; len(m.reads[name]) == 0 && !told && !m.clouded && !m.slowReset {
			wrong = append(wrong, "+"+name)
		}
	}
	w.hold("read set on record", len(wrong) == 0, "%d differ, %.200s: %v", len(wrong), fmt.Sprint(wrong), o)
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}
