package pebbledb

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// deletePace is the time left after a deletion, for each MiB of the file.
const deletePace = 5 * time.Millisecond

// gentle spreads out deletions. Where they discard blocks, a burst of them
// holds up every sync on the disk, the Raft log's included.
//
// Pebble can pace them itself, but then lets gigabytes wait, and Close waits for them.
type gentle struct {
	vfs.FS
	stopping <-chan struct{}
}

// Gentle returns the file system, with a pause after each large deletion.
func (e Env) Gentle() vfs.FS { return gentle{e.FS, e.Stopping} }

func (g gentle) Unwrap() vfs.FS { return g.FS }

func (g gentle) Remove(path string) error {
	info, statErr := g.Stat(path)
	err := g.FS.Remove(path)
	if statErr == nil && info.Size() >= 1<<20 {
		select {
		case <-time.After(time.Duration(info.Size()>>20) * deletePace):
		case <-g.stopping:
		}
	}
	return err
}
