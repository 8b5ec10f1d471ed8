package pebbledb

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble can keep large values out of its tables, in files of their own. Version 2.1 panics if such a file is missing,
// if its footer is damaged, if it meets a damaged block while it rewrites one, or if it fails to finish one. A node would
// then never note the damage, and would panic again after each start. So these are found here, before Pebble looks.

const valuesSuffix = ".blob"

// checkValueFiles fails if a file of values is missing, or has the wrong size.
func checkValueFiles(env Env, db *pebble.DB) (err error) {
	version, pinned, err := pin(db, db.DebugCurrentVersion)
	if err != nil {
		return Classify(err)
	}
	defer func() { err = errors.Join(err, pinned.Close()) }()
	for file := range version.BlobFiles.All() {
		name := file.Physical.FileNum.String() + valuesSuffix
		info, err := env.FS.Stat(env.FS.PathJoin(env.Dir, name))
		if err != nil {
			return Classify(err)
		}
		if uint64(info.Size()) != file.Physical.Size {
			return Damaged(fmt.Errorf("%s has %d bytes of %d", name, info.Size(), file.Physical.Size))
		}
	}
	return nil
}

type checkedValues struct {
	vfs.FS
	fatal   func(error)
	failure *atomic.Pointer[error]
	// rewritten has the paths of the files that are being rewritten.
	rewritten *sync.Map
}

func (c checkedValues) Unwrap() vfs.FS { return c.FS }

func (c checkedValues) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(path, options...)
	switch {
	case !strings.HasSuffix(path, valuesSuffix):
		return file, err
	case errors.Is(err, fs.ErrNotExist):
		return nil, damageIn(path, err)
	case err != nil:
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{}) // which has only the file to close
	}
	if pebble.IsCorruptionError(err) {
		err = damageIn(path, err)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return valueFile{file, path, readable.Size()}, nil
}

// damageIn keeps only the text of an error, since Pebble panics at the error itself.
func damageIn(path string, err error) error { return Damaged(errors.New(path + ": " + err.Error())) }

type valueFile struct {
	vfs.File
	path  string
	bytes int64
}

// ReadAt is asked for the footer, which Open has checked, or for one whole block.
func (f valueFile) ReadAt(data []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(data, offset)
	if err != nil || offset+int64(n) == f.bytes {
		return n, err
	}
	if err := block.ValidateChecksum(block.ChecksumTypeCRC32c, data, block.Handle{Offset: uint64(offset), Length: uint64(n - block.TrailerLen)}); err != nil {
		return 0, damageIn(f.path, err)
	}
	return n, nil
}

// Create stops the node if a write to a file of values fails, and tells Pebble nothing. All later
// writes to the database's other files fail in its place, so its manifest never names that file.
func (c checkedValues) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == rewriteCategory {
		if err := c.checkRewritten(); err != nil {
			return nil, err
		}
	}
	file, err := c.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return newFile{file, c, strings.HasSuffix(path, valuesSuffix)}, nil
}

type newFile struct {
	vfs.File
	files    checkedValues
	ofValues bool
}

func (f newFile) do(operation func() error) error {
	failure := f.files.failure.Load()
	switch {
	case f.ofValues:
		if err := operation(); err != nil {
			f.files.failure.Store(&err)
			f.files.fatal(err)
		}
		return nil
	case failure != nil:
		return *failure
	default:
		return operation()
	}
}

func (f newFile) Write(data []byte) (int, error) {
	if err := f.do(func() (err error) { _, err = f.File.Write(data); return err }); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f newFile) Sync() error     { return f.do(f.File.Sync) }
func (f newFile) SyncData() error { return f.do(f.File.SyncData) }

func (f newFile) Close() error {
	err := f.File.Close()
	return f.do(func() error { return err })
}
