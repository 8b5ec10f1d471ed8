package pebbledb_test

import (
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate/internal/storage/pebbledb"
)

func TestPowerLossDuringOpenDoesNoDamage(t *testing.T) {
	open := func(files vfs.FS) {
		env := pebbledb.Env{FS: files, Dir: "/db", Logger: slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error(err) }}
		db, err := pebbledb.Open(env, &pebble.Options{})
		if err == nil {
			err = db.Close()
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	disk := vfs.NewCrashableMem()
	open(disk)
	var mu sync.Mutex
	var crashes []vfs.FS
	cfg := vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 1))}
	open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for i := 0; i < 20 && op.Kind == errorfs.OpFileSync; i++ {
			crashes = append(crashes, disk.CrashClone(cfg))
		}
		return nil
	})))
	for _, crashed := range crashes {
		open(crashed)
	}
}
