package blob

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A ledger is the blobs that were acknowledged and have not been deleted.
type ledger struct {
	mu   sync.Mutex
	owed map[ID]bool
}

// churn puts blobs and deletes most of them again, until it is done or a put fails.
func (l *ledger) churn(s *Store, from, to int) error {
	const batch = 8
	for n := from; n < to; n += batch {
		answers := make(chan error, batch)
		for i := n; i < n+batch; i++ {
			s.Put(testID(i), body(testID(i)), func(err error) {
				if err == nil {
					l.set(testID(i), true)
				}
				answers <- err
			})
		}
		var failed error
		for range batch {
			failed = errors.Join(failed, <-answers)
		}
		if failed != nil {
			return failed
		}
		for i := n + 2; i < n+batch; i++ {
			l.set(testID(i), false)
			s.Delete(testID(i))
		}
	}
	return nil
}

func (l *ledger) set(id ID, owed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.owed[id] = owed
}

// audit opens fs and checks that it has what is owed and nothing damaged.
func audit(t *testing.T, fs vfs.FS, segmentBytes int64, owed map[ID]bool) {
	t.Helper()
	s := open(t, fs, segmentBytes)
	for id, owed := range owed {
		if owed && !s.Has(id) {
			t.Fatalf("blob %d is lost", id.Nonce)
		}
	}
	for _, id := range s.IDs() {
		if !holds(t, s, id) {
			t.Fatalf("blob %d is listed but damaged", id.Nonce)
		}
	}
	check(t, s.Close())
}

func TestPowerLossBeforeEveryDiskOperation(t *testing.T) {
	for _, segmentBytes := range []int64{1, 16 << 10, 64 << 10} {
		synctest.Test(t, func(t *testing.T) {
			type crash struct {
				fs   *vfs.MemFS
				owed map[ID]bool
			}
			rng := rand.New(rand.NewPCG(1, 1))
			l := &ledger{owed: map[ID]bool{}}
			fs := vfs.NewCrashableMem()
			// Each incarnation starts on the disk that a crash in the one before left.
			for incarnation := range 3 {
				var crashes []crash
				s := open(t, watch(fs, func(errorfs.Op) error {
					l.mu.Lock()
					defer l.mu.Unlock()
					cfg := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rng.IntN(3), RNG: rng}
					crashes = append(crashes, crash{fs.CrashClone(cfg), maps.Clone(l.owed)})
					return nil
				}), segmentBytes)
				for _, id := range s.IDs() {
					if id.Nonce%8 >= 2 {
						l.set(id, false)
						s.Delete(id)
					}
				}
				check(t, l.churn(s, incarnation*1000, incarnation*1000+int(min(240, 24*segmentBytes))))
				check(t, s.Close())

				next := crashes[len(crashes)*3/4]
				fs, l.owed = next.fs.CrashClone(vfs.CrashCloneCfg{}), maps.Clone(next.owed)
				for _, c := range crashes {
					audit(t, c.fs, segmentBytes, c.owed)
				}
			}
		})
	}
}

func TestEveryFailedDiskOperationIsFatalAndLosesNothing(t *testing.T) {
	const segmentBytes = 16 << 10
	for failAt := int64(1); failAt <= 100; failAt++ {
		synctest.Test(t, func(t *testing.T) {
			var left, fatals atomic.Int64
			fs := vfs.NewCrashableMem()
			s, err := Open(Options{
				FS: watch(fs, func(op errorfs.Op) error {
					if op.Kind != errorfs.OpFileClose && left.Add(-1) == 0 {
						return errorfs.ErrInjected
					}
					return nil
				}),
				Dir: testDir, SegmentBytes: segmentBytes, Fatal: func(error) { fatals.Add(1) },
			})
			check(t, err)
			left.Store(failAt)
			l := &ledger{owed: map[ID]bool{}}
			err = l.churn(s, 0, 1000)
			check(t, s.Close())
			if !errors.Is(err, errorfs.ErrInjected) || fatals.Load() != 1 {
				t.Fatalf("operation %d: puts ended with %v after %d calls of Fatal", failAt, err, fatals.Load())
			}
			audit(t, fs.CrashClone(vfs.CrashCloneCfg{}), segmentBytes, l.owed)
		})
	}
}

