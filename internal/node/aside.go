package node

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/replica"
	"readgate/internal/storage/pebbledb"
)

// How files are set aside. A name that is stuck cannot be moved, so all else is moved away from it.

const (
	// setAsideDir keeps damaged stores until an operator deletes it.
	setAsideDir = "damaged"
	// innerDir takes the place of a node's directory that has a stuck name, and may be a mount point.
	innerDir = "anew"
)

// stores are what is worth taking along to it.
var stores = []string{logDir, replica.DatabaseDir, flushesFile, replica.BlobsDir, replica.TombstonesDir, replica.CopiesDir, BundlesDir, setAsideDir}

// homeOf returns the directory that has the files of the node whose directory is dir.
func homeOf(files vfs.FS, dir string) string {
	for exists(files, files.PathJoin(dir, innerDir)) {
		dir = files.PathJoin(dir, innerDir)
	}
	return dir
}

// setAside moves some of a directory's stores or files out of the way. Blobs that can be read stay: each has its own checksum,
// and is not trusted without it. So do the directory's label, unless that is nil, and its replicatedFile.
func setAside(files vfs.FS, dir string, names []string, kept *label) error {
	//sim:probe damaged files set aside
	home := dir
	if slices.ContainsFunc(slices.Concat(names, []string{setAsideDir}), func(name string) bool {
		return files.PathDir(name) == "." && isStuck(files, files.PathJoin(dir, name))
	}) {
		// Until the last step, a start after a crash finds the same damage, and goes on from here.
		home = files.PathJoin(dir, innerDir+".new")
		if err := moveReadable(files, dir, home, stores); err != nil {
			return err
		}
	}
	for _, name := range names {
		if err := setOneAside(files, home, name); err != nil {
			return err
		}
	}
	if kept != nil { // the files that stay are of its version
		if err := kept.write(files, home); err != nil {
			return err
		}
	}
	if home == dir {
		return nil
	}
	if isReplicated(files, dir) {
		if err := writeFile(files, home, replicatedFile, nil); err != nil {
			return err
		}
	}
	return errors.Join(files.Rename(home, files.PathJoin(dir, innerDir)), pebbledb.SyncDir(files, dir))
}

// setOneAside moves a name, if it exists. One that is taken gets a number.
func setOneAside(files vfs.FS, dir, name string) error {
	aside, path := files.PathJoin(dir, setAsideDir), files.PathJoin(dir, name)
	if _, err := files.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	stuck := isStuck(files, path)
	if stuck {
		path = files.PathDir(path)
	}
	if err := files.MkdirAll(aside, 0o700); err != nil {
		return err
	}
	taken, err := files.List(aside)
	if err != nil {
		return err
	}
	free := files.PathBase(path)
	for i := 2; slices.Contains(taken, free); i++ {
		free = fmt.Sprint(files.PathBase(path), ".", i)
	}
	moved := files.PathJoin(aside, free)
	if err := files.Rename(path, moved); err != nil {
		return err
	}
	if stuck {
		others, err := files.List(moved)
		if err = errors.Join(err, moveReadable(files, moved, path, others)); err != nil {
			return err
		}
	}
	return errors.Join(pebbledb.SyncDir(files, aside), pebbledb.SyncDir(files, files.PathDir(path)), pebbledb.SyncDir(files, dir))
}

// moveReadable moves those of some names that exist, and are not stuck, to a directory that it makes.
func moveReadable(files vfs.FS, from, to string, names []string) error {
	err := pebbledb.MakeDir(files, to, 0o700)
	for _, name := range names {
		if err == nil && exists(files, files.PathJoin(from, name)) {
			err = files.Rename(files.PathJoin(from, name), files.PathJoin(to, name))
		}
	}
	return errors.Join(err, pebbledb.SyncDir(files, to), pebbledb.SyncDir(files, from))
}
