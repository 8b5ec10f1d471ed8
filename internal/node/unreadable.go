package node

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/replica"
	"readgate/internal/storage/blob"
	"readgate/internal/storage/pebbledb"
)

// A file that cannot be read may have a bad sector or a damaged inode, which every start would meet again. Or the device
// was away for a moment, perhaps under all nodes at once, and nothing must be set aside. So a node
// that stops for it notes the file, and its next start finds out which it was.

// unreadableFile has the path of that file, within the node's directory. After a rename it has both, a line each.
const unreadableFile = "UNREADABLE"

// noteUnreadable returns err, and leaves unreadableFile if that is about a file which may be unreadable.
func noteUnreadable(files vfs.FS, dir string, err error) error {
	var paths []string
	if failed, ok := errors.AsType[*fs.PathError](err); ok && pebbledb.Unreadable(failed) && failed.Op != "write" && failed.Op != "sync" {
		paths = []string{failed.Path}
	} else if failed, ok := errors.AsType[*os.LinkError](err); ok && pebbledb.Unreadable(failed) {
		paths = []string{failed.Old, failed.New}
	}
	if _, known := errors.AsType[unreadable](err); known || paths == nil {
		return err
	}
	for i, path := range paths {
		var relErr error
		if paths[i], relErr = filepath.Rel(dir, path); relErr != nil {
			return errors.Join(err, relErr)
		}
	}
	return errors.Join(err, writeFile(files, dir, unreadableFile, []byte(strings.Join(paths, "\n"))))
}

// unreadable is damage to some files, which has spared all else.
type unreadable struct {
	error
	names []string // within the node's directory
}

func (e unreadable) Unwrap() error { return e.error }

// checkReadable reports damage if a file that was noted still cannot be read. Otherwise it drops the note.
func checkReadable(env pebbledb.Env) error {
	note := env.In(unreadableFile).Dir
	if !exists(env.FS, note) {
		return nil
	}
	var noted strings.Builder
	if err := readInto(&noted, env.FS, note); err != nil {
		return err
	}
	for name := range strings.SplitSeq(noted.String(), "\n") {
		err := tryReading(env.FS, env.In(name).Dir)
		stuck := stuckIn(env.FS, env.Dir) // one block has many inodes, and each would cost another start
		if pebbledb.Unreadable(err) && filepath.IsLocal(name) && name != "." {
			return unreadable{pebbledb.Damaged(err), append(stuck, name)}
		}
		if i := slices.IndexFunc(stuck, func(s string) bool { return filepath.Dir(s) == name }); i >= 0 { // so it could not be emptied
			_, err = env.FS.Stat(env.In(stuck[i]).Dir)
			return unreadable{pebbledb.Damaged(err), stuck}
		}
	}
	return env.FS.Remove(note)
}

// isStuck reports whether a name can be neither opened, nor removed, nor renamed. Only its directory can be moved.
func isStuck(files vfs.FS, path string) bool {
	_, err := files.Stat(path)
	return pebbledb.Unreadable(err)
}

// stuckIn returns such names among a node's files, and the folders that cannot be listed.
func stuckIn(files vfs.FS, dir string) (stuck []string) {
	for _, name := range slices.Concat(stores, []string{labelFile, replicatedFile, damageFile}) {
		if name == setAsideDir {
			continue
		}
		path := files.PathJoin(dir, name)
		children, err := files.List(path) // it may be missing, or a file
		if pebbledb.Unreadable(err) {
			stuck = append(stuck, name)
			continue
		}
		for _, child := range slices.Sorted(slices.Values(children)) {
			if isStuck(files, files.PathJoin(path, child)) {
				stuck = append(stuck, files.PathJoin(name, child))
			}
		}
	}
	return stuck
}

// cost returns what must be set aside with the files, and whether that has data which only a peer can replace.
func (e unreadable) cost() (names []string, needsPeers bool) {
	for _, name := range e.names {
		switch store, _, _ := strings.Cut(name, "/"); store {
		case logDir, labelFile, damageFile:
			names, needsPeers = slices.Concat(names, databaseNames, logNames), true
		case replica.DatabaseDir, flushesFile:
			names, needsPeers = append(names, databaseNames...), true
		case replica.BlobsDir, BundlesDir:
			names, needsPeers = append(names, name), needsPeers || !blob.IsIndex(name)
		default: // the partitions know which tombstones they lack, and nothing else is data
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), needsPeers
}

func tryReading(files vfs.FS, path string) error {
	info, err := files.Stat(path)
	if err != nil {
		return err
	}
	if info.IsDir() {
		_, err = files.List(path)
		return err
	}
	return readInto(io.Discard, files, path)
}

func readInto(w io.Writer, files vfs.FS, path string) error {
	f, err := files.Open(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(w, f)
	return errors.Join(err, f.Close())
}
