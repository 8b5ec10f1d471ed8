package pebbledb_test

import (
	"errors"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate/internal/storage/pebbledb"
)

func TestAManifestThatHasLostItsSequenceNumberIsDamage(t *testing.T) {
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	env := pebbledb.Env{FS: vfs.NewMem(), Dir: "/db", Logger: slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error(err) }}
	open := func() (*pebble.DB, error) { return pebbledb.Open(env, &pebble.Options{DisableWAL: true}) }
	db, err := open()
	check(err)
	check(db.Set([]byte("key"), []byte("old"), pebble.NoSync), db.Flush(), db.Close())
	db, err = open() // starts a manifest whose second record has the number
	check(err)
	check(db.Close())

	names, err := env.FS.List(env.Dir)
	check(err)
	path := "/db/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") }))
	f, err := env.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	check(err)
	content, err := io.ReadAll(f)
	check(err)
	_, err = f.WriteAt([]byte{^content[len(content)-1]}, int64(len(content)-1))
	check(err, f.Close())

	if _, err := open(); !errors.Is(err, pebbledb.ErrDamaged) {
		t.Fatalf("got %v, want damage", err)
	}
}

func TestAFlushOutlastsAWantOfDescriptors(t *testing.T) {
	var refusals atomic.Int32
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") && refusals.Add(1) <= 1 {
			return syscall.EMFILE
		}
		return nil
	}))
	env := pebbledb.Env{FS: files, Dir: "/db", Logger: slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error("it stopped the node:", err) }}
	db, err := pebbledb.Open(env, &pebble.Options{DisableWAL: true})
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(new(pebbledb.Flusher).Flush(env, db), db.Close()); err != nil || refusals.Load() <= 1 {
		t.Errorf("after %d tries: %v", refusals.Load(), err)
	}
}

func TestAFullDiskStopsTheNodeBeforePebbleGivesUpOpening(t *testing.T) {
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".dbtmp") { // its last write, of the options
			return syscall.ENOSPC
		}
		return nil
	}))
	fatal, returned, stopped := make(chan error), make(chan error), make(chan struct{})
	env := pebbledb.Env{FS: files, Dir: "/db", Logger: slog.New(slog.DiscardHandler), Fatal: func(err error) { fatal <- err }, Stopped: stopped}
	go func() {
		_, err := pebbledb.Open(env, &pebble.Options{DisableWAL: true})
		returned <- err
	}()
	select {
	case err := <-returned:
		t.Fatal("Pebble was told first:", err)
	case err := <-fatal:
		if close(stopped); !errors.Is(err, syscall.ENOSPC) || !errors.Is(<-returned, syscall.ENOSPC) {
			t.Fatal(err)
		}
	}
}
