package blob

import (
	"errors"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readCached fills buf from the page cache, or fails with ErrWouldWait. Where the file
// system cannot tell what is cached, it fails with errors.ErrUnsupported.
//
// The call cannot block, so Go's scheduler is not told of it: that would wake its monitor thread.
func readCached(file vfs.File, buf []byte, offset uint32) error {
	fd := file.Fd()
	if fd == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	vector := unix.Iovec{Base: &buf[0]}
	vector.SetLen(len(buf))
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	switch {
	case errno == 0 && int(n) == len(buf):
		return nil
	case errno == 0, errno == unix.EAGAIN:
		return ErrWouldWait
	default:
		return errors.ErrUnsupported // an ordinary read will meet any real error again
	}
}
