package pebbledb

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestARewriteOfValuesEndsOrNamesTheDamage(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, damaged := range []bool{false, true} {
		var failure atomic.Pointer[error]
		stopped, options := make(chan struct{}), &pebble.Options{DisableWAL: true, MemTableSize: 4 << 20}
		env := Env{FS: vfs.Default, Dir: filepath.Join(t.TempDir(), "db"), Logger: slog.New(slog.DiscardHandler), Fatal: func(err error) { failure.Store(&err) }, Stopped: stopped}
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 10, MaxBlobReferenceDepth: 10, TargetGarbageRatio: 0.1}
		}
		db, err := Open(env, options)
		must(err)
		for key := range byte(200) {
			value := make([]byte, 1000)
			_, _ = rand.Read(value) // it never fails
			must(db.Set([]byte{key}, value, pebble.NoSync))
		}
		must(db.Flush())
		if paths, _ := filepath.Glob(filepath.Join(env.Dir, "*"+valuesSuffix)); damaged {
			content, err := os.ReadFile(paths[0])
			must(err)
			content[len(content)/2] ^= 4
			must(os.WriteFile(paths[0], content, 0o600))
		}
		for key := range byte(100) {
			must(db.Delete([]byte{2 * key}, pebble.NoSync))
		}
		must(db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		for failure.Load() == nil && db.Metrics().Compact.BlobFileRewriteCount == 0 {
			time.Sleep(time.Millisecond)
		}
		if err := failure.Load(); (err != nil) != damaged || damaged && !errors.Is(*err, ErrDamaged) {
			t.Errorf("with damage %t, the node's failure is %v", damaged, err)
		}
		close(stopped)
		must(db.Close())
	}
}