func TestWhatOpenFindsUnsyncedSurvivesALaterPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s, err := Open(Options{Dir: testDir, FS: watch(fs, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})})
	check(t, err)
	if err := <-start(s, testID(1), body(testID(1))); err == nil {
		t.Fatal("a put was acknowledged without a sync")
	}
	check(t, s.Close())
	if !open(t, fs, 0).Has(testID(1)) {
		t.Fatal("the unsynced record was not found")
	}
	audit(t, fs.CrashClone(vfs.CrashCloneCfg{}), 0, map[ID]bool{testID(1): true})
}

// A cachedFile fails as Linux does: what a failed sync should have stored can still be
// read, and is never stored unless it is written again.
type cachedFile struct {
	vfs.File
	*device
	offset int64
}

// A device is what lies under the one file that is opened through it.
type device struct {
	vfs.FS
	failing bool
	dirty   []func()
	stored  []byte
}

func (d *device) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, opts...)
	return &cachedFile{File: f, device: d}, err
}

func (f *cachedFile) Stat() (vfs.FileInfo, error) { return f.File.Stat() }

func (f *cachedFile) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *cachedFile) WriteAt(p []byte, offset int64) (int, error) {
	written := bytes.Clone(p)
	f.dirty = append(f.dirty, func() { copy(f.stored[offset:], written) })
	return f.File.WriteAt(p, offset)
}

func (f *cachedFile) SyncData() error {
	dirty := f.dirty
	if f.dirty = nil; f.failing {
		return errorfs.ErrInjected
	}
	for _, store := range dirty {
		store()
	}
	return nil
}

func TestWhatOpenFindsAfterAFailedSyncReachesTheDevice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blobs = 4000 // more than one group
		disk := &device{FS: vfs.NewMem(), stored: make([]byte, defaultSegmentBytes)}
		s, err := Open(Options{FS: disk, Dir: testDir})
		check(t, err)
		put(t, s, 0, blobs)
		// The writer waits in this answer until the largest possible group is queued.
		queued := make(chan struct{})
		s.Put(testID(blobs), body(testID(blobs)), func(error) { <-queued })
		time.Sleep(time.Minute)
		for n := blobs + 1; n < 2*blobs; n++ {
			start(s, testID(n), body(testID(n)))
		}
		disk.failing = true
		close(queued)
		check(t, s.Close())

		disk.failing = false
		s = open(t, disk, 0)
		owed := map[ID]bool{}
		for _, id := range s.IDs() {
			owed[id] = true
		}
		if len(owed) <= blobs+1 {
			t.Fatal("the failed group was not found")
		}
		check(t, s.Close())
		damage(t, disk.FS, files(t, disk, segmentSuffix)[0], func([]byte) []byte { return disk.stored })
		audit(t, disk.FS, 0, owed)
	})
}

// damage changes a file's contents. It does so in place, for open handles to
// see, unless they shrink.
func damage(t *testing.T, fs vfs.FS, path string, change func([]byte) []byte) {
	t.Helper()
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	check(t, err)
	before, err := readAll(f)
	check(t, err)
	after := change(before)
	if len(after) < len(before) {
		check(t, f.Close())
		f, err = fs.Create(path, vfs.WriteCategoryUnspecified)
		check(t, err)
	}
	_, err = f.WriteAt(after, 0)
	check(t, errors.Join(err, f.Close()))
}

func flip(at int) func([]byte) []byte {
	return func(b []byte) []byte { b[at] ^= 0x10; return b }
}

