package main

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"
)

// Verdict says, for each promise, how many things were held against it and which broke it.
type Verdict struct {
	Requests   int
	Checked    map[string]int
	Violations map[string][]string
	Notes      map[string]int
	Faults     []string
}

func (v *Verdict) count() (n int) {
	for _, l := range v.Violations {
		n += len(l)
	}
	return n
}

// hold counts one check of a promise, and a violation if it is not ok.
func (v *Verdict) hold(promise string, ok bool, format string, a ...any) bool {
	v.Checked[promise]++
	if !ok {
		v.Violations[promise] = append(v.Violations[promise], fmt.Sprintf(format, a...))
	}
	return ok
}

func (v *Verdict) print(w io.Writer) {
	for _, l := range v.Faults {
		fmt.Fprintln(w, l)
	}
	for _, k := range slices.Sorted(maps.Keys(v.Notes)) {
		fmt.Fprintf(w, "note  %-60s %8d\n", k, v.Notes[k])
	}
	for _, k := range slices.Sorted(maps.Keys(v.Checked)) {
		fmt.Fprintf(w, "check %-22s %9d checked %6d violations\n", k, v.Checked[k], len(v.Violations[k]))
		for _, l := range v.Violations[k][:min(6, len(v.Violations[k]))] {
			fmt.Fprintln(w, "   VIOLATION", l)
		}
	}
}

// commit is one request with all of its attempts.
type commit struct {
	attempts []*Op
	sent     int64   // when it was first sent
	answer   *Op     // the first outcome, or else the first refusal
	pos      int64   // where it was applied, or 0
	made     []Write // its writes, with takes and copies spelled out
	taken    string  // the new name that a take gave
}

func (c *commit) op() *Op { return c.attempts[0] }

type version struct {
	pos         int64
	exists      bool
	hash, ctype string
	by          *commit
	body        string // only beneath team/
}

// change is a create or a delete. One that deletes what is absent is not real.
type change struct {
	pos  int64
	sess string
	real bool
}

type point struct{ t, pos int64 }

// world is the history of one cluster, rebuilt from what its clients sent.
type world struct {
	*Verdict
	conf     Config
	ops      []*Op
	faults   []*Op
	away     timeline
	commits  map[int64]*commit
	accepted []*commit
	hist     map[string][]version
	names    []string
	changes  map[string][]change
	zero     int64             // the version of a shard that never existed
	base     map[string][]byte // contents at the start
	known    []point           // the highest position that some client knew of by each time
	unsent   []point           // the lowest position of any commit first sent from each time on
	grounds  map[int64]*Op     // what the record of commits has of each commit's reads
	racing   map[int64]*Op     // the GET that raced each commit of racer
	at       map[*Op]int64     // the latest position that explains a listing, or a 404 with no version
}

func check(ops []*Op) *Verdict {
	if slices.ContainsFunc(ops, func(o *Op) bool { return o.Conf != nil && o.Conf.Ledger }) {
		return checkLedger(ops)
	}
	v := &Verdict{Checked: map[string]int{}, Violations: map[string][]string{}, Notes: map[string]int{}}
	ops = slices.Clone(ops)
	slices.SortStableFunc(ops, func(a, b *Op) int { return cmp.Compare(a.T1, b.T1) })
	var ws [2]*world
	for i := range ws {
		ws[i] = &world{Verdict: v, commits: map[int64]*commit{}, hist: map[string][]version{}, changes: map[string][]change{}, at: map[*Op]int64{}}
	}
	for _, o := range ops {
		switch w := ws[o.Epoch]; o.Kind {
		case "config":
			ws[0].conf, ws[1].conf = *o.Conf, *o.Conf
		case "fault":
			w.faults = append(w.faults, o)
		case "away":
		case "trouble":
			v.hold(o.Code, false, "at %.1f s: %s", float64(o.T0)/1e6, o.Note)
		default:
			w.ops = append(w.ops, o)
			v.Requests++
		}
	}
	for i, w := range ws {
		if i == 1 && (len(w.ops) == 0 || !w.restored(ws[0])) {
			break
		}
		w.away = timelineOf(slices.DeleteFunc(slices.Clone(ops), func(o *Op) bool { return o.Epoch != i }))
		w.keys()
		w.order()
		w.reads()
		w.sessions()
		w.teams()
		w.feeds()
		w.parallels()
		w.doubts()
		w.firstCopies()
		w.merges()
		w.arrivals()
		w.answers()
		w.availability()
	}
	ws[0].tokens(ops)
	return v
}

