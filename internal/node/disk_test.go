package node

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate/internal/storage/pebbledb"
)

// diskWithOldLog returns a disk that has one node's log in format 2.
func diskWithOldLog(t *testing.T) *vfs.MemFS {
	z, err := zip.OpenReader("testdata/format2.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer z.Close()
	disk := vfs.NewCrashableMem()
	files, err := fs.ReadDir(z, "0/data/log")
	for _, f := range files {
		content, readErr := fs.ReadFile(z, "0/data/log/"+f.Name())
		err = errors.Join(err, readErr, writeFile(disk, "/data/log", f.Name(), content))
	}
	old := label{Format: 2, Cluster: "test"}.summed()
	if err = errors.Join(err, old.write(disk, "/data"), pebbledb.SyncDir(disk, "/")); err != nil {
		t.Fatal(err)
	}
	return disk
}

// logOn opens the log as a node does, and spells out what it has.
func logOn(t *testing.T, disk vfs.FS) string {
	t.Helper()
	env := pebbledb.Env{FS: disk, Dir: "/data", Logger: slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error(err) }}
	if err := claim(env, labelOf("test", 0)); err != nil {
		t.Fatal(err)
	}
	log, err := openLog(env, 64<<10)
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	first, _ := log.FirstIndex()
	hard, voters, _ := log.InitialState()
	standing := log.Standing()
	entries, err := log.Entries(first, standing.LastIndex+1, math.MaxUint64)
	if err != nil || len(entries) == 0 {
		t.Fatalf("it has %d entries: %v", len(entries), err)
	}
	return fmt.Sprint(hard, voters, standing.Seat, standing.Mark.Epoch, log.Remembered(), log.Contacts(), entries)
}

// lockless does without MemFS.Lock, which deadlocks with a CrashClone on another goroutine.
type lockless struct{ vfs.FS }

func (lockless) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func TestUpgradeOutlivesAPowerLossBeforeEachDiskOperation(t *testing.T) {
	var mu sync.Mutex
	var left []*vfs.MemFS
	disk, random := diskWithOldLog(t), rand.New(rand.NewPCG(1, 0))
	want := logOn(t, errorfs.Wrap(lockless{disk}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, percent := range []int{0, 50, 100} {
				left = append(left, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
		}
		return nil
	})))
	for i, disk := range left {
		if logOn(t, disk) != want {
			t.Fatalf("power loss %d of %d left another log", i, len(left))
		}
		if names, _ := disk.List("/data"); len(names) != len([]string{labelFile, logDir}) {
			t.Fatalf("power loss %d left %v", i, names)
		}
		if logOn(t, disk.CrashClone(vfs.CrashCloneCfg{})) != want {
			t.Fatalf("a second power loss after number %d left another log", i)
		}
	}
}

// An operator may keep the node's output there.
func TestADirectoryNamedLikeTheOldLogIsLeftAlone(t *testing.T) {
	disk := diskWithOldLog(t)
	want := logOn(t, disk)
	if err := writeFile(disk, "/data/log", "stderr.txt", []byte("hello")); err != nil {
		t.Fatal(err)
	}
	if logOn(t, disk) != want || !exists(disk, "/data/log/stderr.txt") {
		t.Error("the Raft log has changed, or the operator's file is gone")
	}
}

func TestSettingAsideAgainKeepsWhatWasMovedBeforeACrash(t *testing.T) {
	disk := vfs.NewMem()
	err := errors.Join(
		writeFile(disk, "/data/damaged/raft", "moved", nil), writeFile(disk, "/data/damaged/partitions", "earlier", nil),
		writeFile(disk, "/data/partitions", "next", nil), setAside(disk, "/data"),
	)
	for path, want := range map[string]bool{"raft/moved": true, "partitions/next": true, "partitions/earlier": false} {
		if exists(disk, "/data/damaged/"+path) != want || err != nil {
			t.Errorf("%s should be there: %v; error: %v", path, want, err)
		}
	}
}

// If the directory's own name is not durable, a loss of power takes all that the node has synced in it.
func TestADirectoryIsDurableThoughItsFirstStartWasKilled(t *testing.T) {
	for steps, killed := 0, true; killed; steps++ {
		disk, left := vfs.NewCrashableMem(), steps
		dying := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if left--; left < 0 {
				return errorfs.ErrInjected
			}
			return nil
		}))
		killed = claim(pebbledb.Env{FS: dying, Dir: "/data"}, labelOf("test", 0)) != nil
		if err := claim(pebbledb.Env{FS: disk, Dir: "/data"}, labelOf("test", 0)); err != nil {
			t.Fatal(err)
		}
		if !exists(disk.CrashClone(vfs.CrashCloneCfg{}), "/data/"+labelFile) {
			t.Errorf("after a start that was killed at step %d, a loss of power took the directory", steps)
		}
	}
}
