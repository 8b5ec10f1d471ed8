package blob

import (
	"path/filepath"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func TestASyncLeavesItsThreadAsItWas(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		t.Skip(err)
	}
	f, err := vfs.Default.Create(filepath.Join(t.TempDir(), "segment"), vfs.WriteCategoryUnspecified)
	check(t, err)
	check(t, syncData(f))
	check(t, f.Close())
	if err := syncData(f); err == nil {
		t.Error("a closed file was synced")
	}
	if after, err := unix.SchedGetAttr(0, 0); err != nil || *after != *before {
		t.Errorf("it was scheduled by %+v, and is by %+v: %v", before, after, err)
	}
}