func apply(old []byte, w Write) ([]byte, bool) {
	switch w.Op {
	case "put":
		return w.body(), true
	case "append":
		return slices.Concat(old, w.body()), true
	case "edit":
		for _, e := range w.Edits {
			if bytes.Count(old, []byte(e.Old)) != 1 {
				return old, false
			}
			old = bytes.Replace(old, []byte(e.Old), []byte(e.New), 1)
		}
		return old, true
	case "delete":
		return nil, true
	}
	return applyMore(string(old), w)
}

func outcomeOf(o *Op) string {
	s := fmt.Sprint(o.Status, o.Code, o.Names)
	if o.Status == 200 {
		s += fmt.Sprint(o.Ver, o.Shard, o.Text)
	}
	for _, st := range o.Stale {
		s += fmt.Sprint(" ", st.name(), st.Read, st.Current)
	}
	return s
}

// name tells a listing from a shard by a final *.
func (s Stale) name() string {
	if s.Prefix != nil {
		return *s.Prefix + "*" + s.question()
	} else if s.Part != nil {
		return s.Shard + "?" + s.question()
	}
	return s.Shard
}

// keys checks promise 5, and finds where each commit was applied.
func (w *world) keys() {
	receipts := map[string]*Op{}
	for _, o := range w.ops {
		if o.Kind == "commit" || o.Kind == "reset" || o.Kind == "fork" {
			if w.commits[o.Req] == nil {
				w.commits[o.Req] = &commit{sent: o.T0}
			}
			c := w.commits[o.Req]
			c.attempts, c.sent = append(c.attempts, o), min(c.sent, o.T0)
		}
		if o.Role == "audit" && o.reveals() {
			receipts[o.Shard] = o
		}
	}
	owner := map[string]*commit{}
	var open []*commit
	for req, c := range w.commits {
		var first *Op
		fresh, unsure := 0, false
		for _, o := range c.attempts {
			unsure = unsure || o.unsure()
			if c.answer == nil && !o.failed() {
				c.answer = o
			}
			switch {
			case o.outcome() || o.Status == 204:
				if !o.Replayed && !o.MCP && !o.S3 {
					fresh++
				}
				if first == nil {
					first, c.answer = o, o
					continue
				}
				w.hold("5 one outcome", outcomeOf(o) == outcomeOf(first), "two outcomes: %v and %v", first, o)
				w.hold("5 one outcome", o.MCP || o.S3 || o.Replayed || fresh == 1 && o.T0 < first.T1, "run twice: %v and %v", first, o)
			case o.Code == "key_expired":
				w.hold("5 one outcome", o.Epoch == 1 || o.T1-c.sent >= w.conf.KeyRetention, "expired early: %v", o)
			case first != nil && o.T0 > first.T1 && !o.failed():
				w.hold("5 one outcome", o.Status == 410, "a decided key got %v after %v", o, first)
			}
		}
		o := c.op()
		if first != nil && o.Key != "" {
			k := o.Sess + " " + o.Key
			if other := owner[k]; other != nil {
				w.hold("5 one outcome", false, "one key served two requests: %v and %v", other.answer, first)
			}
			owner[k] = c
		}
		if o.Kind != "commit" {
			continue
		}
		if first != nil && first.Status == 200 {
			c.pos, c.taken = first.Ver, first.Shard
		}
		if o.Role == "team" && first == nil && unsure {
			open = append(open, c)
		}
		if r := receipts[receipt(req).Shard]; first == nil && unsure && r != nil {
			if r.Status == 200 {
				c.pos = r.Ver
			}
			w.Notes[fmt.Sprint("commits never answered; applied: ", r.Status == 200)]++
			if o.Role == "hangup" {
				w.hold("no commit after hang-up", c.pos == 0, "applied at %d: %v", c.pos, o)
			}
		}
		if c.pos != 0 {
			w.accepted = append(w.accepted, c)
		}
	}
	w.unanswered(open)
	slices.SortFunc(w.accepted, func(a, b *commit) int { return cmp.Compare(a.pos, b.pos) })
}

// floor is the highest position that any client had been told of before t.
func (w *world) floor(t int64) int64 {
	if i := sort.Search(len(w.known), func(i int) bool { return w.known[i].t >= t }); i > 0 {
		return w.known[i-1].pos
	}
	return w.zero
}

// ceiling is the highest position that the cluster can have reached at t.
func (w *world) ceiling(t int64) int64 {
	if i := sort.Search(len(w.unsent), func(i int) bool { return w.unsent[i].t > t }); i < len(w.unsent) {
		return w.unsent[i].pos - 1
	}
	return math.MaxInt64
}

func (w *world) version(shard string, pos int64) version {
	h := w.hist[shard]
	if i := sort.Search(len(h), func(i int) bool { return h[i].pos > pos }); i > 0 {
		return h[i-1]
	}
	return version{pos: w.zero}
}

