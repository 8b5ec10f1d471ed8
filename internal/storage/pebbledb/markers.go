package pebbledb

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// markersLast syncs a directory before a marker file is made in it. Pebble makes a
// manifest and then the marker that names it, and syncs the directory only after
// both, so a loss of power could keep the marker alone.
type markersLast struct{ vfs.FS }

func (m markersLast) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(m.PathBase(path), "marker.") {
		if err := SyncDir(m.FS, m.PathDir(path)); err != nil {
			return nil, err
		}
	}
	return m.FS.Create(path, category)
}

func (m markersLast) Unwrap() vfs.FS { return m.FS }

// fatalDirs stops the node if a directory cannot be synced. Pebble would panic, if it had just moved a marker.
type fatalDirs struct {
	vfs.FS
	logger logger
}

func (f fatalDirs) OpenDir(path string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return fatalDir{dir, path, f.logger}, nil
}

func (f fatalDirs) Unwrap() vfs.FS { return f.FS }

type fatalDir struct {
	vfs.File
	path   string
	logger logger
}

func (d fatalDir) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.logger.Fatalf("sync %s: %v", d.path, err) // it returns only in a test, whose node has stopped
	}
	return nil
}
