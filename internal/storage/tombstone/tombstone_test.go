package tombstone

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/storage/meter"
	"readgate/internal/storage/pebbledb"
)

// A rig is a store with one set, and a database for its records that loses what is not flushed.
type rig struct {
	testing.TB
	*Set
	files           vfs.FS
	dir             string
	memoryBytes     int64
	stored, durable map[string][]byte
	random          *rand.Rand
}

func newRig(t testing.TB, memoryBytes int64) *rig {
	r := &rig{TB: t, files: vfs.NewCrashableMem(), dir: "/t", memoryBytes: memoryBytes, durable: map[string][]byte{}, random: rand.New(rand.NewPCG(1, 2))}
	r.open()
	return r
}

func (r *rig) must(err error) {
	if err != nil {
		r.Helper()
		r.Fatal(err)
	}
}

func (r *rig) open() {
	store, err := Open(Options{pebbledb.Env{FS: r.files, Dir: r.dir, Logger: slog.New(slog.DiscardHandler)}, r.memoryBytes})
	r.must(err)
	r.stored = maps.Clone(r.durable)
	r.load(store)
}

func (r *rig) load(store *Store) {
	var records []Record
	for _, key := range slices.Sorted(maps.Keys(r.stored)) {
		records = append(records, Record{[]byte(key), r.stored[key]})
	}
	set, err := store.Load(7, records)
	r.must(err)
	r.Set = set
}

func (r *rig) losePower() {
	r.files = r.files.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: r.random})
	r.open()
}

func (r *rig) save() {
	r.must(r.Save(func(records []Record) error {
		for _, record := range records {
			if r.stored[string(record.Key)] = record.Value; record.Value == nil {
				delete(r.stored, string(record.Key))
			}
		}
		return nil
	}))
}

func (r *rig) flush() {
	r.must(r.store.Flush(func() error { r.durable = maps.Clone(r.stored); return nil }))
}

func (r *rig) tidy() { r.must(r.store.Tidy(context.Background())) }

func (r *rig) settle() {
	r.tidy()
	r.save()
	r.flush()
	r.tidy()
}

func (r *rig) id(epoch readgate.Epoch) (id readgate.ID) {
	binary.BigEndian.PutUint64(id[:], r.random.Uint64())
	binary.BigEndian.PutUint64(id[8:], r.random.Uint64())
	return id.In(epoch)
}

func (r *rig) addSome(epoch readgate.Epoch, n int) (ids []readgate.ID) {
	for range n {
		ids = append(ids, r.id(epoch))
		r.Add(ids[len(ids)-1], UsedKey)
	}
	return ids
}

func (r *rig) find(id readgate.ID) (Kinds, error) {
	p := r.Probe(id)
	return p.Finish()
}

func (r *rig) expect(want Kinds, ids ...readgate.ID) {
	for _, id := range ids {
		if got, err := r.find(id); got != want || err != nil {
			r.Helper()
			r.Fatalf("%x has kinds %b, %v; want %b", id, got, err, want)
		}
	}
}

func (r *rig) names() []string {
	names, err := r.files.List(r.dir)
	r.must(err)
	slices.Sort(names)
	return names
}

var used = Kinds(0).With(UsedKey)

func TestWhatWasFlushedOutlivesAPowerCut(t *testing.T) {
	r := newRig(t, 64<<10)
	var ids []readgate.ID
	saved, flushed := 0, 0
	for range 1500 {
		switch n := r.random.IntN(100); {
		case n < 40:
			ids = append(ids, r.addSome(readgate.Epoch(r.random.IntN(2)), r.random.IntN(400))...)
		case n < 65:
			r.tidy()
		case n < 85:
			r.save()
			saved = len(ids)
		case n < 98:
			r.flush()
			flushed = saved
		default:
			r.losePower()
			ids, saved = ids[:flushed], flushed
		}
		for i := 0; i < 10 && len(ids) > 0; i++ {
			r.expect(used, ids[r.random.IntN(len(ids))])
		}
		r.expect(0, r.id(0), r.id(1))
	}
	r.settle()
	if u := r.store.Usage(); u.Marks != int64(len(ids)) || len(r.names()) != len(r.Set.files()) || !r.shelves[0].runs[0].old {
		t.Fatalf("%+v of %d marks, in the files %v, of which the set needs %v", u, len(ids), r.names(), r.Set.files())
	}
}

func TestAPowerCutDuringAFlushLeavesTheFilesOfTheOneBefore(t *testing.T) {
	r := newRig(t, 0)
	flushed := r.addSome(0, 2000)
	r.settle()
	for first := r.Set.files()[0]; slices.Contains(r.Set.files(), first); r.tidy() {
		r.addSome(0, 2000)
	}
	r.save()
	var atTheCut vfs.FS
	r.must(r.store.Flush(func() error {
		dir, err := r.files.OpenDir(r.dir) // a disk may keep a deletion at any time
		r.must(err)
		err = errors.Join(dir.Sync(), dir.Close())
		atTheCut = r.files.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		return err
	}))
	r.files = atTheCut
	r.open()
	r.expect(used, flushed...)
}