// order checks the positions, and replays the accepted commits in their order.
func (w *world) order() {
	high := w.zero
	for _, o := range w.ops {
		if (o.reveals() || slices.Contains([]string{"commit", "part", "search", "feed"}, o.Kind) && o.Status == 200) && o.Ver > high {
			high = o.Ver
			w.known = append(w.known, point{o.T1, high})
		}
	}
	state := map[string][]byte{}
	maps.Copy(state, w.base)
	for i, c := range w.accepted {
		w.unsent = append(w.unsent, point{c.sent, c.pos})
		w.hold("2 total order", c.pos > w.floor(c.sent) && c.pos < 1<<53 && (i == 0 || w.accepted[i-1].pos != c.pos),
			"position %d is not unique, or not above %d, which was known before it was sent: %v", c.pos, w.floor(c.sent), c.op())
		groups := map[string]bool{}
		for _, wr := range w.resolve(c, state) {
			before := w.version(wr.Shard, c.pos)
			body, ok := apply(state[wr.Shard], wr)
			if wr.Op != "put" && wr.Op != "append" && wr.Op != "delete" {
				w.hold("write fits: "+wr.Op, ok, "accepted at %d on %.300q: %v", c.pos, state[wr.Shard], c.op())
			}
			v := version{pos: c.pos, by: c}
			if wr.Op != "delete" {
				v.exists, v.hash, v.ctype = true, hash(body), cmp.Or(wr.CType, before.ctype, "text/plain; charset=utf-8")
				if wr.CType == "" && wr.Op == "put" && !utf8.Valid(body) { // api.md, Charsets
					v.ctype = strings.TrimSuffix(v.ctype, "; charset=utf-8")
				}
			}
			if strings.HasPrefix(wr.Shard, "team/") {
				v.body = string(body)
			}
			if len(body) > 8192 && wr.Op == "put" {
				w.Notes["accepted rewrites over 8 KiB"]++
			}
			state[wr.Shard] = body
			w.hist[wr.Shard] = append(w.hist[wr.Shard], v)
			if v.exists != before.exists || wr.Op == "delete" {
				for j := 0; j <= len(wr.Shard); j++ {
					if j == 0 || wr.Shard[j-1] == '/' {
						w.changes[wr.Shard[:j]] = append(w.changes[wr.Shard[:j]], change{c.pos, c.op().Sess, v.exists != before.exists})
					}
				}
			}
			if parts := strings.Split(wr.Shard, "/"); len(parts) > 2 {
				groups[parts[0]+"/"+parts[1]+"/"] = true
			} else {
				groups[parts[0]+"/"] = true
			}
		}
		for g := range groups {
			w.invariant(g, state, c)
		}
	}
	slices.SortFunc(w.unsent, func(a, b point) int { return cmp.Compare(a.t, b.t) })
	for i := len(w.unsent) - 2; i >= 0; i-- {
		w.unsent[i].pos = min(w.unsent[i].pos, w.unsent[i+1].pos)
	}
	w.names = slices.Sorted(maps.Keys(w.hist))
}

// invariant checks what the agents keep true if no stale plan is accepted. It needs no model of the read rules.
func (w *world) invariant(group string, state map[string][]byte, c *commit) {
	n := 0
	switch {
	case group == "bank/":
		for i := range accounts {
			n += balance(state[account(i)])
		}
		w.hold("invariant: bank", n == accounts*opening, "the sum is %d after %v", n, c.op())
	case strings.HasPrefix(group, "duty/"):
		w.hold("invariant: write skew", bytes.HasPrefix(state[group+"a"], []byte("on")) || bytes.HasPrefix(state[group+"b"], []byte("on")), "both are off after %v", c.op())
	case strings.HasPrefix(group, "slots/"):
		for i := range 12 {
			if state[group+[]string{"", "deep/er/"}[i/6]+fmt.Sprint(i%6)] != nil {
				n++
			}
		}
		w.hold("invariant: phantoms", n <= maxSlots, "%d slots after %v", n, c.op())
	}
}

