package check

import (
	"iter"
	"net/http"
	"reflect"
	"slices"
	"sync"

	"readgate"
	"readgate/internal/verify/history"
)

type (
	opID   uint32 // a row of the table
	nameID uint32 // a shard's name, a prefix, a session's name or a code
)

// noOp stands where there is no op to show.
const noOp = ^opID(0)

// A table holds the history compactly. Most ops are reads, and each of those is
// one row without pointers, which the garbage collector need not scan.
type table struct {
	chunks   [][]row // a slice that doubled would need twice the memory
	rowCount int
	details  []*detail
	sources  []history.Header
	pending  map[opID]int64 // PendingNanos, of the few ops that have it
	asked    map[opID]asked // of each partFetch
	searches map[opID]*searchPage
	takes    []opID
	shownBy  map[opID]opID // the commit in whose answer a row was; see receipts.go

	declarations []*declaration
	texts        map[history.Digest]string // that fetches of declared shards have shown

	names, sessionNames, codes dictionary
}

// partFetch is the kind of a row that asked for a part, by GET or by HEAD.
const partFetch = history.Copy + 1

type asked struct {
	history.Question
	method history.Kind
}

const chunkRows = 1 << 12

type row struct {
	span                      // by the clock of its source
	version readgate.Position // or a commit's position
	hash    uint64            // of a Get's content
	extra   uint32            // a Get's bytes, or the index of the op's detail
	session nameID
	shard   nameID
	code    nameID
	source  uint32
	status  uint16
	kind    history.Kind
	flag    bool // a commit or reset was replayed; a listing has more pages; a Get was unseen; a Head was in the feed
}

// A detail is the rest of an op that is no Get or Head.
type detail struct {
	key    string // or a listing's cursor
	writes []write
	stale  []staleEntry
	shards []nameID

	staleParts []stalePart
	take       *take

	notBeforeNanos int64
	markedVague    bool

	history.Recovery
	named selection
}

type write struct {
	shard   nameID
	partial bool
	blind   bool // an append, an add, or the work of a take
	state
	named   bool
	restsOn readgate.Position
	change  *history.Change // nil if the history does not spell it out
}

func (w write) equal(o write) bool {
	sameChange := reflect.DeepEqual(w.change, o.change)
	w.change, o.change = nil, nil
	return sameChange && w == o
}

// A state is what a shard holds at some version, as far as it is known.
type state struct {
	presence presence
	content  history.Digest // zero if unknown
}

// A presence is the set of possible answers to whether a shard exists.
type presence uint8

const (
	absent presence = 1 << iota
	present
	either = absent | present
)

// agrees reports whether both can describe the same version.
func (s state) agrees(o state) bool {
	unknown := history.Digest{}
	return s.presence&o.presence != 0 && (s.content == o.content || s.content == unknown || o.content == unknown)
}

// A subjectID is a shard, or the listing of a prefix.
type subjectID uint32

func subjectOf(name nameID, listing bool) subjectID {
	if listing {
		return subjectID(name)<<1 | 1
	}
	return subjectID(name) << 1
}

func (s subjectID) name() nameID  { return nameID(s >> 1) }
func (s subjectID) listing() bool { return s&1 != 0 }

type staleEntry struct {
	subject       subjectID
	read, current readgate.Position
}

type stalePart struct {
	staleEntry
	history.Question
}

// allStale yields every entry of a stale_read, those for parts too.
func (d *detail) allStale(yield func(staleEntry) bool) {
	for _, e := range d.stale {
		if !yield(e) {
			return
		}
	}
	for _, e := range d.staleParts {
		if !yield(e.staleEntry) {
			return
		}
	}
}

// A dictionary numbers strings.
type dictionary struct {
	ids  map[string]nameID
	text []string
}

func (d *dictionary) id(s string) nameID {
	id, ok := d.ids[s]
	if !ok {
		id = nameID(len(d.text))
		d.ids[s], d.text = id, append(d.text, s)
	}
	return id
}

// idsOf numbers one string of each op. A lookup is mostly a wait for memory, so
// those that are known already are looked up on all cores.
func (d *dictionary) idsOf(ops []history.Op, text func(*history.Op) string) []nameID {
	const chunkOps, missing = 512, ^nameID(0)
	ids := make([]nameID, len(ops))
	starts := make([]int, (len(ops)+chunkOps-1)/chunkOps)
	for i := range starts {
		starts[i] = i * chunkOps
	}
	inParallel(starts, func(start *int) {
		for i := *start; i < min(*start+chunkOps, len(ops)); i++ {
			var known bool
			if ids[i], known = d.ids[text(&ops[i])]; !known {
				ids[i] = missing
			}
		}
	})
	for i, id := range ids {
		if id == missing {
			ids[i] = d.id(text(&ops[i]))
		}
	}
	return ids
}