func TestMarksThatCrowdOnePageAreAllFound(t *testing.T) {
	for _, crowded := range []byte{0, 0x80, 0xff} {
		r := newRig(t, 0)
		var ids []readgate.ID
		for range 1500 {
			id := r.id(0)
			id[8], id[9] = crowded, crowded
			r.Add(id, PrunedName)
			r.Add(id, UnlistedKeys)
			ids = append(ids, id)
		}
		others := r.addSome(0, 500)
		r.settle()
		r.expect(Kinds(0).With(PrunedName).With(UnlistedKeys), ids...)
		r.expect(used, others...)
	}
}

func TestALookupReadsOnePageAndAMarkTakesUnderEightBytes(t *testing.T) {
	const lookups = 2000
	r := newRig(t, 16<<10)
	r.addSome(0, 100_000)
	r.settle()
	for range 3 {
		r.addSome(0, 2000)
		r.settle()
	}
	for range lookups {
		r.expect(0, r.id(0))
	}
	if u := r.store.Usage(); u.Reads < lookups || u.Reads > lookups*105/100 || u.DiskBytes > 7*u.Marks {
		t.Fatalf("after %d lookups: %+v", lookups, u)
	}
}

func TestRewritingGrowsWithTheRootOfTheAge(t *testing.T) {
	const merges, each = 300, 500
	r := newRig(t, 0)
	written := meter.New(r.files, "/")
	r.files = written
	r.open()
	for range merges {
		r.addSome(0, each)
		if r.settle(); len(r.shelves[0].runs) > 2 {
			t.Fatalf("%d old runs", len(r.shelves[0].runs))
		}
	}
	// Rewriting all each time would make that 150.
	var all int64
	written.Each(func(_ string, bytes, _ int64) { all += bytes })
	if u := r.store.Usage(); all < u.DiskBytes || all > 22*u.DiskBytes {
		t.Fatalf("%d bytes were written for %+v", all, u)
	}
}

func TestDamageIsNeverReadAsAbsentAndIsMended(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"a bit":         func(b []byte) []byte { b[len(b)/2] ^= 4; return b },
		"the first bit": func(b []byte) []byte { b[0] ^= 1; return b },
		"zeros":         func(b []byte) []byte { clear(b[pageBytes : 4*pageBytes]); return b },
		"a moved page":  func(b []byte) []byte { copy(b[pageBytes:], b[:pageBytes]); return b },
		"cut short":     func(b []byte) []byte { return b[:len(b)-pageBytes-5] },
		"missing":       func([]byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			r, peer := newRig(t, 0), newRig(t, 0)
			ids := r.addSome(3, 6000)
			peer.addSome(3, 6000)
			r.settle()
			peer.settle()
			r.rewrite(r.names()[0], damage)
			for _, step := range []func(){func() {}, r.settle, r.losePower} {
				step()
				failed := 0
				for _, id := range ids {
					if got, err := r.find(id); errors.Is(err, ErrDamaged) {
						failed++
					} else if got != used {
						t.Fatalf("%x has kinds %b, %v", id, got, err)
					}
				}
				if failed == 0 || name == "a bit" && failed > len(ids)/5 {
					t.Fatalf("%d lookups failed", failed)
				}
			}
			if _, err := r.Read(Span{3, everything}); !errors.Is(err, ErrDamaged) || r.Whole() {
				t.Fatal("a hole was given to a peer:", err)
			}
			for holes := r.Holes(); len(holes) > 0; holes = r.Holes() {
				part := peer.FirstPart(holes[0].Span, 500)
				marks, err := peer.Read(part)
				r.must(err)
				r.Mend(holes[0], part.Range, marks)
			}
			r.settle()
			r.losePower()
			r.expect(used, ids...)
		})
	}
}

func (r *rig) content(name string) []byte {
	file, err := r.files.Open(r.store.path(name))
	r.must(err)
	defer file.Close()
	content, err := io.ReadAll(file)
	r.must(err)
	return content
}

func (r *rig) rewrite(name string, change func([]byte) []byte) {
	content := change(r.content(name))
	if r.must(r.files.Remove(r.store.path(name))); content != nil {
		d, err := r.store.newDraft(name)
		r.must(err)
		r.must(d.end(d.write(content)))
	}
}