// reads checks that each read returned a state that held at some time while it was in flight.
func (w *world) reads() {
	audited := map[string]*Op{}
	for _, o := range w.ops {
		if o.Role == "audit" && o.reveals() {
			if p := audited[o.Shard]; p != nil {
				w.hold("nodes agree at rest", p.Ver == o.Ver && p.Hash == o.Hash, "%v and %v", p, o)
			}
			audited[o.Shard] = o
		}
		lo, hi := w.floor(o.T0), w.ceiling(o.T1)
		switch {
		case o.Kind == "list" && o.Status == 200:
			w.listing(o, lo, hi)
		case !o.reveals() || o.Role == "snapshot":
		case o.Ver < 0:
			v := w.version(o.Shard, hi)
			for v.exists && v.pos > lo {
				v = w.version(o.Shard, v.pos-1)
			}
			w.at[o] = v.pos
			w.hold("linearizable reads", (o.MCP || o.S3) && o.Status == 404 && !v.exists, "it existed throughout: %v", o)
		default:
			promise := "linearizable reads"
			if o.Role == "audit" {
				promise = "1 durable"
			}
			v := w.version(o.Shard, o.Ver)
			if !w.hold(promise, v.pos == o.Ver && (v.by == nil || v.by.sent <= o.T1) && o.Ver >= w.version(o.Shard, lo).pos,
				"no accepted commit made this version, or version %d was already known: %v", w.version(o.Shard, lo).pos, o) {
				continue
			}
			w.hold("content", v.exists == (o.Status != 404) && (o.Kind == "head" || o.Hash == v.hash) && (o.CType == "" || o.CType == v.ctype),
				"expected exists=%v hash=%s type=%s: %v", v.exists, v.hash, v.ctype, o)
		}
	}
}

func (w *world) listing(o *Op, lo, hi int64) {
	candidates := []int64{lo}
	ch := w.changes[o.Shard]
	for i := sort.Search(len(ch), func(i int) bool { return ch[i].pos > lo }); i < len(ch) && ch[i].pos <= hi; i++ {
		candidates = append(candidates, ch[i].pos)
	}
	for _, h := range o.Hits { // an S3 listing shows versions too
		if h.Version > lo && h.Version <= hi {
			candidates = append(candidates, h.Version)
		}
	}
	slices.Sort(candidates)
	from, _ := slices.BinarySearch(w.names, max(o.Shard, o.After+"\x00"))
	for _, pos := range slices.Backward(candidates) {
		var names []string
		for _, name := range w.names[from:] {
			if !strings.HasPrefix(name, o.Shard) || o.More && len(o.Names) > 0 && name > o.Names[len(o.Names)-1] {
				break
			}
			if w.version(name, pos).exists {
				names = append(names, name)
			}
		}
		if slices.Equal(names, o.Names) && !slices.ContainsFunc(o.Hits, func(h Hit) bool { return w.version(h.Shard, pos).pos != h.Version }) {
			w.at[o] = pos
			w.hold("listings", true, "")
			return
		}
	}
	w.at[o] = hi
	w.hold("listings", false, "no state between %d and %d has these names: %v", lo, hi, o)
}

// read is a read that must still count, by the contract's rules.
type read struct {
	ver     int64
	decided bool // it belonged to a decided commit
	fetched bool // it lets the session write
	vague   bool // ver is only an upper bound
}

// moved reports whether a read was out of date at pos.
func (w *world) moved(sess, name string, r read, pos int64) bool {
	prefix, listing := strings.CutSuffix(name, "*")
	if !listing {
		return w.version(name, pos).pos > r.ver
	}
	ch := w.changes[prefix]
	for i := sort.Search(len(ch), func(i int) bool { return ch[i].pos > r.ver }); i < len(ch) && ch[i].pos <= pos; i++ {
		if ch[i].real && ch[i].sess != sess {
			return true
		}
	}
	return false
}

// model is what one session must have on record.
type model struct {
	reads    map[string][]read
	seen     map[string]int64
	maybe    map[string][]*Op   // a GET's answer was lost, so it may count as delivered
	past     map[string][]*Op   // every attempt to read each subject
	ended    map[string][]int64 // versions of reads that a fetch has replaced
	reserved map[string][]int64 // versions that its givers had replaced by MCP, and 0
	refused  map[string]bool    // an unread_target has told of it; true if that read surely counts
	overlap  *Op                // a GET that raced the session's commit of the same Req
	began    int64
	pruned   bool

	slowReset, slowCommit bool // its last reset, or its last decided commit, was delayed by a fault

	clouded bool // a request failed, so the gateway may know of more reads
}

func (m *model) replace(name string) {
	for _, r := range m.reads[name] {
		if r.decided {
			m.ended[name] = append(m.ended[name], r.ver)
		}
	}
	m.reads[name] = slices.DeleteFunc(m.reads[name], func(r read) bool { return r.decided })
}

