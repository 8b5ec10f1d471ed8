package pebbledb

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Wherever a file of values is damaged, the value is right or the damage is named.
func TestDamageToAFileOfValuesIsNeverTakenForAValue(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	key, value := []byte("key"), bytes.Repeat([]byte("value"), 4)
	open := func(files vfs.FS) (Env, *pebble.DB, error) {
		env := Env{FS: files, Dir: "/db", Logger: slog.New(slog.DiscardHandler), Fatal: func(error) {}}
		db, err := Open(env, separating())
		return env, db, err
	}
	sound := vfs.NewCrashableMem()
	env, db, err := open(sound)
	must(err)
	must(errors.Join(db.Set(key, value, pebble.NoSync), new(Flusher).Flush(env, db), db.Close()))
	names, err := sound.List(env.Dir)
	must(err)
	path := sound.PathJoin(env.Dir, names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".blob") })])
	file, err := sound.Open(path)
	must(err)
	content, err := io.ReadAll(file)
	must(errors.Join(err, file.Close()))

	with := func(content []byte) (*pebble.DB, error) {
		files := sound.CrashClone(vfs.CrashCloneCfg{})
		if must(files.Remove(path)); content != nil {
			file, err := files.Create(path, vfs.WriteCategoryUnspecified)
			must(err)
			_, err = file.Write(bytes.Clone(content))
			must(errors.Join(err, file.Close()))
		}
		_, db, err := open(files)
		return db, err
	}
	for _, short := range [][]byte{nil, content[:len(content)-1]} {
		if _, err := with(short); !errors.Is(err, ErrDamaged) {
			t.Errorf("with %d of %d bytes: %v", len(short), len(content), err)
		}
	}
	for at := 0; at < len(content); at += 5 {
		content[at] ^= 4
		db, err := with(content)
		must(err)
		got, _, getErr := Get(db, key)
		scanErr := Scan(db, nil, []byte{0xff}, func(_, scanned []byte) bool {
			if !bytes.Equal(scanned, value) {
				t.Errorf("with byte %d damaged, a scan shows %q", at, scanned)
			}
			return true
		})
		if (getErr != nil || !bytes.Equal(got, value)) && (!errors.Is(getErr, ErrDamaged) || !errors.Is(scanErr, ErrDamaged)) {
			t.Errorf("with byte %d damaged: %q, %v, %v", at, got, getErr, scanErr)
		}
		must(db.Close())
		content[at] ^= 4
	}
}

func TestAFailedWriteOfValuesStopsTheNodeAndIsNotKept(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		sound, fatal, stopped := vfs.NewMem(), make(chan error, 1), make(chan struct{})
		var failing atomic.Bool
		env := Env{Dir: "/db", Logger: slog.New(slog.DiscardHandler), Stopped: stopped}
		env.FS = errorfs.Wrap(sound, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind && strings.HasSuffix(op.Path, valuesSuffix) && failing.Load() {
				return syscall.EIO
			}
			return nil
		}))
		env.Fatal = func(err error) {
			select {
			case fatal <- err:
			default:
			}
		}
		db, err := Open(env, separating())
		if err != nil {
			t.Fatal(err)
		}
		failing.Store(true)
		err = db.Set([]byte("key"), make([]byte, 100), pebble.NoSync)
		if _, flushErr := db.AsyncFlush(); err != nil || flushErr != nil || !errors.Is(<-fatal, syscall.EIO) {
			t.Fatal(err, flushErr)
		}
		close(stopped)
		_ = db.Close()
		env.FS = sound
		if db, err = Open(env, separating()); err != nil {
			t.Fatal(err)
		}
		if _, found, err := Get(db, []byte("key")); found || errors.Join(err, db.Close()) != nil {
			t.Errorf("after a failed %v it is found: %t, %v", kind, found, err)
		}
	}
}

func separating() *pebble.Options {
	options := &pebble.Options{DisableWAL: true, MemTableSize: 64 << 10}
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 10, MaxBlobReferenceDepth: 10}
	}
	return options
}

func TestAFileThatIsCutShortWhileOpenCountsAsDamaged(t *testing.T) {
	for _, suffix := range []string{valuesSuffix, ".sst"} {
		env := Env{FS: vfs.Default, Dir: filepath.Join(t.TempDir(), "db"), Logger: slog.New(slog.DiscardHandler), Fatal: func(error) {}}
		db, err := Open(env, separating())
		if err != nil {
			t.Fatal(err)
		}
		for key := range 200 {
			err = errors.Join(err, db.Set(bytes.Repeat([]byte{byte(key)}, 50), make([]byte, 50), pebble.NoSync))
		}
		err = errors.Join(err, new(Flusher).Flush(env, db))
		_, _, getErr := Get(db, make([]byte, 50)) // which opens the files
		paths, globErr := filepath.Glob(filepath.Join(env.Dir, "*"+suffix))
		for _, path := range paths {
			err = errors.Join(err, os.Truncate(path, 0))
		}
		if err = errors.Join(err, getErr, globErr); err != nil {
			t.Fatal(err)
		}
		if err := Scan(db, nil, []byte{0xff}, func(_, _ []byte) bool { return true }); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: %v", suffix, err)
		}
		_ = db.Close()
	}
}

func TestTheSizeCountsFilesOfValuesFromBeforeTheOpening(t *testing.T) {
	env := Env{FS: vfs.NewMem(), Dir: "/db", Logger: slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error(err) }}
	value := make([]byte, 1<<20)
	rand.Read(value)
	db, err := Open(env, separating())
	if err == nil {
		err = errors.Join(db.Set([]byte("key"), value, pebble.NoSync), new(Flusher).Flush(env, db), db.Close())
	}
	if err == nil {
		db, err = Open(env, separating())
	}
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if bytes := DiskBytes(db); bytes < int64(len(value)) {
		t.Errorf("it is %d bytes", bytes)
	}
}
