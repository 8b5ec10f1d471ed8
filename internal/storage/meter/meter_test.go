package meter

import (
	"errors"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestWritesAreCountedByPurpose(t *testing.T) {
	m := New(vfs.NewMem(), "/data/")
	for path, bytes := range map[string]int{"/data/raft/1": 1, "/data/raft/old/2": 2, "/data/blobs/1": 4, "/data/node.json": 8} {
		err := m.MkdirAll(m.PathDir(path), 0o700)
		f, createErr := m.Create(path, vfs.WriteCategoryUnspecified)
		_, writeErr := f.Write(make([]byte, bytes))
		if err := errors.Join(err, createErr, writeErr, f.SyncData(), f.Close()); err != nil {
			t.Fatal(err)
		}
	}
	got := map[string][2]int64{}
	m.Each(func(purpose string, bytes, syncs int64) { got[purpose] = [2]int64{bytes, syncs} })
	if want := (map[string][2]int64{"raft": {3, 2}, "blobs": {4, 1}, "other": {8, 1}}); !maps.Equal(got, want) {
		t.Errorf("counted %v, want %v", got, want)
	}
}

func TestCompactionsAreCountedApart(t *testing.T) {
	m := New(vfs.NewMem(), "data")
	db, err := pebble.Open("data/partitions", &pebble.Options{FS: m})
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		err = errors.Join(err, db.Set([]byte("a"), nil, nil), db.Flush())
	}
	if err = errors.Join(err, db.Compact(t.Context(), []byte("a"), []byte("b"), false), db.Close()); err != nil {
		t.Fatal(err)
	}
	got := map[string]int64{}
	m.Each(func(purpose string, bytes, _ int64) { got[purpose] = bytes })
	if len(got) != 2 || got["partitions"] == 0 || got["compaction"] == 0 {
		t.Errorf("counted %v", got)
	}
}