// sessions follows rules 1 to 10 through each session, and checks promises 2, 3 and 4.
func (w *world) sessions() {
	models := map[string]*model{}
	w.racing, w.grounds = map[int64]*Op{}, map[int64]*Op{}
	for _, o := range w.ops {
		if o.Kind == "grounds" {
			w.grounds[o.Req] = o
		}
		if o.Role == "overlap" {
			w.racing[o.Req] = o
		}
	}
	for _, o := range w.ops {
		if o.Kind == "grounds" || slices.Contains([]string{"parallel", "doubt", "doubted", "uncancelled", "arrival", "arriving", "excuse", "team", "burst", "feed", "first", "merger"}, o.Role) {
			continue
		}
		m := models[o.Sess]
		if m == nil {
			m = &model{reads: map[string][]read{}, seen: map[string]int64{}, maybe: map[string][]*Op{}, past: map[string][]*Op{}, ended: map[string][]int64{}, reserved: map[string][]int64{}, refused: map[string]bool{}, began: o.T0}
			models[o.Sess] = m
		}
		switch o.Kind {
		case "get", "diff", "head":
			m.past[o.Shard] = append(m.past[o.Shard], o)
			if m.refused[o.Shard] && o.Kind != "head" {
				m.refused[o.Shard] = false
			}
			if o.Role == "overlap" {
				if m.clouded = true; o.reveals() {
					m.overlap = o
				}
				continue
			}
			if !o.reveals() {
				m.clouded = m.clouded || o.Status != notSent
				if o.Status == lost && o.Kind != "head" {
					m.maybe[o.Shard] = append(m.maybe[o.Shard], o) // with no proof by close, it replaces nothing
				}
				continue
			}
			r := read{ver: o.Ver, fetched: o.Kind != "head"}
			if o.Ver < 0 {
				r.ver, r.vague = w.at[o], true
			} else if before, ok := m.seen[o.Shard]; ok {
				w.hold("3 never backward", o.Ver >= before, "it had seen %d: %v", before, o)
			}
			m.seen[o.Shard] = max(m.seen[o.Shard], o.Ver)
			if r.fetched {
				m.replace(o.Shard)
			}
			m.reads[o.Shard] = append(m.reads[o.Shard], r)
		case "list":
			name := o.Shard + "*"
			m.past[name] = append(m.past[name], o)
			m.clouded = m.clouded || o.unsure()
			if o.After == "" && o.Status == 200 {
				m.replace(name)
			}
			if o.Status == 200 {
				m.reads[name] = append(m.reads[name], read{ver: w.at[o], vague: true})
			}
		case "session":
			if o.Status != 200 || o.More {
				continue
			}
			ok, shown := true, map[string][]Stale{}
			for _, s := range o.Stale {
				shown[s.name()] = append(shown[s.name()], s)
			}
			for name, rs := range m.reads {
				for _, r := range rs {
					ok = ok && slices.ContainsFunc(shown[name], func(s Stale) bool { return s.Prefix != nil || s.Version <= r.ver })
				}
			}
			w.hold("GET /v1/session", ok, "it lacks some of its %d reads: %v", len(m.reads), o)
		case "fork":
			if w.commits[o.Req].answer == o && o.Status == 200 {
				w.copied(m, models[o.From], o)
			}
		case "reset":
			if w.commits[o.Req].answer == o && o.Status == 204 && o.Only != nil {
				maps.DeleteFunc(m.reads, func(name string, _ []read) bool { return !slices.Contains(o.Only, name) })
				for _, rs := range m.reads {
					for i := range rs {
						rs[i].fetched = false
					}
				}
				clear(m.maybe)
				m.endRefusals()
				m.slowReset = w.delayed(w.commits[o.Req])
			} else if w.commits[o.Req].answer == o && o.Status == 204 {
				clear(m.reads)
				clear(m.reserved)
				clear(m.maybe)
				m.endRefusals()
				m.slowReset = w.delayed(w.commits[o.Req])
				m.pruned = false
				w.Notes["resets"]++
			}
		case "commit":
			m.clouded = m.clouded || o.Role == "racer"
			if c := w.commits[o.Req]; c.answer == o || c.answer == nil && c.op() == o {
				w.judge(m, c, o)
				m.slowCommit = c.answer != nil && w.delayed(c)
			}
			for _, name := range o.Names {
				if o.Code == "unread_target" { // rule 1
					c := w.commits[o.Req]
					v := w.version(name, w.ceiling(o.T1))
					m.refused[name] = len(c.attempts) == 1 && !m.clouded && v.exists && v.pos <= w.floor(c.sent)
				}
			}
		}
	}
}

