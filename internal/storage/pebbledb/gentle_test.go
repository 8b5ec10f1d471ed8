package pebbledb

import (
	"errors"
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestADeletionRestsByTheFilesSizeUnlessTheNodeIsStopping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stopping := make(chan struct{})
		g := gentle{vfs.NewMem(), stopping}
		rest := func() time.Duration {
			f, err := g.Create("table", vfs.WriteCategoryUnspecified)
			if err != nil {
				t.Fatal(err)
			}
			_, err = f.Write(make([]byte, 4<<20))
			began := time.Now()
			if err := errors.Join(err, f.Close(), g.Remove("table")); err != nil || !errors.Is(g.Remove("table"), fs.ErrNotExist) {
				t.Fatal("the file was not removed once:", err)
			}
			return time.Since(began)
		}
		if rested := rest(); rested != 4*deletePace {
			t.Errorf("it rested for %v", rested)
		}
		if close(stopping); rest() != 0 {
			t.Error("it rested while stopping")
		}
	})
}
