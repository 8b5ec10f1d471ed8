package paged

import (
	"bytes"
	"slices"

	"readgate"
	"readgate/internal/base/assert"
	"readgate/internal/net/wire"
)

// Config is what a Table needs.
type Config struct {
	Store Store
	// Prefix begins all of the table's keys. It is itself the key of what Open is given.
	Prefix    []byte
	PageBytes int
	Budget    *Budget
	// Growth is about how many runs are merged at a time, and MaxMerged bounds their entries.
	Growth, MaxMerged int
}

// A Table is pages of records, and an index of their IDs. A record hides all earlier ones with its ID.
// Only the oldest page can be dropped, so a hidden record never comes back.
type Table struct {
	runs []run // oldest first
	// The latest entries are in no run yet. Their pages are counted from unsortedFrom.
	unsortedFilter filter
	unsorted       []entry
	unsortedFrom   uint64

	Config
	pagePrefix, indexPrefix []byte
	// The pages are numbered from first. The open one, which is not in the store yet, is next.
	first, next uint64
	open        Page
	bytes       int64 // of the others
	nextRun     uint64
	filterBytes int64

	// The last Save had the pages and runs before these.
	savedPages, savedRuns uint64
	changed               bool
}

// maxUnsorted bounds the entries that have to be searched one by one.
const maxUnsorted = 1024

// Open readies a table that is zero. It takes what the store has under the prefix, or nil.
func (t *Table) Open(cfg Config, saved []byte) error {
	t.Config, t.unsortedFilter = cfg, newFilter(maxUnsorted/2)
	t.pagePrefix, t.indexPrefix = append(slices.Clip(cfg.Prefix), 'p'), append(slices.Clip(cfg.Prefix), 'i')
	t.Budget.tables.Add(1)
	if saved != nil {
		if err := wire.Unmarshal(saved, (*directory)(t)); err != nil {
			return err
		}
	}
	for i := range t.runs {
		if t.runs[i].filter = t.Store.Read(t.bucketKey(&t.runs[i], filterBucket)); len(t.runs[i].filter) == 0 {
			t.runs = nil
			return ErrLost
		}
	}
	t.unsortedFrom, t.savedPages, t.savedRuns = t.next, t.next, t.nextRun
	t.fit()
	return nil
}

// Close gives back the table's share of the budget. It may be called again.
func (t *Table) Close() {
	if t.unsortedFilter != nil {
		t.Budget.used.Add(-t.filterBytes)
		t.Budget.tables.Add(-1)
		t.runs, t.unsortedFilter = nil, nil
	}
}

// A directory is a table as it is saved.
type directory Table

func (d *directory) Fields(c *wire.Codec) {
	wire.Int(c, &d.first)
	wire.Int(c, &d.next)
	wire.Int(c, &d.bytes)
	wire.Int(c, &d.nextRun)
	wire.Slice(c, &d.runs)
}

// Put adds a record, and returns the number of its page. An empty value only hides the earlier ones. For the mark, see Page.Mark.
func (t *Table) Put(id readgate.ID, mark uint64, value []byte) (page uint64) {
	page, t.open = t.next, t.open.add(id, mark, nil, value)
	t.unsorted = append(t.unsorted, entryOf(hashOf(id), t.next-t.unsortedFrom))
	t.unsortedFilter.add(probeOf(hashOf(id)))
	if len(t.unsorted) == maxUnsorted {
		t.closeRun()
	} else if len(t.open) >= t.PageBytes {
		t.closePage()
	}
	return page
}

func (t *Table) closePage() {
	if len(t.open) > 0 {
		t.Store.Write(t.PageKey(t.next), t.open)
		t.next, t.bytes, t.open = t.next+1, t.bytes+int64(len(t.open)), t.open.emptied(t.PageBytes)
	}
}