func (w *world) judge(m *model, c *commit, o *Op) {
	// A read that raced a commit counts for the next, unless that commit can have checked and retired it.
	if g := m.overlap; g != nil && g.Req != o.Req {
		if raced := w.commits[g.Req]; o.Scope != "commit" || raced.pos == 0 || w.version(g.Shard, raced.pos).pos != g.Ver {
			m.reads[g.Shard] = append(m.reads[g.Shard], read{ver: g.Ver, fetched: true})
			w.Notes["reads that raced a commit and must count for the next"]++
		}
		m.overlap = nil
	}
	if c.pos != 0 {
		w.judgeAccept(m, c, o)
		return
	}
	if o.Code == "session_pruned" {
		m.pruned = true
		w.hold("4 refuses if unsure", w.conf.Prune || o.Want != nil, "pruned far below the budget: %v", o)
	}
	if o.Status != 409 && o.Code != "edit_mismatch" {
		return
	}
	if m.pruned {
		w.hold("4 refuses if unsure", false, "judged after a 410 and no reset: %v", o)
	}
	lo, needless, anyStale, once := w.floor(c.sent), false, false, false
	for name, rs := range m.reads {
		for _, r := range rs {
			if w.moved(o.Sess, name, r, lo) {
				anyStale = true
				named := slices.ContainsFunc(o.Stale, func(s Stale) bool { return s.name() == name && (s.Prefix != nil || s.Read <= r.ver) })
				w.hold("409 names every read", named, "%s was read at %d and had moved by %d: %v", name, r.ver, lo, o)
			}
		}
	}
	for _, s := range o.Stale {
		if s.Prefix == nil {
			v := w.version(s.Shard, s.Current)
			w.hold("409 is true", v.pos == s.Current && s.Read < s.Current && w.version(s.Shard, s.Read).pos == s.Read && (v.by == nil || v.by.sent <= o.T1), "%s has no such versions: %v", s.Shard, o)
		} else {
			ch := w.changes[*s.Prefix]
			i := sort.Search(len(ch), func(i int) bool { return ch[i].pos > s.Read })
			w.hold("409 is true", slices.ContainsFunc(ch[i:], func(x change) bool { return x.pos <= s.Current && x.sess != o.Sess }), "no other session changed %s: %v", s.name(), o)
		}
		if _, told := m.refused[s.name()]; told && w.absentSince(s) {
			continue // rule 1: the refusal was a read
		}
		if !slices.ContainsFunc(m.reads[s.name()], func(r read) bool { return r.vague || r.ver == s.Read }) {
			if len(m.ended[s.name()]) > 0 && w.leftOut(c, o, m.began) && slices.ContainsFunc(m.ended[s.name()], func(v int64) bool { return v == s.Read || s.Prefix != nil || !w.version(s.Shard, v).exists }) {
				once = true
				continue
			}
			if slices.Contains(m.reserved[s.name()], s.Read) && w.conf.Prune { // after pruning the docs allow it
				continue
			}
			needless = true
		}
	}
	if o.Code == "stale_read" && anyStale {
		needless = false
	}
	if once && !anyStale && !needless {
		w.Notes["needless stale_read, a replaced read counts once more while a node is left out"]++
	}
	for _, name := range o.Names {
		needless = needless || o.Code == "unread_target" && slices.ContainsFunc(m.reads[name], func(r read) bool { return r.fetched })
	}
	if m.clouded || slices.ContainsFunc(w.faults, func(f *Op) bool { return f.Note != "calm" && f.T0 < o.T1 && f.T1+second > m.began }) {
		if needless {
			w.explain(m, c, o)
		}
	} else {
		w.hold("no needless 409", !needless, "it had %d reads: %v", len(m.reads), o)
	}
	if o.Status == 409 {
		m.decide()
	}
}

func (m *model) endRefusals() {
	for name := range m.refused {
		m.refused[name] = false
	}
}

// absentSince reports whether the shard did not exist at the version that a rejection names as current.
func (w *world) absentSince(s Stale) bool {
	return s.Prefix == nil && !w.version(s.Shard, s.Current).exists
}

// leftOut reports whether a commit's roll call can have left out a node: either it
// took the 150 ms of that wait, or a node was hit during its session's life (guarantees.md, arrival).
func (w *world) leftOut(c *commit, o *Op, began int64) bool {
	return o.T1-c.sent >= 150e3 || slices.ContainsFunc(w.faults, func(f *Op) bool { return f.Note != "calm" && f.T0 < o.T1 && f.T1+second > began })
}

// delayed reports whether a commit's first copy came over a second before its outcome, during a fault (checker.md).
func (w *world) delayed(c *commit) bool {
	return c.answer.T1-c.sent > second && slices.ContainsFunc(w.faults, func(f *Op) bool { return f.Note != "calm" && f.T0 < c.answer.T1 && f.T1 > c.sent })
}

func (m *model) decide() {
	for _, rs := range m.reads {
		for i := range rs {
			rs[i].decided = true
		}
	}
}

