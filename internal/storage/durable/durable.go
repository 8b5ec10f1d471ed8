// Package durable replaces and renames files so that a loss of power cannot undo it.
//
// A name is on the disk only once its directory has been synced. That step is easy to
// forget and no ordinary test misses it, so the linter forbids a bare rename elsewhere.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"readgate/internal/storage/pebbledb"
)

// Directories syncs for WriteFile and Stream. A test replaces it to watch.
var Directories = vfs.Default

// WriteFile makes or replaces a file, whole or not at all. One that exists keeps its permissions.
func WriteFile(path string, content []byte, permissions fs.FileMode) error {
	return replace(path, func(f *os.File) error {
		_, err := f.Write(content)
		return err
	}, renameio.WithPermissions(permissions), renameio.WithExistingPermissions())
}

// Create makes a file, whole or not at all. It fails with fs.ErrExist if there is one, also if another process makes it meanwhile.
func Create(path string, content []byte, permissions fs.FileMode) error {
	dir := filepath.Dir(path)
	draft, err := renameio.NewPendingFile(path, renameio.WithPermissions(permissions), renameio.WithTempDir(dir))
	if err != nil {
		return err
	}
	if _, err = draft.Write(content); err == nil {
		err = draft.Sync()
	}
	if err == nil {
		err = os.Link(draft.Name(), path) // which, unlike a rename, replaces nothing
	}
	// The directory is synced for another's file too, since the caller may go on with that.
	return errors.Join(err, draft.Cleanup(), pebbledb.SyncDir(Directories, dir))
}

// Stream makes or replaces a file that only its owner can read. If write fails, any file of that name stays as it was.
func Stream(path string, write func(*os.File) error) error {
	return replace(path, write, renameio.WithPermissions(0o600))
}

// replace keeps its draft beside the file, as .NAME and a number, so that a kill leaves no secret anywhere else.
func replace(path string, write func(*os.File) error, options ...renameio.Option) error {
	dir := filepath.Dir(path)
	draft, err := renameio.NewPendingFile(path, append(options, renameio.WithTempDir(dir))...)
	if err != nil {
		return err
	}
	defer func() { _ = draft.Cleanup() }()
	if err := write(draft.File); err != nil {
		return err
	}
	if err := draft.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return pebbledb.SyncDir(Directories, dir)
}

// Rename gives a file that has been synced another name in its directory.
func Rename(files vfs.FS, dir, from, to string) error {
	if err := files.Rename(files.PathJoin(dir, from), files.PathJoin(dir, to)); err != nil {
		return err
	}
	return pebbledb.SyncDir(files, dir)
}
