package paged

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"readgate"
	"readgate/internal/net/wire"
)

// A run is the index of some consecutive pages. Its entries are in the database, sorted, in buckets of about 4 KiB.
// Only its filter is in memory. Each Save makes a run, and runs are merged so that there are few.
type run struct {
	filter  filter
	number  uint64
	first   uint64 // its first page
	last    uint64
	entries int
}

func (r *run) Fields(c *wire.Codec) {
	wire.Int(c, &r.number)
	wire.Int(c, &r.first)
	wire.Int(c, &r.last)
	wire.Int(c, &r.entries)
}

// An entry is the hash of a record's ID, and under it the number of its page, from the run's first.
type entry uint64

const entryBytes, entriesPerBucket = 8, 512

func entryOf(hash uint32, page uint64) entry { return entry(hash)<<32 | entry(page) }
func (e entry) hash() uint32                 { return uint32(e >> 32) }
func (e entry) page() uint64                 { return uint64(uint32(e)) }

// hashOf takes part of an ID, which is a hash already. Records with the same are told apart in their pages.
func hashOf(id readgate.ID) uint32 { return binary.LittleEndian.Uint32(id[8:]) }

// repeatOf stands in a run's filter for a hash that has several entries.
func repeatOf(hash uint32) uint32 { return hash ^ 1 }

func (r *run) buckets() int             { return r.entries/entriesPerBucket + 1 }
func (r *run) bucketOf(hash uint32) int { return int(uint64(hash) * uint64(r.buckets()) >> 32) }

// filterBucket is where a run's filter is stored.
const filterBucket = math.MaxInt32

func (t *Table) bucketKey(r *run, bucket int) []byte {
	return binary.BigEndian.AppendUint32(numbered(t.indexPrefix, r.number), uint32(bucket))
}

// build fills in a run, and returns its buckets.
func (r *run) build(entries []entry) [][]byte {
	slices.Sort(entries)
	r.entries, r.filter = len(entries), newFilter(len(entries))
	buckets, all := make([][]byte, r.buckets()), make([]byte, entryBytes*len(entries))
	for i, e := range entries {
		binary.LittleEndian.PutUint64(all[entryBytes*i:], uint64(e))
		b := &buckets[r.bucketOf(e.hash())]
		*b = all[entryBytes*i-len(*b) : entryBytes*(i+1)]
		if i > 0 && entries[i-1].hash() == e.hash() {
			//sim:plant repeat-unnoticed skip
			r.filter.add(probeOf(repeatOf(e.hash())))
		} else {
			r.filter.add(probeOf(e.hash()))
		}
	}
	return buckets
}

func entryAt(bucket []byte, i int) entry {
	return entry(binary.LittleEndian.Uint64(bucket[entryBytes*i:]))
}

// pagesWith returns the pages of a run that have a hash, oldest first.
func (t *Table) pagesWith(r *run, hash uint32) (pages []uint64) {
	bucket := t.Store.Read(t.bucketKey(r, r.bucketOf(hash)))
	n := len(bucket) / entryBytes
	for i := sort.Search(n, func(i int) bool { return entryAt(bucket, i).hash() >= hash }); i < n && entryAt(bucket, i).hash() == hash; i++ {
		pages = append(pages, r.first+entryAt(bucket, i).page())
	}
	return pages
}

// replaceRuns puts a new run in the place of some.
func (t *Table) replaceRuns(from, to int, r run, buckets [][]byte) {
	t.deleteRuns(from, to)
	r.number, t.nextRun = t.nextRun, t.nextRun+1
	for i, bucket := range buckets {
		t.Store.Write(t.bucketKey(&r, i), bucket)
	}
	t.Store.Write(t.bucketKey(&r, filterBucket), r.filter)
	t.runs = slices.Insert(t.runs, from, r)
	t.fit()
}

func (t *Table) deleteRuns(from, to int) {
	for _, r := range t.runs[from:to] {
		for bucket := range r.buckets() {
			t.Store.Delete(t.bucketKey(&r, bucket))
		}
		t.Store.Delete(t.bucketKey(&r, filterBucket))
	}
	t.runs, t.changed = slices.Delete(t.runs, from, to), true
}

// fit counts the table's filters against the budget, and folds the largest for as long as it must.
func (t *Table) fit() {
	for {
		var bytes int64
		var largest *run
		for i := range t.runs {
			r := &t.runs[i]
			if bytes += int64(len(r.filter)); r.filter.foldable() && (largest == nil || len(r.filter) > len(largest.filter)) {
				largest = r
			}
		}
		t.Budget.used.Add(bytes - t.filterBytes)
		if t.filterBytes = bytes; largest == nil || !t.Budget.exceededBy(bytes) {
			return
		}
		largest.filter = largest.filter.folded()
	}
}

// A Merge makes one run of several. It takes milliseconds, so Build needs no hold on the table.
type Merge struct {
	table   *Table
	from    []run
	into    run
	buckets [][]byte
}

const (
	// A run is merged with all later ones once they are together Config.Growth times its size.
	// One of up to smallRun entries need not wait for that, but only for minMerged runs.
	smallRun, minMerged = 128, 4
)

// PlanMerge returns the merge that is due among the runs that have been saved, or nil.
func (t *Table) PlanMerge() *Merge {
	saved := t.runs
	if i := slices.IndexFunc(saved, func(r run) bool { return r.number >= t.savedRuns }); i >= 0 {
		saved = saved[:i]
	}
	var from []run
	for i, entries := len(saved)-1, 0; i >= 0; i-- {
		if entries += saved[i].entries; entries > t.MaxMerged {
			break
		}
		if len(saved)-i >= minMerged && (saved[i].entries-smallRun)*t.Growth <= entries {
			from = saved[i:]
		}
	}
	if from == nil {
		return nil
	}
	return &Merge{table: t, from: slices.Clone(from), into: run{first: max(t.first, from[0].first), last: from[len(from)-1].last}}
}

// Build reads the runs from the database, as it was committed after the last Save.
func (m *Merge) Build(read func(key []byte) ([]byte, error)) error {
	var entries []entry
	for _, r := range m.from {
		entries = slices.Grow(entries, r.entries)
		for number := range r.buckets() {
			bucket, err := read(m.table.bucketKey(&r, number))
			if err != nil {
				return err
			}
			for i := range len(bucket) / entryBytes {
				if e := entryAt(bucket, i); r.first+e.page() >= m.into.first {
					entries = append(entries, entryOf(e.hash(), r.first+e.page()-m.into.first))
				}
			}
		}
	}
	m.buckets = m.into.build(entries)
	return nil
}

// Install returns how many bytes it has written. No page may have been dropped since the merge was planned.
func (m *Merge) Install() int {
	//sim:probe indexes of pages merged
	from := slices.IndexFunc(m.table.runs, func(r run) bool { return r.number == m.from[0].number })
	m.table.replaceRuns(from, from+len(m.from), m.into, m.buckets)
	return m.into.entries * (entryBytes + filterBytesPerHash)
}