func (w *world) judgeAccept(m *model, c *commit, o *Op) {
	w.hold("4 refuses if unsure", !m.pruned, "accepted after a 410 and no reset: %v", o)
	w.onRecord(m, o)
	stale := ""
	for name, rs := range m.reads {
		for _, r := range rs {
			if w.moved(o.Sess, name, r, c.pos-1) {
				stale += fmt.Sprintf(" %s@%d", name, r.ver)
			}
		}
	}
	w.hold("2 reads current", stale == "", "accepted at %d on stale%s: %v", c.pos, stale, o)
	for name, sure := range m.refused {
		if slices.ContainsFunc(o.Writes, func(wr Write) bool { return wr.Shard == name }) {
			m.refused[name] = false
		} else if sure {
			w.hold("2 current: refusal", w.version(name, c.pos-1).exists, "it had been told that %s exists: %v", name, o)
		}
	}
	if o.Scope == "commit" {
		m.endRefusals()
	}
	decision, blind := false, false
	for _, wr := range o.Writes {
		fetched := slices.ContainsFunc(m.reads[wr.Shard], func(r read) bool { return r.fetched })
		m.seen[wr.Shard] = c.pos
		decision = decision || wr.Op != "append"
		if wr.Op == "append" && o.Scope == "session" && !fetched { // it grants no read, and a HEAD moves on
			blind = true
			for i := range m.reads[wr.Shard] {
				m.reads[wr.Shard][i].ver = c.pos
			}
			continue
		}
		if exists := w.version(wr.Shard, c.pos-1).exists; exists && !fetched {
			w.excuse("no unread target", when(w.permitted(m.maybe[wr.Shard], wr.Shard, c), lostAnswer), "%s was not fetched: %v", wr.Shard, o)
		} else if exists {
			w.hold("no unread target", true, "")
		}
		m.reads[wr.Shard] = []read{{ver: c.pos, fetched: true}}
	}
	w.Notes["accepted commits in scope "+o.Scope]++
	if decision || !blind || slices.ContainsFunc(o.Writes, func(wr Write) bool { return m.maybe[wr.Shard] != nil }) {
		m.decide()
	}
	if o.Scope == "commit" {
		clear(m.reads)
	}
}

var expected = map[string][]int{
	"get": {200, 304, 404, 412}, "head": {200, 404}, "diff": {200, 404}, "list": {200}, "session": {200, 410}, "reset": {204, 410},
	"part": {200, 404}, "search": {200}, "feed": {200}, "fork": {200, 410},
	"commit": {200, 409, 410, 422}, "issue": {200}, "revoke": {200, 204, 404}, "use": {200, 401}, "backup": {200}, "grounds": {200, 410},
}

// answers checks each answer's status, and that it came within 4 s.
func (w *world) answers() {
	for _, o := range w.ops {
		if o.Kind == "commit" || o.Status == 304 || o.Note == "patched" {
			w.Notes[strings.TrimSpace(fmt.Sprint("answers: ", o.Kind, " ", o.Status, " ", o.Code))]++
		}
		if o.MCP && !o.failed() {
			w.Notes["answers by MCP"]++
		}
		if o.Want != nil && !o.failed() {
			w.hold("probes", slices.Contains(o.Want, o.Code) || slices.Contains(o.Want, fmt.Sprint(o.Status)), "%v", o)
		} else if !o.failed() {
			w.hold("api", slices.Contains(expected[o.Kind], o.Status) || o.Code == "NoSuchKey" && o.Writes[0].Op == "copy", "unexpected status: %v", o)
		}
		excused := slices.ContainsFunc(w.faults, func(f *Op) bool { return f.T0 < o.T1 && f.T1 > o.T0 && slices.Contains(f.Slow, o.Node) })
		if !excused && !slices.Contains([]string{"backup", "issue", "revoke"}, o.Kind) && o.Note != "admin" && o.Status != notSent {
			if o.Status != lost && o.Held == 0 {
				w.Notes["slowest answer, ms"] = max(w.Notes["slowest answer, ms"], int(o.T1-o.T0)/1000)
			}
			took := o.came() - max(o.T0, o.Wrote)
			w.hold("answer in 4 s", took-o.Held < 4*second+second/4, "%.2f s: %v", float64(took)/1e6, o)
		}
	}
}

// availability checks that nodes which a fault spares keep accepting commits.
func (w *world) availability() {
	for _, f := range w.faults {
		last, gap, refused, asked := map[int]int64{}, int64(0), 0, 0
		for _, o := range w.ops[sort.Search(len(w.ops), func(i int) bool { return w.ops[i].T1 >= f.T0 }):] {
			if o.T1 > f.T1+5*second {
				break
			}
			if o.T0 < f.T0 || o.T0 > f.T1 || slices.Contains(f.Down, o.Node) || o.Kind == "backup" || o.How == "abandoned" {
				continue
			}
			if asked++; o.failed() {
				refused++
				if f.Serve {
					w.failure(f, o)
				}
			}
			if last[o.Node] == 0 {
				last[o.Node] = f.T0
			}
			if o.Kind == "commit" && o.Status == 200 && !o.Replayed {
				gap, last[o.Node] = max(gap, o.T1-last[o.Node]), o.T1
			}
		}
		for _, t := range last {
			gap = max(gap, f.T1-t)
		}
		line := fmt.Sprintf("fault %-19s at %5.1f s for %4.1f s, leader %d, down %v: ready %.1f s after; spared nodes: longest gap in accepts %.2f s, %d of %d requests failed",
			f.Note, float64(f.T0)/1e6, float64(f.Heal-f.T0)/1e6, f.Node, f.Down, float64(f.T1-f.Heal)/1e6, float64(gap)/1e6, refused, asked)
		w.Notes["faults: "+f.Note]++
		if !f.Serve {
			line += " (need not serve)"
		} else if asked > 0 {
			w.hold("outage", gap < 4*second, "%s", line)
			if slices.Contains([]string{"kill", "cut", "pause", "power", "long-cut"}, f.Note) {
				w.hold("failover in 0.7 s", gap < 700e3+200e3, "%s", line)
			}
			w.Notes["requests that failed on spared nodes: "+f.Note] += refused
		}
		w.Faults = append(w.Faults, line)
	}
	maps.DeleteFunc(w.Notes, func(_ string, n int) bool { return n == 0 })
}

