package main

import (
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"readgate/internal/consensus/sentset"
	"readgate/internal/node"
)

// openSentFile maps a file in a node's directory, so that a note costs no system call.
// It stays mapped until the process ends.
func openSentFile(dir string) ([]byte, error) {
	if err := node.CheckFormat(vfs.Default, dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(filepath.Join(dir, "ledger"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	// A hole would need room on the disk at the first note, when there may be none.
	size, err := f.Seek(0, io.SeekEnd)
	if err == nil && size < sentset.FileBytes {
		_, err = f.Write(make([]byte, sentset.FileBytes-size))
	}
	if err != nil {
		return nil, err
	}
	return unix.Mmap(int(f.Fd()), 0, sentset.FileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}
