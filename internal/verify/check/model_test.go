package check_test

import (
	"container/heap"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"

	"readgate"
	"readgate/internal/verify/history"
)

// A model is the contract written down naively: one process, maps, and no
// cleverness. It shares no code with the checker. Requests take two steps, so
// that others can come between them.
type model struct {
	scope    readgate.Scope
	bug      bug
	rand     *rand.Rand
	position readgate.Position
	shards   map[string]document
	previous map[string]document
	changes  []change // the creates and deletes
	writes   []change
	memories map[string]*memory
}

// A bug is a fault planted in the model. Most strike one time in five.
type bug string

func (m *model) strikes(b bug) bool { return m.bug == b && m.rand.IntN(5) == 0 }

type document struct {
	version readgate.Position
	exists  bool
	content history.Digest
}

type change struct {
	position       readgate.Position
	shard, session string
}

type memory struct {
	reads    []*record
	outcomes map[string]history.Op
	relisted map[string][]*record // by prefix: what the latest first page replaces, once the last has come
}

type record struct {
	readgate.Subject
	version  readgate.Position
	entitles bool
	belonged bool // to a decided commit
	written  bool // by rule 5
	told     bool // only that the shard exists, by an unread_target
}

// An arrival is what held when a commit's first byte came.
type arrival struct {
	position readgate.Position
	reads    []*record
	fetched  map[string]bool // the shards that it may write
	existed  map[string]bool // of those that it writes
}

func (m *model) memory(session string) *memory {
	if m.memories[session] == nil {
		m.memories[session] = &memory{outcomes: map[string]history.Op{}, relisted: map[string][]*record{}}
	}
	return m.memories[session]
}

func (mem *memory) forget(records []*record) {
	mem.reads = slices.DeleteFunc(mem.reads, func(r *record) bool { return slices.Contains(records, r) })
}

// read answers a read and records it. The returned step follows an answer that
// was written whole.
func (m *model) read(op *history.Op, whenSent map[string]document) (written func()) {
	mem := m.memory(op.Session)
	r := &record{Subject: readgate.Subject{Name: op.Shard, Listing: op.Kind == history.List}}
	if r.Listing {
		m.list(op, whenSent)
		r.version = m.position
	} else {
		doc := m.shards[op.Shard]
		if m.strikes("serves an old version") {
			doc = m.previous[op.Shard]
		}
		op.Status, op.Version, r.version = http.StatusNotFound, doc.version, doc.version
		if doc.exists {
			op.Status = http.StatusOK
		}
		if doc.exists && op.Kind == history.Get && !m.strikes("garbles content") {
			op.Content = doc.content
		} else if doc.exists && op.Kind == history.Get {
			op.Content = history.Sum(nil)
		}
	}
	var replaced []*record
	for _, old := range mem.reads {
		if old.Subject == r.Subject && (old.belonged || m.strikes("lets a re-read overwrite")) {
			replaced = append(replaced, old)
		}
	}
	if !m.strikes("skips a read record") && (!r.Listing || !m.strikes("skips a listing's record")) {
		mem.reads = append(mem.reads, r)
	}
	whole := op.Kind != history.Head && op.Cursor == "" && !op.Unseen ||
		m.bug == "takes a HEAD for a GET" || op.Unseen && m.bug == "trusts a cancelled fetch"
	return func() {
		switch {
		case whole && op.More:
			mem.relisted[op.Shard] = replaced
		case whole && !m.strikes("never replaces"):
			mem.forget(replaced)
		case op.Cursor != "" && !op.More:
			mem.forget(mem.relisted[op.Shard])
		}
		r.entitles = whole
	}
}

func (m *model) list(op *history.Op, whenSent map[string]document) {
	const pageSize = 3
	op.Status = http.StatusOK
	for _, name := range slices.Sorted(maps.Keys(m.shards)) {
		doc := m.shards[name]
		if m.bug == "lists at two positions" && m.rand.IntN(2) == 0 { // each name alone is still right
			doc = whenSent[name]
		}
		if doc.exists && strings.HasPrefix(name, op.Shard) && name > op.Cursor && !m.strikes("drops a name") {
			op.Shards = append(op.Shards, name)
		}
	}
	if op.More = len(op.Shards) > pageSize; op.More {
		op.Shards = op.Shards[:pageSize]
	}
}

