package replica

import (
	"readgate/internal/replica/route"
	"readgate/internal/storage/paged"
	"readgate/internal/storage/pebbledb"
)

// Nearly all that a replica writes is dropped again in about the order in which it was written. Such records
// are packed into pages, which the database writes once: see package paged, and journal/write-once.md.
// The few that outlive their page move to a table that is sorted by ID. Before format 7 all records were there.
type pages struct {
	sessions, outcomes paged.Table
	revisions          paged.Sequence
}

const (
	// A page has maxPageBytes, or a replica's memory over pageShare if that is less.
	maxPageBytes, pageShare = 4 << 10, 1 << 12
	// A merge of indexes takes at most one entry for each of these in a replica's memory.
	bytesPerMergedEntry = 2 << 10
)

func (b *Budgets) pageBytes() int { return int(min(maxPageBytes, b.MemoryBytes/pageShare)) }

// pageStore is a replica as a paged.Store.
type pageStore struct{ *replica }

func (p pageStore) Write(key, value []byte) { p.set(key, value) }
func (p pageStore) Delete(key []byte)       { p.delete(key) }

func (p pageStore) Read(key []byte) []byte {
	value, found := p.lookUp(key)
	if !found {
		p.checkDecoded(paged.ErrLost)
	}
	return value
}

func (r *replica) openPages() {
	open := func(t *paged.Table, name table) {
		saved, _ := r.lookUp(r.key(name))
		r.checkDecoded(t.Open(paged.Config{
			Store: pageStore{r}, Prefix: r.key(name), PageBytes: r.store.pageBytes(), Budget: &r.store.pageFilters,
			// Partitions grow alike, and would otherwise all merge in the same cycle.
			Growth: 5 + r.number%4, MaxMerged: int(r.store.MemoryBytes / bytesPerMergedEntry),
		}, saved))
	}
	open(&r.pages.sessions, sessionPages)
	open(&r.pages.outcomes, outcomePages)
	lower, upper := revisionBounds(r.number)
	r.pages.revisions = paged.Sequence{Store: pageStore{r}, Prefix: lower, PageBytes: r.store.pageBytes()}
	r.check(pebbledb.ScanKeys(r.store.db, lower, upper, func(key []byte, bytes int) bool {
		r.pages.revisions.Found(key, bytes)
		return true
	}))
}

func (p *pages) save() {
	p.sessions.Save()
	p.outcomes.Save()
	p.revisions.Save()
}

func (p *pages) close() {
	p.sessions.Close()
	p.outcomes.Close()
}

// readSaved reads what a checkpoint has given the database, and may wait for the disk. The caller does not hold mu.
func (r *replica) readSaved(key []byte) (value []byte, found bool, err error) {
	if err := r.with(func() { r.readers.Add(1) }); err != nil {
		return nil, false, err
	}
	value, found, err = pebbledb.Get(r.store.db, key)
	if r.readers.Done(); err != nil {
		err = r.with(func() { r.check(err) })
	}
	return value, found, err
}

// readPage is readSaved for Store.collectAll. Only that drops pages, so what it asks for must be there.
func (r *replica) readPage(key []byte) ([]byte, error) {
	value, found, err := r.readSaved(key)
	if err == nil && !found {
		_ = r.with(func() { r.checkDecoded(paged.ErrLost) })
		err = route.ErrNotHere
	}
	return value, err
}

// dropPages drops a table's oldest pages, for as long as finish says that it has done with them.
// The caller does not hold mu, and finish does.
func (r *replica) dropPages(t *paged.Table, finish func(number uint64, page paged.Page) bool) {
	var first, end uint64
	_ = r.with(func() { first, end = t.Saved() }) // a replica that has gone needs no collecting
	for more := true; more && first < end; first++ {
		page, err := r.readPage(t.PageKey(first))
		if err != nil || r.with(func() {
			if more = finish(first, page); more {
				t.DropFirst(page)
			}
		}) != nil {
			return
		}
	}
}

// mergeIndex keeps down the number of places where a table has to look for an ID. The caller does not hold mu.
func (r *replica) mergeIndex(t *paged.Table) {
	var merge *paged.Merge
	if r.with(func() { merge = t.PlanMerge() }) == nil && merge != nil && merge.Build(r.readPage) == nil {
		// It is in memory until the checkpoint. A replica that has gone needs no index.
		_ = r.with(func() { r.store.appliedBytes.Add(int64(merge.Install()) / memoryPerEventByte) })
	}
}
