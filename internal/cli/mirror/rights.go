package mirror

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"readgate/internal/storage/durable"
)

const accessList = "system.posix_acl_access"

// copyRights lets the same people read and write a new file as may another. Where this process cannot do that, it gives nobody more.
func copyRights(from durable.Place, to *os.File) error {
	old, err := openAt(from.Folder, from.Name, unix.O_RDONLY|unix.O_NONBLOCK)
	if errors.Is(err, fs.ErrNotExist) {
		return errMoved
	} else if err != nil {
		return err
	}
	defer old.Close()
	info, err := old.Stat()
	if err != nil {
		return err
	}
	stat, mode := info.Sys().(*syscall.Stat_t), info.Mode().Perm()
	_ = unix.Fremovexattr(int(to.Fd()), accessList) // which it may have got from its folder
	kept := to.Chown(-1, int(stat.Gid)) == nil
	if now, err := to.Stat(); err == nil { // some disks give every file the same
		kept = now.Sys().(*syscall.Stat_t).Gid == stat.Gid
	}
	if listed, copied := copyAttributes(old, to); !copied || listed && !kept {
		mode &= 0o700
	} else if !kept { // the old group's members are among the others now, and some others are the group
		both := mode >> 3 & mode & 0o7
		mode = mode&0o700 | both<<3 | both
	}
	err = to.Chmod(mode)
	_ = to.Chown(int(stat.Uid), -1) // or else it belongs to this user, who could read the old one and replace it
	return err
}

// copyAttributes copies the extended ones that it may. It reports whether the file has an access list, and that none is missing.
func copyAttributes(from, to *os.File) (listed, copied bool) {
	size, _ := unix.Flistxattr(int(from.Fd()), nil)
	if size <= 0 {
		return false, true
	}
	names, value := make([]byte, 64<<10), make([]byte, 64<<10)
	size, err := unix.Flistxattr(int(from.Fd()), names)
	copied = err == nil
	for name := range strings.SplitSeq(string(names[:max(size, 0)]), "\x00") {
		if name == "" || name == "security.capability" { // which a write takes away
			continue
		}
		size, err := unix.Fgetxattr(int(from.Fd()), name, value)
		if err == nil {
			err = unix.Fsetxattr(int(to.Fd()), name, value[:size], 0)
		}
		if name == accessList {
			listed, copied = true, copied && err == nil
		}
	}
	return listed, copied
}
