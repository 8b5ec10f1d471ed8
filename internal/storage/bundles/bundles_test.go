package bundles

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate/internal/core/bundle"
	"readgate/internal/storage/pebbledb"
)

func TestABundleIsAcknowledgedOnlyAfterItsSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stalls atomic.Bool
		resume, synced := make(chan struct{}), make(chan struct{}, 2)
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && stalls.Load() {
				<-resume
			}
			return nil
		}))
		s, err := Open(pebbledb.Env{FS: disk, Dir: "/b", Logger: slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error(err) }}, 1<<10, 1<<20)
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		stalls.Store(true)
		s.Put(&bundle.Name{Number: 1}, []byte("payloads"), func() { synced <- struct{}{} })
		if synctest.Wait(); len(synced) > 0 {
			t.Error("the bundle counts before its sync")
		}
		close(resume)
		<-synced
	})
}
