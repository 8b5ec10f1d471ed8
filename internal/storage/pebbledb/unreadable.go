package pebbledb

import (
	"errors"
	"syscall"
)

// Unreadable reports whether an error says that the device or the file system cannot give a file. A bad sector gives EIO.
// An inode or a directory that fails its checks gives one of the others, and the file can then not be removed or renamed either.
func Unreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errUnclean)
}
