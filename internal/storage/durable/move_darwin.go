package durable

import "golang.org/x/sys/unix"

const noReplace, exchange = unix.RENAME_EXCL, unix.RENAME_SWAP

func rename(from, to Place, flags uint32) error {
	return unix.RenameatxNp(int(from.Folder.Fd()), from.Name, int(to.Folder.Fd()), to.Name, flags)
}