func newTable() table {
	t := table{pending: map[opID]int64{}, asked: map[opID]asked{}, searches: map[opID]*searchPage{}, shownBy: map[opID]opID{}, texts: map[history.Digest]string{}}
	for _, d := range []*dictionary{&t.names, &t.sessionNames, &t.codes} {
		d.ids = map[string]nameID{}
	}
	return t
}

func (t *table) addSource(h history.Header) uint32 {
	t.sources = append(t.sources, h)
	t.declarations = convert(t.sources[0].Declared, declare)
	return uint32(len(t.sources) - 1)
}

func (t *table) addAll(source uint32, ops []history.Op) {
	var sessions []nameID
	var numbering sync.WaitGroup
	numbering.Go(func() { sessions = t.sessionNames.idsOf(ops, func(op *history.Op) string { return op.Session }) })
	first := opID(t.rowCount)
	for i, shard := range t.names.idsOf(ops, func(op *history.Op) string { return op.Shard }) {
		t.add(source, shard, &ops[i])
	}
	numbering.Wait()
	for i, session := range sessions {
		t.row(first + opID(i)).session = session
	}
	for i := range ops {
		t.addShown(first+opID(i), ops[i].Shown)
		t.addMatches(first+opID(i), ops[i].Matches)
	}
}

// add leaves the row's session to its caller.
func (t *table) add(source uint32, shard nameID, op *history.Op) {
	r := row{
		span: span{op.StartNanos, op.EndNanos}, source: source, kind: op.Kind, status: uint16(op.Status),
		shard: shard, code: t.codes.id(op.Code),
	}
	switch op.Kind {
	case history.Get, history.Head:
		content := t.keepText(op)
		r.version, r.hash, r.extra, r.flag = op.Version, content.Hash, uint32(content.Bytes), op.Unseen && op.Kind == history.Get || op.InFeed
		if op.Part.Kind != "" {
			r.kind, t.asked[opID(t.rowCount)] = partFetch, asked{op.Part, op.Kind}
		}
	case history.List:
		if r.flag, r.extra = op.More, t.addDetail(op.Cursor, op); op.Part.OfFolder() {
			t.addSearch(&r, op)
		}
	default:
		r.version, r.flag, r.extra = op.Position, op.Replayed, t.addDetail(op.Key, op)
	}
	if op.PendingNanos != 0 && op.Kind != history.Copy {
		t.pending[opID(t.rowCount)] = op.PendingNanos
	}
	if t.rowCount%chunkRows == 0 {
		t.chunks = append(t.chunks, make([]row, chunkRows))
	}
	*t.row(opID(t.rowCount)) = r
	t.rowCount++
}

func (t *table) addDetail(key string, op *history.Op) uint32 {
	d := &detail{key: key, notBeforeNanos: op.NotBeforeNanos, markedVague: op.Vague, shards: convert(op.Shards, t.names.id), writes: convert(op.Writes, t.writeOf)}
	d.Recovery, d.named = op.Recovery, t.selectionOf(op.Handoff)
	d.Shown = slices.Clone(d.Shown)
	for _, s := range op.Stale {
		if entry := (staleEntry{subjectOf(t.names.id(s.Shard), s.Listing), s.Read, s.Current}); s.Part.Kind == "" {
			d.stale = append(d.stale, entry)
		} else {
			d.staleParts = append(d.staleParts, stalePart{entry, s.Part})
		}
	}
	if op.Take != nil {
		d.take, t.takes = &take{*op.Take, op.Taken, op.Content}, append(t.takes, opID(t.rowCount))
	}
	t.details = append(t.details, d)
	return uint32(len(t.details) - 1)
}

func (t *table) writeOf(recorded history.Write) write {
	w := write{shard: t.names.id(recorded.Shard), state: state{presence: absent}, named: recorded.Named, restsOn: recorded.RestsOn}
	if !recorded.Delete {
		w.partial, w.state, w.change = recorded.Partial, state{present, recorded.After}, recorded.Change
		if w.change != nil && w.change.From != "" {
			t.names.id(w.change.From)
		}
		if t.declarationOf(recorded.Shard) != nil {
			w.content = history.Digest{} // it may be merged
		}
		w.blind = w.partial && w.change != nil && len(w.change.Edits) == 0
	}
	return w
}

