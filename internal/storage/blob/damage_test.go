package blob

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A badDisk fails the reads of its store's first segment, and of that one's index.
type badDisk struct {
	*Store
	fs vfs.FS

	mu      sync.Mutex
	failing bool
	lost    []ID
	// indexFails is cleared to spare the index. With both failing, a blob that nobody asks for is lost with its ID.
	indexFails, lostUnknown bool
}

// newBadDisk stores 100 blobs, of which the first few are in the segment that fails.
func newBadDisk(t *testing.T) *badDisk {
	d := &badDisk{fs: vfs.NewMem(), indexFails: true}
	failReads := errorfs.InjectorFunc(func(op errorfs.Op) error {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.failing && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "v1-0000000000000001") && (d.indexFails || !strings.HasSuffix(op.Path, indexSuffix)) {
			return syscall.EIO
		}
		return nil
	})
	var err error
	d.Store, err = Open(Options{
		FS: errorfs.Wrap(d.fs, failReads), Dir: testDir, SegmentBytes: 16 << 10, Fatal: func(err error) { t.Error(err) },
		Lost: func(id ID) {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.lost = append(d.lost, id)
		},
		LostUnknown: func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.lostUnknown = true
		},
	})
	check(t, err)
	t.Cleanup(func() { check(t, d.Close()) })
	put(t, d.Store, 0, 100)
	d.setFailing(true)
	return d
}

func (d *badDisk) setFailing(failing bool) {
	synctest.Wait()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failing = failing
}

// keepOnly deletes all other blobs, and gives the compactor time.
func (d *badDisk) keepOnly(n int) {
	for other := range 100 {
		if other != n {
			d.Delete(testID(other))
		}
	}
	time.Sleep(time.Minute)
}

func (d *badDisk) expectLost(t *testing.T, n int) {
	t.Helper()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.Has(testID(n)) || !slices.Contains(d.lost, testID(n)) {
		t.Fatalf("blob %d is vouched for: %v; reported lost: %v", n, d.Has(testID(n)), d.lost)
	}
}

func TestAnUnreadableBlobIsReportedAndCanBePutAgain(t *testing.T) {
	for _, indexFails := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			d := newBadDisk(t)
			d.indexFails = indexFails
			bad := files(t, d.fs, segmentSuffix)[0]
			if d.keepOnly(1); !indexFails {
				d.expectLost(t, 1)
			} else if synctest.Wait(); d.Has(testID(1)) || !d.lostUnknown {
				t.Fatalf("the blob is vouched for: %v; a loss was reported: %v", d.Has(testID(1)), d.lostUnknown)
			}
			put(t, d.Store, 1, 2)
			time.Sleep(time.Minute)
			if !holds(t, d.Store, testID(1)) || slices.Contains(files(t, d.fs, segmentSuffix), bad) {
				t.Errorf("after the repair the blob is held: %v; the files are %v", d.Has(testID(1)), files(t, d.fs, segmentSuffix))
			}
		})
	}
}

func TestOpenGetsPastAnUnreadableIndexAndElseReportsTheDisksError(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs, 0)
	put(t, s, 0, 10)
	check(t, s.Close())
	unreadable := func(suffix string) vfs.FS {
		return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, suffix) {
				return syscall.EIO
			}
			return nil
		}))
	}
	if _, err := Open(Options{FS: unreadable(""), Dir: testDir}); !errors.Is(err, syscall.EIO) {
		t.Errorf("with no file readable: %v", err)
	}
	audit(t, unreadable(indexSuffix), 0, map[ID]bool{testID(0): true, testID(9): true})
}

func TestABlobOutlivesAFaultThatPasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newBadDisk(t)
		if holds(t, d.Store, testID(1)) {
			t.Fatal("the read did not fail")
		}
		d.expectLost(t, 1)
		d.keepOnly(1)
		put(t, d.Store, 100, 200) // which would overwrite a segment that had been given up
		d.setFailing(false)
		if !holds(t, d.Store, testID(1)) || !d.Has(testID(1)) {
			t.Error("the only copy has gone")
		}
	})
}