func (m *model) reset(op *history.Op) {
	mem := m.memory(op.Session)
	op.Status = http.StatusNoContent
	if _, op.Replayed = mem.outcomes[op.Key]; !op.Replayed {
		mem.reads, mem.outcomes[op.Key] = nil, *op
	}
}

// collect is a commit's first step, and decide its second.
func (m *model) collect(op *history.Op) arrival {
	a := arrival{m.position, slices.Clone(m.memory(op.Session).reads), map[string]bool{}, map[string]bool{}}
	for _, r := range a.reads {
		a.fetched[r.Name] = a.fetched[r.Name] || r.entitles
	}
	for _, w := range op.Writes {
		a.existed[w.Shard] = m.shards[w.Shard].exists
	}
	return a
}

// spares reports whether rule 12 lets a commit overlook all writes to a shard since a version.
func (m *model) spares(op *history.Op, a arrival, shard string, since readgate.Position) bool {
	whole := slices.ContainsFunc(op.Writes, func(w history.Write) bool { return w.Shard == shard && !w.Partial })
	if whole && m.bug != "overwrites a parallel commit" || m.bug == "rejects parallel commits" {
		return false
	}
	for _, w := range slices.Backward(m.writes) {
		if w.position <= since {
			break
		}
		if w.shard == shard && (w.session != op.Session && m.bug != "spares others' commits" || w.position <= a.position) {
			return false
		}
	}
	return true
}

func (m *model) decide(op *history.Op, a arrival) {
	if m.bug == "takes the last byte for the arrival" {
		a = m.collect(op)
	}
	mem, reads := m.memory(op.Session), a.reads
	if first, ok := mem.outcomes[op.Key]; ok && op.Key != "" && !m.strikes("forgets a key") {
		op.Status, op.Code, op.Position, op.Stale, op.Shards = first.Status, first.Code, first.Position, first.Stale, first.Shards
		op.Replayed = true
		return
	}
	m.position += readgate.Position(1 + m.rand.IntN(2))
	op.Status = http.StatusConflict
	if op.Stale = m.stale(op, a); len(op.Stale) > 0 {
		op.Code = "stale_read"
	} else if op.Shards = m.unread(op, a); len(op.Shards) > 0 {
		op.Code = "unread_target"
	} else {
		op.Status, op.Position = http.StatusOK, m.position
		m.apply(op, reads)
	}
	for _, r := range reads {
		r.belonged = true
	}
	mem.reads = slices.DeleteFunc(mem.reads, func(r *record) bool { return r.told && slices.Contains(op.Shards, r.Name) })
	for _, name := range op.Shards {
		if !m.strikes("records no refusal") {
			mem.reads = append(mem.reads, &record{Subject: readgate.Subject{Name: name}, version: m.shards[name].version, belonged: true, told: true})
		}
	}
	if op.Code != "" && m.strikes("retires reads on a rejection") {
		mem.forget(reads)
	}
	if op.Key != "" {
		mem.outcomes[op.Key] = *op
	}
}

func (m *model) stale(op *history.Op, a arrival) (stale []history.Stale) {
	for _, r := range a.reads {
		current := m.shards[r.Name].version
		if r.Listing {
			current = 0
			for _, ch := range m.changes {
				if ch.session != op.Session && strings.HasPrefix(ch.shard, r.Name) {
					current = ch.position
				}
			}
		}
		if r.told && (m.shards[r.Name].exists || slices.ContainsFunc(op.Writes, func(w history.Write) bool { return w.Shard == r.Name })) {
			continue
		}
		if current <= r.version || !r.Listing && m.spares(op, a, r.Name, r.version) {
			continue
		}
		if i := slices.IndexFunc(stale, func(s history.Stale) bool { return s.Shard == r.Name }); i >= 0 {
			stale[i].Read = min(stale[i].Read, r.version)
		} else {
			stale = append(stale, history.Stale{Shard: r.Name, Listing: r.Listing, Read: r.version, Current: current})
		}
	}
	if len(stale) > 1 && m.strikes("names one stale read") {
		return stale[:1]
	}
	return stale
}

