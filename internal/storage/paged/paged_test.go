package paged

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"readgate"
)

type memory struct {
	t       rapid.TB
	values  map[string][]byte
	reads   int
	written int
}

func (m *memory) Read(key []byte) []byte {
	value, found := m.values[string(key)]
	if m.reads++; !found {
		m.t.Fatalf("it reads %x, which is not there", key)
	}
	return bytes.Clone(value)
}

func (m *memory) Write(key, value []byte) {
	m.values[string(key)], m.written = bytes.Clone(value), m.written+len(key)+len(value)
}

func (m *memory) Delete(key []byte) { delete(m.values, string(key)) }

func (m *memory) open(cfg Config) *Table {
	t := new(Table)
	cfg.Store, cfg.Prefix = m, []byte("t")
	if err := t.Open(cfg, m.values["t"]); err != nil {
		m.t.Fatal(err)
	}
	return t
}

func (m *memory) merge(t *Table) {
	if merge := t.PlanMerge(); merge != nil {
		if err := merge.Build(func(key []byte) ([]byte, error) { return m.Read(key), nil }); err != nil {
			m.t.Fatal(err)
		}
		merge.Install()
	}
}

func idOf(n int) readgate.ID {
	sum := sha256.Sum256(fmt.Append(nil, n))
	return readgate.ID(sum[:])
}

func TestATableIsAMapThatLosesOnlyWhatItDrops(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &memory{t: t, values: map[string][]byte{}}
		budget := &Budget{Bytes: rapid.SampledFrom([]int64{0, 1 << 20}).Draw(t, "budget")}
		cfg := Config{PageBytes: rapid.SampledFrom([]int{1, 100, 4096}).Draw(t, "page"), Budget: budget, Growth: 2, MaxMerged: 3000}
		table, model, puts := m.open(cfg), map[readgate.ID]string{}, 0
		saved, savedModel := maps.Clone(m.values), maps.Clone(model)
		// A dozen IDs share three hashes.
		few := func(t *rapid.T) readgate.ID {
			n := byte(rapid.IntRange(0, 11).Draw(t, "id"))
			return readgate.ID{0: n, 8: n % 3}
		}
		put := func(id readgate.ID) {
			puts++
			model[id] = fmt.Sprint(puts)
			table.Put(id, 0, []byte(model[id]))
		}
		drop := func() {
			first, _ := table.Saved()
			page := Page(m.Read(table.PageKey(first)))
			for record := range page.Records() {
				current := len(record.Value) > 0 && model[record.ID] == string(record.Value)
				if table.Current(first, record) != current {
					t.Fatalf("%q of %x is current: %t", record.Value, record.ID, current)
				}
				if current {
					delete(model, record.ID)
				}
			}
			table.DropFirst(page)
		}
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) { put(few(t)) },
			"put many": func(t *rapid.T) {
				for i := range rapid.SampledFrom([]int{3, 3, 3, 40, maxUnsorted + 1}).Draw(t, "many") {
					put(idOf(i))
				}
			},
			"hide": func(t *rapid.T) {
				id := few(t)
				table.Put(id, 0, nil)
				delete(model, id)
			},
			"save": func(*rapid.T) {
				table.Save()
				saved, savedModel = maps.Clone(m.values), maps.Clone(model)
				m.merge(table)
			},
			"drop": func(*rapid.T) {
				if first, end := table.Saved(); first < end {
					drop()
				}
			},
			"crash": func(*rapid.T) {
				table.Close()
				m.values, model = maps.Clone(saved), maps.Clone(savedModel)
				table = m.open(cfg)
			},
			"": func(t *rapid.T) {
				for _, id := range []readgate.ID{few(t), idOf(1), idOf(maxUnsorted - 1)} {
					if got := string(table.Get(id)); got != model[id] || got != "" && !table.MayHave(id) {
						t.Fatalf("%x has %q, not %q", id, got, model[id])
					}
				}
			},
		})
		for table.Save(); table.first < table.next; {
			drop()
		}
		if table.Save(); len(model) > 0 || len(m.values) > 1 || table.Bytes() != 0 || budget.used.Load() != 0 {
			t.Fatalf("left are %d records, %d keys, %d bytes and %d of filters", len(model), len(m.values), table.Bytes(), budget.used.Load())
		}
	})
}

// This is an hour of one partition's outcomes at the peak.
func TestAnHoursIndexIsSmallAndSeldomRead(t *testing.T) {
	const rounds, each, valueBytes, questions = 360, 312, 50, 20_000
	for budgetBytes, maxReads := range map[int64]int{1 << 20: questions / 40, rounds * each: questions} {
		m, budget := &memory{t: t, values: map[string][]byte{}}, &Budget{Bytes: budgetBytes}
		table := m.open(Config{PageBytes: 4096, Budget: budget, Growth: 6, MaxMerged: 1 << 20})
		for n := range rounds * each {
			if table.Put(idOf(n), 0, make([]byte, valueBytes)); n%each == each-1 {
				table.Save()
				m.merge(table)
			}
		}
		m.reads = 0
		for n := range questions {
			table.Get(idOf(-1 - n))
		}
		extra := m.written/(rounds*each) - valueBytes - len(readgate.ID{})
		if m.reads > maxReads || extra > 45 || budget.used.Load() > min(budgetBytes, 3*rounds*each) {
			t.Errorf("%d reads of %d runs, %d more bytes for a record, and %d of filters", m.reads, len(table.runs), extra, budget.used.Load())
		}
		for n := 0; n < rounds*each; n += 97 {
			if table.Get(idOf(n)) == nil {
				t.Fatalf("record %d is lost", n)
			}
		}
	}
}

func TestASequenceFindsARecordByItsPosition(t *testing.T) {
	m := &memory{t: t, values: map[string][]byte{}}
	open := func() *Sequence {
		s := &Sequence{Store: m, Prefix: []byte("s"), PageBytes: 60}
		for _, key := range slices.Sorted(maps.Keys(m.values)) {
			s.Found([]byte(key), len(m.values[key]))
		}
		return s
	}
	const positions = 300
	s := open()
	check := func(from, to readgate.Position) {
		t.Helper()
		for at := range readgate.Position(positions + 2) {
			for n := range 5 {
				var want []byte
				if from <= at && at <= to && n < int(at%5) {
					want = fmt.Append(nil, at, n)
				}
				if got := s.Get(idOf(n), at); !bytes.Equal(got, want) {
					t.Fatalf("record %d at %d is %q, not %q", n, at, got, want)
				}
			}
		}
	}
	for at := range readgate.Position(positions) {
		for n := range int(at % 5) {
			s.Add(idOf(n), at, fmt.Append(nil, at, n))
		}
		if at%70 == 0 {
			check(0, at)
			s.Save()
			s = open()
		}
	}
	s.Save()
	for s.Bytes() > 0 {
		page := Page(m.Read(s.SavedKey(0)))
		if s.DropFirst(page); page.Mark()%20 == 4 || s.Bytes() == 0 {
			check(readgate.Position(page.Mark()+1), positions-1)
		}
	}
	if len(m.values) > 0 {
		t.Errorf("%d pages are left", len(m.values))
	}
}
