package blob

import (
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// unreserve frees the blocks that were reserved past the end of a segment which an earlier run did not fill. Nothing would count
// them, and they would stay for as long as one of its blobs. A failure costs only that room.
func (d directory) unreserve(n name, info fs.FileInfo) {
	const statBlockBytes, slackBytes = 512, 64 << 10
	if stat, known := info.Sys().(*syscall.Stat_t); !known || stat.Blocks*statBlockBytes <= info.Size()+slackBytes {
		return
	}
	if f, err := d.fs.OpenReadWrite(d.file(n, segmentSuffix), vfs.WriteCategoryUnspecified); err == nil {
		_ = syscall.Ftruncate(int(f.Fd()), info.Size())
		_ = f.Close()
	}
}