func (m *model) unread(op *history.Op, a arrival) (names []string) {
	for _, w := range op.Writes {
		creates := !m.shards[w.Shard].exists || !a.existed[w.Shard] && m.spares(op, a, w.Shard, a.position)
		if !creates && !a.fetched[w.Shard] && !m.strikes("allows a blind write") {
			names = append(names, w.Shard)
		}
	}
	return names
}

func (m *model) apply(op *history.Op, reads []*record) {
	mem := m.memory(op.Session)
	if m.scope == readgate.ScopeCommit && !m.strikes("keeps reads in scope commit") {
		mem.forget(reads)
	}
	for _, w := range op.Writes {
		if m.strikes("loses a write") {
			continue
		}
		if m.shards[w.Shard].exists == w.Delete {
			m.changes = append(m.changes, change{m.position, w.Shard, op.Session})
		}
		m.writes = append(m.writes, change{m.position, w.Shard, op.Session})
		m.previous[w.Shard], m.shards[w.Shard] = m.shards[w.Shard], document{m.position, !w.Delete, w.After}
		if m.scope == readgate.ScopeSession {
			mem.reads = slices.DeleteFunc(mem.reads, func(r *record) bool {
				return r.Name == w.Shard && (r.written || slices.Contains(reads, r))
			})
			mem.reads = append(mem.reads, &record{readgate.Subject{Name: w.Shard}, m.position, true, true, true, false})
		}
	}
}

// A server is a model, with the requests that suit it.
type server interface {
	plan() []history.Op
	read(op *history.Op, whenSent map[string]document) (written func())
	reset(op *history.Op)
	arrive(op *history.Op) (decide func())
}

func (m *model) arrive(op *history.Op) (decide func()) {
	arrived := m.collect(op)
	return func() { m.decide(op, arrived) }
}

// A world sends a model random requests over a bad network.
type world struct {
	scope           readgate.Scope
	bug             bug
	seed            uint64
	sessions, names int
	threads         int // concurrent clients in each session
	requests        int
	faultPercent    int
	newServer       func(*world) server // nil for the model

	*model
	server server
	record func(*history.Op)
	now    int64
	agenda agenda
	serial int
}

type event struct {
	nanos int64
	do    func()
}

type agenda []event

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].nanos < a[j].nanos }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)        { *a = append(*a, e.(event)) }

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

func (w *world) fault() bool { return w.rand.IntN(100) < w.faultPercent }

// soon runs do after a random delay, which a fault makes very long.
func (w *world) soon(do func()) {
	limit := int64(100)
	if w.fault() {
		limit *= 30
	}
	heap.Push(&w.agenda, event{w.now + 1 + w.rand.Int64N(limit), do})
}

func (w *world) name(i int) string { return fmt.Sprintf("d%d/s%d", i%2, i) }

func (w *world) run(record func(*history.Op)) {
	w.record = record
	w.model = &model{
		scope: w.scope, bug: w.bug, rand: rand.New(rand.NewPCG(w.seed, 0)),
		shards: map[string]document{}, previous: map[string]document{}, memories: map[string]*memory{},
	}
	if w.server = w; w.newServer != nil {
		w.server = w.newServer(w)
	}
	for i := range w.names { // the past that the history does not show
		if w.rand.IntN(3) > 0 {
			w.position++
			w.shards[w.name(i)] = document{w.position, w.rand.IntN(4) > 0, history.Sum([]byte{byte(i)})}
		}
	}
	for i := range w.sessions * w.threads {
		w.soon(func() { w.act(i%w.sessions, nil) })
	}
	for len(w.agenda) > 0 {
		e := heap.Pop(&w.agenda).(event)
		w.now = e.nanos
		e.do()
	}
}

