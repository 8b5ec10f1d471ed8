package session

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A model is the read rules, taken literally. It keeps every read for ever.
type model struct {
	reads  []*modelRead
	reset  readgate.Position
	pruned bool
}

type modelRead struct {
	subject              readgate.Subject
	version, at, began   readgate.Position
	decided, until, late readgate.Position // 0 until it happens
	fetch, delivered     bool
}

func (m *model) counting(at readgate.Position, subject readgate.Subject) (reads []*modelRead) {
	for _, r := range m.reads {
		if r.subject == subject && r.at <= at && (r.until == 0 || at < r.until) {
			reads = append(reads, r)
		}
	}
	return reads
}

// retire ends some reads at a position, unless they have ended earlier.
func (m *model) retire(until readgate.Position, match func(*modelRead) bool) {
	for _, r := range m.reads {
		if (r.until == 0 || until < r.until) && match(r) {
			r.until = until
		}
	}
}

func (m *model) settle(read *modelRead, kind event.Kind) {
	read.delivered = kind == event.KindDelivered
	switch read.fetch = read.fetch && read.delivered; { // rule 6
	case kind == event.KindWithdrawn && read.until == 0:
		read.until = read.at
	case read.fetch: // rule 4
		m.retire(max(read.at, read.late), func(r *modelRead) bool { return r.subject == read.subject && r.decided != 0 && r.decided <= read.began })
	}
}

func (m *model) decide(at readgate.Position, d *event.Decision) {
	validated := func(r *modelRead) bool { return r.at <= d.View }
	switch {
	case d.View < m.reset:
	case d.Effect == event.Reset: // rule 7
		m.reset, m.pruned = at, false
		m.retire(at, func(*modelRead) bool { return true })
	case d.Effect == event.AcceptedOnly: // rule 8
		m.retire(at, validated)
	default:
		for _, r := range m.reads {
			if r.decided == 0 && validated(r) {
				r.decided = at
			}
		}
		for _, shard := range d.Written { // rule 5
			subject := readgate.Subject{Name: shard}
			parallel := func(r *modelRead) bool { return r.version == r.at } // rule 12
			m.retire(at, func(r *modelRead) bool { return r.subject == subject && (validated(r) || parallel(r)) })
			m.add(&modelRead{subject: subject, version: at, at: at, decided: at, fetch: true, delivered: true})
		}
	}
}

func (m *model) add(r *modelRead) {
	if !m.pruned {
		m.reads = append(m.reads, r)
	}
}

var subjects = []readgate.Subject{{Name: "a"}, {Name: "a", Listing: true}, {Name: "b"}}

// A machine applies the same events to a State and a model.
type machine struct {
	state State
	model model

	header   event.Header
	now      readgate.Position
	versions map[readgate.Subject]readgate.Position
	open     []*modelRead // not yet settled
	// crowded is set once a subject has had more reads than a State keeps apart.
	crowded bool
}

func (m *machine) next() readgate.Position { m.now++; return m.now }

// recent draws a position that a request in flight might have seen.
func (m *machine) recent(t *rapid.T) readgate.Position {
	return m.now - min(m.now, readgate.Position(rapid.SampledFrom([]int{0, 0, 0, 1, 2, 5}).Draw(t, "lag")))
}

func receiptOf(r *modelRead) event.Receipt {
	return event.Receipt{Subject: r.subject, RequestID: event.RequestID(r.at)}
}

func (m *machine) read(t *rapid.T, subject readgate.Subject) {
	if rapid.Bool().Draw(t, "moved") {
		m.versions[subject] = m.next()
	}
	m.header.Barrier = m.recent(t)
	r := &modelRead{subject: subject, version: m.versions[subject], at: m.next(), began: m.header.Barrier, fetch: rapid.Bool().Draw(t, "fetch")}
	m.state.Read(&m.header, r.at, r.version, &event.Read{Receipt: receiptOf(r), Fetch: r.fetch})
	m.model.add(r)
	m.open = append(m.open, r)
	m.note()
}

func (m *machine) settle(t *rapid.T) {
	if len(m.open) == 0 {
		t.Skip()
	}
	i := len(m.open) - 1 - rapid.IntRange(0, len(m.open)-1).Draw(t, "which")
	r, receipt := m.open[i], receiptOf(m.open[i])
	m.open = slices.Delete(m.open, i, i+1)
	kind := rapid.SampledFrom([]event.Kind{event.KindDelivered, event.KindDelivered, event.KindBroken, event.KindWithdrawn}).Draw(t, "kind")
	if kind != event.KindDelivered || !m.state.StakeOf(&receipt, r.at).Alone {
		for range rapid.IntRange(1, 2).Draw(t, "copies") {
			m.state.Settle(&m.header, m.next(), kind, &receipt)
		}
	}
	if slices.Contains(m.model.reads, r) {
		m.model.settle(r, kind)
	}
}

func (m *machine) late(t *rapid.T) {
	if len(m.open) == 0 {
		t.Skip()
	}
	r := m.open[rapid.IntRange(0, len(m.open)-1).Draw(t, "which")]
	r.late = m.next()
	m.state.Late(&m.header, r.late, new(receiptOf(r)))
}

