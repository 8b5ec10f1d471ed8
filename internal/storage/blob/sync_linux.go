package blob

import (
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// syncData is SyncData on a thread that asks for the shortest turns on a core. It gets no more CPU for that, but gets it sooner.
//
// A sync sleeps three or four times. Where the cores are busy, it otherwise waits longer for those than for the disk.
// Linux heeds the request from 6.12 on, and needs no privilege for it; see journal/disk.md.
func syncData(file vfs.File) error {
	const shortestTurn = 100 * time.Microsecond
	if file.Fd() == vfs.InvalidFd { // it is in memory
		return file.SyncData()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if usual, err := unix.SchedGetAttr(0, 0); err == nil { // without these a sync is only slower
		prompt := *usual
		prompt.Runtime = uint64(shortestTurn)
		_ = unix.SchedSetAttr(0, &prompt, 0)
		defer func() { _ = unix.SchedSetAttr(0, usual, 0) }()
	}
	return file.SyncData()
}
