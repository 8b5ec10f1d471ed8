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
	// movingSuffix ends the name of a folder in which sound files wait for the one that is to have them.
	movingSuffix = ".moving"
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
	if err := setAsideWithin(files, dir, names, kept); !pebbledb.Unreadable(err) {
		return err
	}
	if err := bringBack(files, dir); err != nil {
		return err
	}
	home := files.PathJoin(dir, innerDir+movingSuffix)
	if err := moveAll(files, dir, home, stores, slices.Concat(names, []string{setAsideDir})); err != nil {
		return err
	}
	if err := setAsideWithin(files, home, names, kept); err != nil {
		return err
	}
	if isReplicated(files, dir) {
		if err := writeFile(files, home, replicatedFile, nil); err != nil {
			return err
		}
	}
	return errors.Join(files.Rename(home, files.PathJoin(dir, innerDir)), pebbledb.SyncDir(files, dir)) //nolint:forbidigo // a move between directories, which are synced here
}

// setAsideWithin is setAside for a directory in which the node goes on.
func setAsideWithin(files vfs.FS, dir string, names []string, kept *label) error {
	for _, name := range names {
		if folder := files.PathDir(name); folder != "." && isStuck(files, files.PathJoin(dir, name)) {
			path := files.PathJoin(dir, folder)
			sound, err := files.List(path)
			if err != nil {
				return err
			}
			sound = slices.DeleteFunc(sound, func(file string) bool { return slices.Contains(names, files.PathJoin(folder, file)) })
			if err := moveAll(files, path, path+movingSuffix, sound, nil); err != nil {
				return err
			}
			name = folder
		}
		if err := setOneAside(files, dir, name); err != nil {
			return err
		}
	}
	if err := bringBack(files, dir); err != nil || kept == nil {
		return err
	}
	return kept.write(files, dir) // the files that stay are of its version
}

// bringBack returns to their places the sound files that have been moved away from a stuck name. Every start does so before
// it opens anything. If that name has not been set aside yet, it then finds the same damage.
func bringBack(files vfs.FS, dir string) error {
	home := files.PathJoin(dir, innerDir+movingSuffix)
	if _, err := files.Stat(home); err == nil {
		if err := bringBack(files, home); err != nil {
			return err
		}
		if err := moveAll(files, home, dir, stores, []string{setAsideDir}); err != nil {
			return err
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot use the directory %s: %w", dir, err)
	}
	for _, store := range stores {
		path := files.PathJoin(dir, store)
		if isAbsent(files, path+movingSuffix) {
			continue
		}
		sound, err := files.List(path + movingSuffix)
		if err = errors.Join(err, moveAll(files, path+movingSuffix, path, sound, nil)); err != nil {
			return err
		}
		if err := files.Remove(path + movingSuffix); err != nil {
			return err
		}
	}
	return nil
}

// setOneAside moves a name, if it exists. One that is taken gets a number.
func setOneAside(files vfs.FS, dir, name string) error {
	aside, path := files.PathJoin(dir, setAsideDir), files.PathJoin(dir, name)
	if isAbsent(files, path) {
		return nil
	}
	if _, err := files.Stat(aside); pebbledb.Unreadable(err) {
		return err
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
	if err := files.Rename(path, files.PathJoin(aside, free)); err != nil { //nolint:forbidigo // a move between directories, which are synced here
		return err
	}
	return errors.Join(pebbledb.SyncDir(files, aside), pebbledb.SyncDir(files, files.PathDir(path)), pebbledb.SyncDir(files, dir))
}

// moveAll moves those of some names that exist to a directory that it makes. Only those that are given up may stay behind, if they are stuck.
func moveAll(files vfs.FS, from, to string, names, givenUp []string) error {
	if err := pebbledb.MakeDir(files, to, 0o700); err != nil {
		return err
	}
	for _, name := range names {
		if path := files.PathJoin(from, name); !isAbsent(files, path) {
			if err := files.Rename(path, files.PathJoin(to, name)); err != nil && (!pebbledb.Unreadable(err) || !slices.Contains(givenUp, name)) { //nolint:forbidigo // a move between directories, which are synced here
				return err
			}
		}
	}
	return errors.Join(pebbledb.SyncDir(files, to), pebbledb.SyncDir(files, from))
}

func isAbsent(files vfs.FS, path string) bool {
	_, err := files.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}
