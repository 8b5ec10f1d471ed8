package pebbledb

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writeStretches makes a file whose every stretch takes some work, and returns how long it rested.
func writeStretches(t *testing.T, g gentle, category vfs.DiskWriteCategory, stretches int, work time.Duration) time.Duration {
	t.Helper()
	began, stretch := time.Now(), bytes.Repeat([]byte("x"), stretchBytes)
	f, err := g.Create("table", category)
	if err != nil {
		t.Fatal(err)
	}
	for range stretches {
		time.Sleep(work)
		_, writeErr := f.Write(bytes.Clone(stretch))
		err = errors.Join(err, writeErr)
	}
	written, readErr := io.ReadAll(io.NewSectionReader(f, 0, 1<<30))
	if err = errors.Join(err, readErr, f.Close()); err != nil || !bytes.Equal(written, bytes.Repeat(stretch, stretches)) {
		t.Fatalf("the file has %d bytes: %v", len(written), err)
	}
	return time.Since(began) - time.Duration(stretches)*work
}

func TestOnlyCompactionsRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			category   vfs.DiskWriteCategory
			work, rest time.Duration
		}{
			{"pebble-compaction", time.Millisecond, compactPace - time.Millisecond},
			{"pebble-compaction", time.Second, 0},
			{"pebble-memtable-flush", time.Millisecond, 0},
			{"pebble-wal", time.Millisecond, 0},
		} {
			if got := writeStretches(t, gentle{FS: vfs.NewMem()}, c.category, 3, c.work); got != 3*c.rest {
				t.Errorf("%+v: three stretches rested for %v", c, got)
			}
		}
	})
}

func TestADeletionRestsByTheFilesSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := gentle{FS: vfs.NewMem()}
		writeStretches(t, g, vfs.WriteCategoryUnspecified, 4, 0)
		began := time.Now()
		if first, again := g.Remove("table"), g.Remove("table"); first != nil || !errors.Is(again, fs.ErrNotExist) {
			t.Errorf("removing it twice gave %v and %v", first, again)
		}
		if rested := time.Since(began); rested != 4*deletePace {
			t.Errorf("it rested for %v", rested)
		}
	})
}

func TestNothingRestsOnceTheNodeIsStopping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stopping := make(chan struct{})
		close(stopping)
		g := gentle{vfs.NewMem(), stopping}
		rested := writeStretches(t, g, "pebble-compaction", 3, time.Millisecond)
		began := time.Now()
		if err := g.Remove("table"); err != nil || rested+time.Since(began) != 0 {
			t.Errorf("it rested for %v: %v", rested+time.Since(began), err)
		}
	})
}