func TestDamageLosesOnlyTheBlobsItTouches(t *testing.T) {
	const blobs, segmentBytes = 10, 60 << 10
	second := headerBytes // blob 0 is empty
	for name, c := range map[string]struct {
		change func([]byte) []byte
		lost   int
	}{
		"nothing":   {func(b []byte) []byte { return b }, -1},
		"junk":      {func(b []byte) []byte { return append(b, magic+"junk"...) }, -1},
		"magic":     {flip(second), 1},
		"ID":        {flip(second + 10), 1},
		"length":    {flip(second + 37), 1},
		"body":      {flip(second + headerBytes + 5), 1},
		"torn tail": {func(b []byte) []byte { return b[:len(b)-1] }, blobs - 1},
	} {
		for _, badIndex := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", bad index ", badIndex), func(t *testing.T) {
				fs := vfs.NewMem()
				s := open(t, fs, segmentBytes)
				put(t, s, 0, blobs)
				check(t, s.Close())
				damage(t, fs, files(t, fs, segmentSuffix)[0], c.change)
				if badIndex {
					damage(t, fs, files(t, fs, indexSuffix)[0], flip(20))
				}
				s = open(t, fs, segmentBytes)
				for n := range blobs {
					if want := n != c.lost; holds(t, s, testID(n)) != want || s.Has(testID(n)) != want {
						t.Errorf("blob %d: want held = %v", n, want)
					}
				}

				// A repair outlasts a restart, although the damaged record is still there.
				put(t, s, 0, blobs)
				check(t, s.Close())
				audit(t, fs, segmentBytes, map[ID]bool{testID(max(c.lost, 0)): true})
			})
		}
	}
}

func TestCompactionGetsPastDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s := open(t, fs, 16<<10)
		put(t, s, 0, 100)
		synctest.Wait()
		first := files(t, fs, segmentSuffix)[0]
		damage(t, fs, first, flip(2*headerBytes+5))
		damage(t, fs, files(t, fs, indexSuffix)[0], flip(20))
		for n := 3; n < 100; n++ {
			s.Delete(testID(n))
		}
		time.Sleep(time.Minute)
		if s.Has(testID(1)) || !holds(t, s, testID(0)) || !holds(t, s, testID(2)) {
			t.Errorf("stored: %v; want 0 and 2", s.IDs())
		}
	})
}

func TestAScanIsNotFooledByARecordInsideABlob(t *testing.T) {
	const salt = 7
	inner := appendRecord(nil, salt+1, testID(2), []byte("forged"))
	contents := appendRecord(appendRecord(nil, salt, testID(1), inner), salt, testID(3), nil)
	contents[10]++
	if got := scan(contents, salt); len(got) != 1 || got[0].id != testID(3) {
		t.Errorf("scan found %v", got)
	}
}

func FuzzScan(f *testing.F) {
	f.Add([]byte(magic), appendRecord(nil, 7, testID(1), []byte("body")))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		contents := append(a, b...)
		for _, e := range scan(contents, 7) {
			record := contents[e.offset:e.end()]
			if !bytes.Equal(record, appendRecord(nil, 7, e.id, record[headerBytes:])) {
				t.Errorf("%v is not a record", e)
			}
		}
	})
}

func FuzzIndex(f *testing.F) {
	valid, _ := cutChecksum(encodeIndex(index{{testID(1), extent{2, 3}}}, 7), 7)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, buf []byte) {
		// With its checksum, so that the fuzzer reaches the entries.
		entries, err := decodeIndex(appendChecksum(buf, 0, 7), 7)
		if err != nil {
			return
		}
		if again, err := decodeIndex(encodeIndex(entries, 7), 7); err != nil || fmt.Sprint(again) != fmt.Sprint(entries) {
			t.Errorf("%v came back as %v, %v", entries, again, err)
		}
	})
}

func TestASlowReadKeepsItsSegmentAndBlocksNoPut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stall atomic.Bool
		gate := make(chan struct{})
		s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && stall.Swap(false) {
				<-gate
			}
			return nil
		})), 16<<10)
		put(t, s, 0, 20)
		time.Sleep(time.Minute)
		stall.Store(true)
		found := make(chan bool)
		go func() { found <- holds(t, s, testID(1)) }()
		synctest.Wait()

		// Blob 1 moves, and the writer would now overwrite the file that it was in.
		for n := 2; n < 20; n++ {
			s.Delete(testID(n))
		}
		time.Sleep(time.Minute)
		put(t, s, 20, 100)
		close(gate)
		if !<-found {
			t.Error("the read lost its blob")
		}
	})
}
