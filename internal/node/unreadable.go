package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/replica"
	"readgate/internal/storage/pebbledb"
)

// A read that fails may have met a bad sector, which every start would meet again. Or the device
// was away for a moment, perhaps under all nodes at once, and nothing must be set aside. So a node
// that stops for it notes the file, and its next start finds out which it was.

// unreadableFile has the path of that file, within the node's directory.
const unreadableFile = "UNREADABLE"

// noteUnreadable returns err, and leaves unreadableFile if that is the error of a read which the device failed.
func noteUnreadable(files vfs.FS, dir string, err error) error {
	var failed *fs.PathError
	if !errors.As(err, &failed) || failed.Op != "read" || !errors.Is(failed, syscall.EIO) {
		return err
	}
	name, relErr := filepath.Rel(dir, failed.Path)
	if relErr != nil {
		return errors.Join(err, relErr)
	}
	return errors.Join(err, writeFile(files, dir, unreadableFile, []byte(name)))
}

// inBlobs is damage to one file of blobs, which has spared all else.
type inBlobs struct {
	error
	file string // within the node's directory
}

func (e inBlobs) Unwrap() error { return e.error }

// checkReadable reports damage if the file that was noted still cannot be read. Otherwise it drops the note.
func checkReadable(env pebbledb.Env) error {
	note := env.In(unreadableFile).Dir
	if !exists(env.FS, note) {
		return nil
	}
	var name strings.Builder
	if err := readInto(&name, env.FS, note); err != nil {
		return err
	}
	switch err := readInto(io.Discard, env.FS, env.In(name.String()).Dir); {
	case !errors.Is(err, syscall.EIO):
		return env.FS.Remove(note)
	case strings.HasPrefix(name.String(), replica.DatabaseDir): // as flushesFile does too
		return fmt.Errorf("%w: %w", errInDatabase, pebbledb.Damaged(err))
	case filepath.Dir(name.String()) == replica.BlobsDir, filepath.Dir(name.String()) == BundlesDir:
		return inBlobs{pebbledb.Damaged(err), name.String()}
	default:
		return pebbledb.Damaged(err)
	}
}

func readInto(w io.Writer, files vfs.FS, path string) error {
	f, err := files.Open(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(w, f)
	return errors.Join(err, f.Close())
}
