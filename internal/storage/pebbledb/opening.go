package pebbledb

import (
	"errors"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fatalWhileOpening stops the node if the disk is full while the database opens. Pebble may have begun a compaction by then.
// If its Open failed, it would close its caches under that, which would panic before the error had been shown.
type fatalWhileOpening struct {
	vfs.FS
	logger logger
	opened *atomic.Bool
}

func (f fatalWhileOpening) Unwrap() vfs.FS { return f.FS }

func (f fatalWhileOpening) check(err error) error {
	if errors.Is(err, syscall.ENOSPC) && !f.opened.Load() {
		f.logger.Fatalf("open the database: %w", err) // it returns only in a test, whose node has stopped
	}
	return err
}

func (f fatalWhileOpening) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil {
		return nil, f.check(err)
	}
	return earlyFile{file, f}, nil
}

type earlyFile struct {
	vfs.File
	files fatalWhileOpening
}

func (f earlyFile) Write(data []byte) (int, error) {
	n, err := f.File.Write(data)
	return n, f.files.check(err)
}

func (f earlyFile) Sync() error { return f.files.check(f.File.Sync()) }
