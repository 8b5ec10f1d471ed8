package durable

import "golang.org/x/sys/unix"

const noReplace, exchange = unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE

func rename(from, to Place, flags uint) error {
	return unix.Renameat2(int(from.Folder.Fd()), from.Name, int(to.Folder.Fd()), to.Name, flags)
}