func (m *machine) decide(t *rapid.T) {
	effects := []event.Effect{event.Rejected, event.Rejected, event.Accepted, event.Accepted, event.AcceptedOnly, event.Reset}
	d := &event.Decision{Effect: rapid.SampledFrom(effects).Draw(t, "effect"), View: m.recent(t)}
	at := m.next()
	if d.Effect == event.Accepted {
		d.Written = rapid.SampledFrom([][]string{{"a"}, {"b"}, {"b", "a"}}).Draw(t, "written")
		for _, shard := range d.Written {
			m.versions[readgate.Subject{Name: shard}] = at
		}
	}
	m.state.Decide(&m.header, at, d)
	m.model.decide(at, d)
	m.note()
}

// note applies rule 9 to the model, and notices crowding.
func (m *machine) note() {
	distinct := 0
	for _, subject := range subjects {
		n := len(m.model.counting(m.now, subject))
		distinct, m.crowded = distinct+min(1, n), m.crowded || n > maxPerSubject
	}
	if distinct > m.header.MaxReads {
		m.model.reads, m.model.pruned = nil, true
	}
}

func (m *machine) reload(t *rapid.T) {
	stored := wire.Marshal(&m.state)
	if m.state = (State{}); wire.Unmarshal(stored, &m.state) != nil {
		t.Fatal("the state does not decode")
	}
}

// check compares all that a commit's verdict can depend on, now and a little earlier.
func (m *machine) check(t *rapid.T) {
	records, crowded := map[readgate.Subject]int{}, false
	for p := range m.state.pages.all() {
		for _, r := range p.records {
			records[m.state.subject(&r)]++
			crowded = crowded || records[m.state.subject(&r)] > maxAwaitingProof || !r.listing && records[m.state.subject(&r)] > maxPerSubject
		}
	}
	if m.state.subjects != m.state.countSubjects() || crowded {
		t.Fatalf("%d subjects in %+v", m.state.subjects, m.state.pages)
	}
	if m.state.Pruned() != m.model.pruned && (!m.crowded || m.model.pruned) {
		t.Fatalf("pruned is %v", m.state.Pruned())
	}
	for at := m.now - min(m.now, 6); at <= m.now; at++ {
		view, ok := m.state.View(at)
		if !ok && at == m.now {
			t.Fatal("there is no view of the present")
		}
		for _, subject := range subjects {
			if ok && !view.Pruned {
				got := slices.DeleteFunc(slices.Clone(view.Reads), func(r Counted) bool { return r.Subject != subject })
				m.compare(t, at, subject, got)
			}
		}
	}
}

func (m *machine) compare(t *rapid.T, at readgate.Position, subject readgate.Subject, got []Counted) {
	want := m.model.counting(at, subject)
	gotFetch := slices.ContainsFunc(got, func(r Counted) bool { return r.Fetched })
	wantFetch := slices.ContainsFunc(want, func(r *modelRead) bool { return r.fetch && r.late <= at }) // rule 11
	everSent := slices.ContainsFunc(m.model.reads, func(r *modelRead) bool { return r.subject == subject && r.fetch && r.delivered })
	switch {
	case len(want) > 0 && (len(got) == 0 || got[0].Version > want[0].version):
		t.Fatalf("at %d a stale commit could pass: got %+v, want version %d", at, got, want[0].version)
	case gotFetch && !wantFetch && (!m.crowded || !everSent):
		t.Fatalf("at %d the session could write %v unseen", at, subject)
	case m.crowded:
	case len(got) > 0 && (len(want) == 0 || got[0].Version != want[0].version), gotFetch != wantFetch:
		t.Fatalf("at %d a commit could be rejected needlessly: got %+v, want %d reads", at, got, len(want))
	}
}

// A State is exact while it can keep a subject's reads apart, and errs toward
// rejection after that.
func TestStateAgreesWithTheModel(t *testing.T) {
	for _, maxReads := range []int{2, 100} {
		rapid.Check(t, func(t *rapid.T) {
			m := &machine{header: event.Header{MaxReads: maxReads}, versions: map[readgate.Subject]readgate.Position{}}
			actions := map[string]func(*rapid.T){
				"":       m.check,
				"read":   func(t *rapid.T) { m.read(t, rapid.SampledFrom(subjects).Draw(t, "subject")) },
				"settle": m.settle,
				"late":   m.late,
				"decide": m.decide,
				"reload": m.reload,
				"wait":   func(*rapid.T) { m.header.Time += timing.KeepEnded * 2 / 3 },
				"fetch": func(t *rapid.T) {
					m.read(t, rapid.SampledFrom(subjects).Draw(t, "subject"))
					m.settle(t)
				},
			}
			if maxReads > len(subjects) && rapid.Bool().Draw(t, "polls") {
				actions["poll"] = func(t *rapid.T) {
					for range 5 {
						m.read(t, subjects[0])
					}
				}
			}
			for range 3 {
				t.Repeat(actions)
			}
		})
	}
}
