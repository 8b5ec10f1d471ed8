package blob

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func openLog(t *testing.T, fs vfs.FS, segmentBytes int64) *Store {
	t.Helper()
	s, err := Open(Options{FS: fs, Dir: testDir, SegmentBytes: segmentBytes, Sequential: true, Fatal: func(err error) { t.Error(err) }})
	check(t, err)
	t.Cleanup(func() { check(t, s.Close()) })
	return s
}

// writePages stores the blobs numbered from up to to, each on a page of its own.
func writePages(t *testing.T, s *Store, from, to int) {
	t.Helper()
	for n := from; n < to; n++ {
		check(t, s.Write(testID(n), body(testID(n))))
	}
}

func deleteAll(s *Store, from, to int) {
	for n := from; n < to; n++ {
		s.Delete(testID(n))
	}
	synctest.Wait()
}

func segmentSizes(t *testing.T, fs vfs.FS) (sizes []int64) {
	t.Helper()
	names, err := fs.List(testDir)
	check(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, segmentSuffix) {
			info, err := fs.Stat(fs.PathJoin(testDir, name))
			check(t, err)
			sizes = append(sizes, info.Size())
		}
	}
	return sizes
}

func TestALogsSegmentGrowsInStepsAndNotPastItsSize(t *testing.T) {
	const segmentBytes, records = 8 << 20, 1024
	fs := vfs.NewMem()
	s, sizes := openLog(t, fs, segmentBytes), map[int64]bool{}
	data := func(n int) []byte { return bytes.Repeat([]byte{byte(n%255 + 1)}, segmentBytes/records-headerBytes) }
	for n := range records {
		check(t, s.Write(testID(n), data(n)))
		sizes[segmentSizes(t, fs)[0]] = true
	}
	for n := range records {
		if got, err := s.Get(testID(n)); err != nil || !bytes.Equal(got, data(n)) {
			t.Fatalf("record %d: %d bytes, %v", n, len(got), err)
		}
	}
	if now := segmentSizes(t, fs); len(sizes) > zeroedSteps || len(now) != 1 || now[0] != segmentBytes {
		t.Errorf("it grew %d times, to %v", len(sizes), now)
	}
}

func TestALogWritesNoZerosAheadOfLargeRecords(t *testing.T) {
	const segmentBytes = 8 << 20
	const recordBytes = segmentBytes / zeroedSteps / minWritesPerStep
	fs := vfs.NewMem()
	s := openLog(t, fs, segmentBytes)
	check(t, s.Write(testID(0), make([]byte, recordBytes-headerBytes)))
	if size := segmentSizes(t, fs)[0]; size != recordBytes {
		t.Errorf("a large record took %d bytes", size)
	}
	check(t, s.Write(testID(1), nil))
	if size := segmentSizes(t, fs)[0]; size != recordBytes+pageBytes+segmentBytes/zeroedSteps {
		t.Errorf("with a small one the file has %d bytes", size)
	}
}

func TestALogThatIsCutManySegmentsAtATimeMakesNoNewFile(t *testing.T) {
	const pages, segmentsPerCut = 16, 10
	const perCut = pages * segmentsPerCut
	synctest.Test(t, func(t *testing.T) {
		var removed atomic.Int64
		fs := vfs.NewMem()
		s := openLog(t, watch(fs, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, segmentSuffix) {
				removed.Add(1)
			}
			return nil
		}), pages*pageBytes)
		writePages(t, s, 0, perCut)
		const cuts = 5
		for cut := range cuts {
			writePages(t, s, (cut+1)*perCut, (cut+2)*perCut)
			deleteAll(s, cut*perCut, (cut+1)*perCut)
		}
		if files := len(segmentSizes(t, fs)); removed.Load() != 0 || files != 2*segmentsPerCut {
			t.Errorf("it removed %d files, and has %d", removed.Load(), files)
		}
		deleteAll(s, cuts*perCut, (cuts+1)*perCut)
		if names, _ := fs.List(testDir); len(names) != 2*usualSpares {
			t.Errorf("with no records it keeps %v", names)
		}
	})
}

func TestAReusedFileHasOnlyItsNewRecordsAfterAPowerLoss(t *testing.T) {
	const pages = 16
	for _, survivingPercent := range []int{0, 50} {
		synctest.Test(t, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			s := openLog(t, fs, pages*pageBytes)
			writePages(t, s, 0, pages)
			deleteAll(s, 0, pages)
			writePages(t, s, pages, pages+2)
			if files := len(segmentSizes(t, fs)); files != 1 {
				t.Fatalf("it has %d files", files)
			}
			after := openLog(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survivingPercent, RNG: rand.New(rand.NewPCG(1, 1))}), pages*pageBytes)
			for n := range pages + 2 {
				if found := holds(t, after, testID(n)); found != (n >= pages) {
					t.Errorf("record %d is there: %v", n, found)
				}
			}
		})
	}
}