func (t *Table) closeRun() {
	if t.closePage(); len(t.unsorted) > 0 {
		r := run{first: t.unsortedFrom, last: t.next - 1}
		buckets := r.build(t.unsorted)
		t.replaceRuns(len(t.runs), len(t.runs), r, buckets)
		t.unsorted, t.unsortedFrom = t.unsorted[:0], t.next
		clear(t.unsortedFilter)
	}
}

// Save gives the store all that it lacks.
func (t *Table) Save() {
	if t.closeRun(); t.changed {
		t.Store.Write(t.Prefix, wire.Marshal((*directory)(t)))
	}
	t.savedPages, t.savedRuns, t.changed = t.next, t.nextRun, false
}

// MayHave reports whether the table may have a record of an ID. It needs only memory.
func (t *Table) MayHave(id readgate.ID) bool {
	p := probeOf(hashOf(id))
	for i := range t.runs {
		if t.runs[i].filter.has(&p) {
			return true
		}
	}
	return t.unsortedFilter.has(&p)
}

// Get returns a copy of an ID's value, or nil.
func (t *Table) Get(id readgate.ID) []byte {
	if latest, _ := t.find(id); len(latest.Value) > 0 {
		return bytes.Clone(latest.Value)
	}
	return nil
}

// find returns the latest record of an ID and its page, or a record that is zero.
func (t *Table) find(id readgate.ID) (latest Record, page uint64) {
	search := func(number uint64) bool {
		if page = number; number >= t.first {
			for record := range t.page(number).Records() {
				if record.ID == id {
					latest = record
				}
			}
		}
		return latest.end != 0
	}
	p := probeOf(hashOf(id))
	if t.unsortedFilter.has(&p) {
		for _, e := range slices.Backward(t.unsorted) {
			if e.hash() == p.hash && search(t.unsortedFrom+e.page()) {
				return latest, page
			}
		}
	}
	for i := len(t.runs) - 1; i >= 0; i-- {
		if r := &t.runs[i]; r.filter.has(&p) {
			for _, number := range slices.Backward(t.pagesWith(r, p.hash)) {
				if search(number) {
					return latest, page
				}
			}
		}
	}
	return Record{}, 0
}

func (t *Table) page(number uint64) Page {
	if number == t.next {
		return t.open
	}
	return t.Store.Read(t.PageKey(number))
}

// Current reports whether a record of a saved page is what Get would return. It seldom needs the store unless the answer is no.
func (t *Table) Current(page uint64, record Record) bool {
	if len(record.Value) == 0 {
		return false
	}
	p, repeat := probeOf(hashOf(record.ID)), probeOf(repeatOf(hashOf(record.ID)))
	doubt := t.unsortedFilter.has(&p)
	for i := range t.runs {
		r := &t.runs[i]
		doubt = doubt || r.first > page && r.filter.has(&p) || r.first <= page && page <= r.last && r.filter.has(&repeat)
	}
	if !doubt {
		return true
	}
	latest, itsPage := t.find(record.ID)
	return itsPage == page && latest.end == record.end
}

// All yields every current record.
func (t *Table) All(yield func(Record) bool) {
	t.closeRun()
	for number := t.first; number < t.next; number++ {
		for record := range t.page(number).Records() {
			if t.Current(number, record) && !yield(record) {
				return
			}
		}
	}
}

// Saved returns the range of pages that the last Save had. They can be read from the database with no hold on the table.
func (t *Table) Saved() (first, end uint64) { return t.first, t.savedPages }

// PageKey returns the key of a page. It needs no hold on the table.
func (t *Table) PageKey(number uint64) []byte { return numbered(t.pagePrefix, number) }

// Bytes returns the size of the pages, hidden records included.
func (t *Table) Bytes() int64 { return t.bytes }

// DropFirst drops the oldest page, which has been saved.
func (t *Table) DropFirst(page Page) {
	assert.That(t.first < t.savedPages, "only a saved page is dropped")
	t.Store.Delete(t.PageKey(t.first))
	t.first, t.bytes, t.changed = t.first+1, t.bytes-int64(len(page)), true
	if t.runs[0].last < t.first {
		t.deleteRuns(0, 1)
		t.fit()
	}
}
