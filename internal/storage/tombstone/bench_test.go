package tombstone

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// onDisk returns a rig with one old run, in a real directory.
func onDisk(b *testing.B, marks int64) *rig {
	r := newRig(b, 0)
	r.files, r.dir = vfs.Default, b.TempDir()
	r.open()
	r.must(r.Invent(b.Context(), marks, 0))
	return r
}

func BenchmarkLookupInThePageCache(b *testing.B) {
	r := onDisk(b, 4<<20)
	b.ReportAllocs()
	for b.Loop() {
		r.expect(0, r.id(0))
	}
}

func BenchmarkMerge(b *testing.B) {
	const marks = 4 << 20
	r := onDisk(b, marks)
	p := place{r.Set, r.shelves[0]}
	for b.Loop() {
		r.must(p.merge(b.Context(), merge{runs: p.shelf.runs, old: true}))
		r.must(r.store.deleteUnheld())
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*marks), "ns/mark")
}

func BenchmarkAdd(b *testing.B) {
	r := newRig(b, 0)
	for b.Loop() {
		if r.Add(r.id(0), UsedKey); r.shelves[0].pendingCount() == 32<<10 {
			r.shelves[0] = new(shelf)
		}
	}
}
