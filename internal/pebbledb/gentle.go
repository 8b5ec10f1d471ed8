package pebbledb

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A compaction takes at least compactPace for each stretch of its output: 64 MiB a second.
	stretchBytes = 1 << 20
	compactPace  = time.Second / 64
	// deletePace is the time left after a deletion, for each stretch of the file.
	deletePace = 5 * time.Millisecond
)

// gentle spreads out Pebble's housekeeping, since the Raft log shares the disk. A burst
// of writes holds up its syncs, and so does one of deletions where they discard blocks.
//
// Pebble can pace deletions itself, but then lets gigabytes wait, and Close waits for them.
type gentle struct {
	vfs.FS
	stopping <-chan struct{}
}

func (g gentle) Unwrap() vfs.FS { return g.FS }

func (g gentle) rest(d time.Duration) {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-g.stopping:
		}
	}
}

func (g gentle) Remove(path string) error {
	if info, err := g.Stat(path); err == nil {
		defer g.rest(time.Duration(info.Size()/stretchBytes) * deletePace)
	}
	return g.FS.Remove(path)
}

func (g gentle) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := g.FS.Create(path, category)
	if err != nil || category != "pebble-compaction" {
		return f, err
	}
	return &gentleFile{File: f, fs: g, began: time.Now()}, nil
}

type gentleFile struct {
	vfs.File
	fs gentle
	// These are of the present stretch.
	began time.Time
	bytes int
}

func (f *gentleFile) Write(p []byte) (int, error) {
	if f.bytes += len(p); f.bytes >= stretchBytes {
		f.fs.rest(compactPace - time.Since(f.began))
		f.began, f.bytes = time.Now(), 0
	}
	return f.File.Write(p)
}