func TestAPeersAnswerDoesNotMendALaterLoss(t *testing.T) {
	r := newRig(t, 0)
	lose := func() {
		r.addSome(0, 100)
		r.settle()
		for _, name := range r.names() {
			r.rewrite(name, func([]byte) []byte { return nil })
		}
		r.addSome(0, 100)
		r.settle()
	}
	lose()
	hole := r.Holes()[0]
	lose()
	if r.Mend(hole, hole.Range, nil); len(r.Holes()) == 0 {
		t.Fatal("the hole has gone")
	}
}

func TestACopyOutlastsMergesAndRefusesDamage(t *testing.T) {
	source, target := newRig(t, 0), newRig(t, 0)
	ids := source.addSome(0, 3000)
	source.settle()
	ids = append(ids, source.addSome(0, 10)...)
	source.save()
	source.tidy()
	files, release := source.Pin()
	records := maps.Clone(source.stored)
	source.addSome(0, 3000)
	source.settle()

	target.addSome(0, 10)
	target.settle()
	target.Close()
	for _, f := range files {
		content := source.content(f.Name)
		bad := bytes.Clone(content)
		bad[len(bad)-100]++
		if err := target.store.Adopt(7, f, bytes.NewReader(bad)); !errors.Is(err, ErrDamaged) || target.store.Holds(7, f) {
			t.Fatal("damage was adopted:", err)
		}
		if target.must(target.store.Adopt(7, f, bytes.NewReader(content))); !target.store.Holds(7, f) {
			t.Fatal("the file would be fetched again")
		}
	}
	if target.store.Adopt(7, File{Name: "../node.json"}, nil) == nil {
		t.Fatal("a stranger's name was adopted")
	}
	release()
	target.stored = records
	target.load(target.store)
	target.expect(used, ids...)
	for _, r := range []*rig{source, target} {
		if r.settle(); len(r.names()) != len(r.Set.files()) {
			t.Fatal("files are left:", r.names())
		}
	}
	target.Close()
	target.store.Drop(7)
	target.flush()
	if target.tidy(); len(target.names()) != 0 {
		t.Fatal("files are left:", target.names())
	}
}

func TestTheDiskIsLevelAcrossRetiredEpochs(t *testing.T) {
	r := newRig(t, 64<<10)
	kept := r.addSome(0, 100)
	var last []readgate.ID
	for epoch := readgate.Epoch(1); epoch < 100; epoch++ {
		last = r.addSome(epoch, 1000)
		r.settle()
		r.addSome(epoch, 3)
		r.save()
		r.Retire(epoch)
		r.Add(r.id(epoch), UsedKey)
		if r.settle(); len(r.names()) > 1 || len(r.stored) > 2 {
			t.Fatalf("epoch %d leaves %v and %d records", epoch, r.names(), len(r.stored))
		}
	}
	r.losePower()
	r.expect(used, kept...)
	r.expect(allKinds, last[0], r.id(5))
	r.expect(0, r.id(100))

	r.Retire(0)
	later := r.addSome(0, 1)
	r.Add(r.id(0), UnlistedKeys)
	r.settle()
	r.Retire(0)
	r.losePower()
	r.expect(Kinds(0).With(PrunedName), kept...)
	if r.expect(used.With(PrunedName), later...); r.store.Usage().Marks != 1 {
		t.Fatalf("%+v is left of epoch 0", r.store.Usage())
	}
}

func TestAnImportCanBeReadBack(t *testing.T) {
	r := newRig(t, 1<<20)
	want := map[Mark]readgate.Epoch{}
	r.must(r.Import(context.Background(), func(add func(readgate.ID, Kind) error) (err error) {
		for i := range 5000 {
			id := r.id(readgate.Epoch(i / 4990 * 9))
			want[MarkOf(id, PrunedName)], err = id.Epoch(), errors.Join(err, add(id, PrunedName), add(id, PrunedName))
		}
		return err
	}))
	r.settle()
	r.losePower()
	got := map[Mark]readgate.Epoch{}
	for span, more := r.From(0, 0); more; {
		part := r.FirstPart(span, 300)
		marks, err := r.Read(part)
		r.must(err)
		for _, m := range marks {
			got[m] = span.Epoch
		}
		if part.Last == span.Last {
			part.Epoch++
		}
		span, more = r.From(part.Epoch, part.Last+1)
	}
	if !maps.Equal(got, want) {
		t.Fatalf("got %d marks of %d", len(got), len(want))
	}
}

func TestARestoredRetirementKeepsLaterKeys(t *testing.T) {
	r := newRig(t, 64<<10)
	later := r.addSome(0, 100)
	r.addSome(1, 100)
	r.RestoreRetired(0)
	r.RestoreRetired(1)
	r.settle()
	r.losePower()
	r.expect(used.With(PrunedName), later...)
	r.expect(allKinds, r.id(1))
	if marks := r.store.Usage().Marks; marks != 100 {
		t.Fatalf("%d marks are left", marks)
	}
}