// act sends a client's next request, mostly the next one of its plan.
func (w *world) act(session int, plan []history.Op) {
	if w.requests--; w.requests < 0 {
		return
	}
	if len(plan) == 0 || w.rand.IntN(10) == 0 {
		plan = append(w.server.plan(), plan...)
	}
	request := plan[0]
	request.Session = fmt.Sprint("agent", session)
	w.send(request, func(answer *history.Op) {
		var next []history.Op
		switch {
		case answer.Key != "" && (answer.Unknown() && w.rand.IntN(4) > 0 || w.rand.IntN(20) == 0):
			next = append(next, request)
		case answer.More:
			next = append(next, history.Op{Kind: history.List, Shard: answer.Shard, Cursor: answer.Shards[len(answer.Shards)-1]})
		case w.rand.IntN(5) > 0:
			for _, s := range answer.Stale {
				if s.Part.Kind == history.Bound {
					s.Part = history.Question{}
				}
				next = append(next, history.Op{Kind: map[bool]history.Kind{true: history.List}[s.Listing], Shard: s.Shard, Part: s.Part})
			}
		}
		w.soon(func() { w.act(session, append(next, plan[1:]...)) })
	})
}

// plan returns some reads and a commit, or something less sensible.
func (w *world) plan() (plan []history.Op) {
	w.serial++
	pick := func() string { return w.name(w.rand.IntN(w.names)) }
	commit := history.Op{Kind: history.Commit, Key: fmt.Sprint("k", w.serial)}
	content := history.Sum([]byte(commit.Key))
	switch w.rand.IntN(16) {
	case 0:
		return []history.Op{{Kind: history.Reset, Key: commit.Key}}
	case 1:
		return []history.Op{{Kind: history.List, Shard: []string{"", "d0/", "d1/"}[w.rand.IntN(3)]}}
	case 2, 3:
		return []history.Op{{Kind: history.Head, Shard: pick()}}
	case 4:
		return []history.Op{{Shard: pick(), Unseen: w.rand.IntN(2) == 0}}
	case 5, 6:
		commit.Key = ""
	case 7, 8:
		content = history.Sum([]byte("the same as others write"))
	}
	for _, name := range slices.Compact([]string{pick(), pick()}[:1+w.rand.IntN(2)]) {
		if w.rand.IntN(8) > 0 {
			plan = append(plan, history.Op{Shard: name})
		}
		if w.rand.IntN(5) == 0 {
			commit.Writes = append(commit.Writes, history.Write{Shard: name, Delete: true})
		} else {
			commit.Writes = append(commit.Writes, history.Write{Shard: name, Partial: w.rand.IntN(2) == 0, After: content})
		}
	}
	return append(plan, commit)
}

// send carries a request to the model and its answer back. The request or the
// answer may be lost, and the client may give up while both are on their way.
func (w *world) send(request history.Op, then func(*history.Op)) {
	request.StartNanos = w.now
	over := false
	finish := func(op history.Op) {
		w.soon(func() {
			if !over {
				over, op.EndNanos = true, w.now
				w.record(&op)
				then(&op)
			}
		})
	}
	fail := func(status int) {
		failed := request
		failed.Status = status
		finish(failed)
	}
	unavailable := w.fault()
	if unavailable {
		fail(http.StatusServiceUnavailable)
	} else if w.fault() {
		fail(history.NoAnswer)
	}
	if w.fault() {
		if !unavailable {
			fail(history.NoAnswer)
		}
		return
	}
	var whenSent map[string]document
	if request.Kind == history.List {
		whenSent = maps.Clone(w.shards)
	}
	answer := request
	reply := func() {
		if !unavailable {
			finish(answer)
		}
	}
	w.soon(func() {
		if w.rand.IntN(2) == 0 {
			answer.PendingNanos = w.now
		}
		switch request.Kind {
		case history.Commit:
			decide := w.server.arrive(&answer)
			if answer.PendingNanos != 0 {
				answer.PendingNanos++ // other events of this instant came before it
			}
			w.soon(func() { decide(); reply() })
		case history.Reset:
			w.server.reset(&answer)
			reply()
		default:
			if written := w.server.read(&answer, whenSent); !unavailable && !w.fault() {
				written()
			}
			reply()
		}
	})
}