// op undoes add, for a report.
func (t *table) op(id opID) history.Op {
	if by, shown := t.shownBy[id]; shown {
		id = by
	}
	r := t.row(id)
	op := history.Op{
		Kind: r.kind, Session: t.sessionNames.text[r.session], StartNanos: r.start, EndNanos: r.end,
		Status: int(r.status), Code: t.codes.text[r.code], Shard: t.name(r.shard), PendingNanos: t.pending[id],
	}
	switch r.kind {
	case history.Get, history.Head, partFetch:
		if r.kind == partFetch {
			op.Kind, op.Part = t.asked[id].method, t.asked[id].Question
		}
		op.Version, op.Content, op.Unseen, op.InFeed = r.version, r.digest(), r.flag && !r.inFeed(), r.inFeed()
		return op
	case history.List:
		op.Cursor, op.More = t.detail(id).key, r.flag
	case searchFetch:
		p := t.searches[id]
		op.Kind, op.Part, op.Cursor, op.Position, op.Matches, op.More, op.Unseen = history.List, p.Question(), p.after, p.position, p.matches, p.full, r.flag
	default:
		op.Key, op.Position, op.Replayed = t.detail(id).key, r.version, r.flag
	}
	d := t.detail(id)
	op.NotBeforeNanos, op.Vague, op.Shards = d.notBeforeNanos, d.markedVague, convert(d.shards, t.name)
	op.Recovery, op.Handoff = d.Recovery, d.named.Handoff
	op.Writes = convert(d.writes, func(w write) history.Write {
		return history.Write{Shard: t.name(w.shard), Delete: w.presence == absent, Partial: w.partial, After: w.content, Named: w.named, RestsOn: w.restsOn, Change: w.change}
	})
	op.Stale = convert(d.stale, func(s staleEntry) history.Stale {
		return history.Stale{Shard: t.name(s.subject.name()), Listing: s.subject.listing(), Read: s.read, Current: s.current}
	})
	for _, s := range d.staleParts {
		op.Stale = append(op.Stale, history.Stale{Shard: t.name(s.subject.name()), Part: s.Question, Read: s.read, Current: s.current})
	}
	if tk := d.take; tk != nil {
		op.Writes, op.Take, op.Taken, op.Content = nil, &tk.Take, tk.taken, tk.content
	}
	return op
}

func (t *table) row(id opID) *row       { return &t.chunks[id/chunkRows][id%chunkRows] }
func (t *table) detail(id opID) *detail { return t.details[t.row(id).extra] }
func (t *table) name(id nameID) string  { return t.names.text[id] }
func (t *table) code(id opID) string    { return t.codes.text[t.row(id).code] }

func (t *table) rows() iter.Seq2[opID, *row] {
	return func(yield func(opID, *row) bool) {
		for id := range opID(t.rowCount) {
			if !yield(id, t.row(id)) {
				return
			}
		}
	}
}

// groupRows sorts the rows that key picks into n groups.
func (t *table) groupRows(n int, key func(*row) (nameID, bool)) [][]opID {
	sizes := make([]int, n)
	for _, r := range t.rows() {
		if k, ok := key(r); ok {
			sizes[k]++
		}
	}
	groups := convert(sizes, func(size int) []opID { return make([]opID, 0, size) })
	for id, r := range t.rows() {
		if k, ok := key(r); ok {
			groups[k] = append(groups[k], id)
		}
	}
	return groups
}

func (r *row) digest() history.Digest { return history.Digest{Hash: r.hash, Bytes: int(r.extra)} }

func (r *row) inFeed() bool { return r.kind == history.Head && r.flag }

// unknown reports whether the answer leaves open if the request took effect.
func (r *row) unknown() bool { return (&history.Op{Status: int(r.status)}).Unknown() }

// showsVersion reports whether the row is a fetch that revealed its shard.
func (r *row) showsVersion() bool {
	if r.kind == partFetch {
		return r.status == http.StatusOK || r.status == http.StatusNotFound || r.status == http.StatusUnprocessableEntity
	}
	return (r.kind == history.Get || r.kind == history.Head) &&
		(r.status == http.StatusOK || r.status == http.StatusNotModified || r.status == http.StatusNotFound)
}

// shown returns what a row that shows a version says of it.
func (r *row) shown() state {
	switch {
	case r.status == http.StatusNotFound && r.kind == partFetch:
		return state{presence: either}
	case r.status == http.StatusNotFound:
		return state{presence: absent}
	case r.kind == history.Get && r.status == http.StatusOK:
		return state{present, r.digest()}
	default:
		return state{presence: present}
	}
}

func convert[From, To any](list []From, f func(From) To) []To {
	if len(list) == 0 {
		return nil
	}
	out := make([]To, len(list))
	for i, item := range list {
		out[i] = f(item)
	}
	return out
}