// tokens checks that a new token works everywhere at once, and that a revoked one is refused:
// at once by the node that revoked it, and by any node after 5 s.
func (w *world) tokens(ops []*Op) {
	asked, revoked, latest := map[string]int64{}, map[string]*Op{}, int64(0)
	for _, o := range ops {
		if o.Kind == "revoke" {
			if t, ok := asked[o.Token]; !ok || o.T0 < t {
				asked[o.Token] = o.T0
			}
			if !o.failed() && revoked[o.Token] == nil {
				revoked[o.Token] = o
			}
		}
	}
	for _, o := range ops {
		if o.Kind != "use" || o.failed() {
			continue
		}
		if t, ok := asked[o.Token]; !ok || o.T1 < t {
			w.hold("token works at once", o.Status == 200, "%v", o)
		} else if r := revoked[o.Token]; r != nil && o.T0 > r.T1 {
			if o.T0 > r.T1+5*second || o.Node == r.Node && r.Status != 404 {
				w.hold("token revoked", o.Status == 401, "revoked by %v, then %v", r, o)
			}
			if o.Status == 200 {
				latest = max(latest, o.T0-r.T1)
			}
		}
	}
	w.Notes["longest use of a revoked token, ms"] = int(latest / 1000)
}

// restored checks that the new cluster began as the old one was at one position, which covers
// all that was answered before the backup began. It then starts w from that state.
func (w *world) restored(old *world) bool {
	var backup *Op
	for _, o := range old.ops {
		if o.Kind == "backup" && o.Status == 200 {
			backup = o
		}
	}
	shot := map[string]*Op{}
	for _, o := range w.ops {
		if o.Role == "snapshot" && o.reveals() {
			if p := shot[o.Shard]; p != nil {
				w.hold("restore", p.Ver == o.Ver && p.Hash == o.Hash, "nodes differ: %v and %v", p, o)
			}
			shot[o.Shard] = o
		}
	}
	if !w.hold("restore", backup != nil && shot["cold/never"] != nil, "no backup, or no snapshot of the restored cluster") {
		return false
	}
	lo, hi := old.floor(backup.T0), old.ceiling(backup.T1)
	differs := func(name string, pos int64) int {
		v, o := old.version(name, pos), shot[name]
		if o == nil || v.exists != (o.Status == 200) || v.hash != o.Hash || o.CType != "" && v.ctype != o.CType {
			return 1
		}
		return 0
	}
	wrong := 0
	for _, name := range old.names {
		wrong += differs(name, lo)
	}
	for name := range shot {
		if old.hist[name] == nil { // no accepted commit wrote it
			wrong += differs(name, lo)
		}
	}
	at, fewest := lo, wrong
	for _, c := range old.accepted {
		if c.pos > lo && c.pos <= hi {
			for _, wr := range c.made {
				wrong += differs(wr.Shard, c.pos) - differs(wr.Shard, c.pos-1)
			}
			if wrong < fewest {
				at, fewest = c.pos, wrong
			}
		}
	}
	if !w.hold("restore", fewest == 0, "no position from %d to %d matches: at best, %d shards differ at %d", lo, hi, fewest, at) {
		return false
	}
	w.base, w.zero = map[string][]byte{}, shot["cold/never"].Ver
	for _, c := range old.accepted {
		for _, wr := range c.made {
			if c.pos <= at {
				w.base[wr.Shard], _ = apply(w.base[wr.Shard], wr)
			}
		}
	}
	for name, o := range shot {
		w.hold("restore", o.Ver >= at+1<<44, "the version is not 2^44 above the backup's %d: %v", at, o)
		v := old.version(name, at)
		v.pos, v.by = o.Ver, nil
		w.hist[name] = []version{v}
	}
	return true
}
