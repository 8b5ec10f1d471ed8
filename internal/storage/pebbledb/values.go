package pebbledb

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble can keep large values out of its tables, in files of their own. Version 2.1 panics if such a file is
// missing, if its footer is damaged, or if it meets a damaged block while it rewrites one. A node would then
// never note the damage, and would panic again after each start. So these are found here, before Pebble looks.

const valuesSuffix = ".blob"

// checkValueFiles fails if a file of values is missing, or has the wrong size.
func checkValueFiles(env Env, db *pebble.DB) error {
	for file := range db.DebugCurrentVersion().BlobFiles.All() {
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

type checkedValues struct{ vfs.FS }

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
