package blob

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAStartFreesWhatEarlierRunsReserved(t *testing.T) {
	dir := t.TempDir()
	for run := range 3 {
		s, err := Open(Options{FS: vfs.Default, Dir: dir})
		check(t, err)
		paths, _ := filepath.Glob(filepath.Join(dir, "*"+segmentSuffix))
		for i, path := range paths {
			info, err := os.Stat(path)
			if check(t, err); info.Sys().(*syscall.Stat_t).Blocks*512 > 1<<20 || !s.Has(testID(i)) {
				t.Errorf("in run %d, a file of %d bytes takes %d blocks, or has lost its blob", run, info.Size(), info.Sys().(*syscall.Stat_t).Blocks)
			}
		}
		check(t, s.Write(testID(run), make([]byte, 100<<10))) // with so little padding that it is not compacted
		check(t, s.Close())
	}
}
