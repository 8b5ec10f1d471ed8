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
