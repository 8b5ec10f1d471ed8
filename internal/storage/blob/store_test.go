package blob

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate"
)

const testDir = "node/blobs"

func open(t *testing.T, fs vfs.FS, segmentBytes int64) *Store {
	t.Helper()
	s, err := Open(Options{FS: fs, Dir: testDir, SegmentBytes: segmentBytes, Fatal: func(err error) { t.Error(err) }})
	check(t, err)
	t.Cleanup(func() { check(t, s.Close()) })
	return s
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func testID(n int) ID {
	return ID{Shard: readgate.ID{byte(n)}, Born: time.Duration(-n), Nonce: uint64(n)}
}

// body returns the bytes that an ID stands for.
func body(id ID) []byte {
	data := make([]byte, id.Nonce*7919%3000)
	_, _ = rand.NewChaCha8([32]byte{byte(id.Nonce), byte(id.Nonce >> 8)}).Read(data)
	return data
}

func start(s *Store, id ID, data []byte) <-chan error {
	done := make(chan error, 1)
	s.Put(id, data, func(err error) { done <- err })
	return done
}

// put stores the blobs numbered from up to to.
func put(t *testing.T, s *Store, from, to int) {
	t.Helper()
	var answers []<-chan error
	for n := from; n < to; n++ {
		answers = append(answers, start(s, testID(n), body(testID(n))))
	}
	for _, done := range answers {
		check(t, <-done)
	}
}

// holds reports whether s has the blob. Wrong bytes fail the test.
func holds(t *testing.T, s *Store, id ID) bool {
	t.Helper()
	got, err := s.Get(id)
	if errors.Is(err, ErrNotFound) {
		return false
	}
	if err != nil || !bytes.Equal(got, body(id)) {
		t.Errorf("blob %d: wrong bytes or %v", id.Nonce, err)
	}
	return true
}

func TestPutGetDelete(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs, 0)
	bodies := [][]byte{{}, []byte("x"), bytes.Repeat([]byte("y"), readgate.MaxShardBytes)}
	for n, data := range bodies {
		check(t, <-start(s, testID(n), data))
	}
	if err := <-start(s, testID(9), make([]byte, maxWaitingBytes+1)); !errors.Is(err, ErrTooLarge) {
		t.Errorf("an oversized blob: %v", err)
	}
	check(t, s.Close())
	if err := <-start(s, testID(9), nil); !errors.Is(err, ErrClosed) {
		t.Errorf("a put after Close: %v", err)
	}

	s = open(t, fs, 0)
	if got, want := s.DiskBytes(), filesBytes(t, fs); got != want {
		t.Errorf("DiskBytes is %d, the files take %d", got, want)
	}
	for n, data := range bodies {
		if ids := s.IDs(); len(ids) != len(bodies)-n || !slices.Contains(ids, testID(n)) {
			t.Errorf("IDs before deleting %d: %v", n, ids)
		}
		if got, err := s.Get(testID(n)); err != nil || !bytes.Equal(got, data) {
			t.Errorf("blob %d: %d bytes, %v", n, len(got), err)
		}
		if s.Delete(testID(n)); s.Has(testID(n)) || holds(t, s, testID(n)) {
			t.Errorf("blob %d outlived its Delete", n)
		}
	}
}

func files(t *testing.T, fs vfs.FS, suffix string) (paths []string) {
	t.Helper()
	names, err := fs.List(testDir)
	check(t, err)
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, fs.PathJoin(testDir, name))
		}
	}
	return paths
}

func filesBytes(t *testing.T, fs vfs.FS) (n int64) {
	t.Helper()
	for _, path := range files(t, fs, "") {
		info, err := fs.Stat(path)
		check(t, err)
		n += info.Size()
	}
	return n
}

// watch calls f before each operation that changes fs. An error fails the operation.
func watch(fs vfs.FS, f func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		return f(op)
	}))
}

// stalled returns a store whose writer is stuck in the sync of blob 0 until resume.
func stalled(t *testing.T) (s *Store, first <-chan error, resume func()) {
	gate := make(chan struct{})
	s = open(t, watch(vfs.NewMem(), func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			<-gate
		}
		return nil
	}), 0)
	first = start(s, testID(0), nil)
	synctest.Wait()
	return s, first, func() { close(gate) }
}

func TestNothingIsVouchedForBeforeItsSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, first, resume := stalled(t)
		again := start(s, testID(0), nil)
		if len(first)+len(again) > 0 || s.Has(testID(0)) {
			t.Error("the blob counts before its sync")
		}
		resume()
		check(t, errors.Join(<-first, <-again))
		before := s.DiskBytes()
		if check(t, <-start(s, testID(0), nil)); !s.Has(testID(0)) || s.DiskBytes() != before {
			t.Error("a repeated put lost the blob or wrote it again")
		}
	})
}

func TestTheLastOfPutAndDeleteWins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, first, resume := stalled(t)
		s.Delete(testID(0))
		second := start(s, testID(1), nil)
		s.Delete(testID(1))
		again := start(s, testID(1), nil)
		resume()
		check(t, errors.Join(<-first, <-second, <-again))
		if ids := s.IDs(); !slices.Equal(ids, []ID{testID(1)}) {
			t.Errorf("stored: %v", ids)
		}
	})
}

func TestAFullQueueRefusesAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, last, resume := stalled(t)
		for n := 1; n < maxWaitingPuts; n++ {
			last = start(s, testID(n), nil)
		}
		refused := <-start(s, testID(-1), nil)
		resume()
		if !errors.Is(refused, ErrBusy) {
			t.Errorf("one put too many: %v", refused)
		}
		check(t, <-last)
		check(t, <-start(s, testID(-1), nil))
	})
}

func TestSyncsAreImmediateWhenIdleAndRationedUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncs atomic.Int64
		s := open(t, watch(vfs.NewMem(), func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				syncs.Add(1)
			}
			return nil
		}), 0)
		began := time.Now() // on the bubble's clock
		if put(t, s, 0, 1); time.Since(began) > 0 {
			t.Error("an idle store waited")
		}
		for n := range 1000 {
			start(s, testID(n), nil)
			time.Sleep(syncInterval / 10)
		}
		time.Sleep(syncInterval)
		if synctest.Wait(); syncs.Load() > 101+syncBurst || len(s.IDs()) != 1000 {
			t.Errorf("%d syncs stored %d blobs", syncs.Load(), len(s.IDs()))
		}
	})
}

func TestSyncsKeepPaceWithTheNodesTick(t *testing.T) {
	for tick, want := range map[time.Duration]time.Duration{
		0: syncInterval, 250 * time.Microsecond: minSyncInterval, 3 * time.Millisecond: 9 * time.Millisecond, 10 * time.Millisecond: maxSyncInterval,
	} {
		synctest.Test(t, func(t *testing.T) {
			s, err := Open(Options{FS: vfs.NewMem(), Dir: testDir, Tick: func() time.Duration { return tick }})
			check(t, err)
			for n := range syncBurst {
				put(t, s, n, n+1)
			}
			began := time.Now() // on the bubble's clock
			if put(t, s, syncBurst, syncBurst+1); time.Since(began) != want {
				t.Errorf("with a tick of %v a put waited for %v", tick, time.Since(began))
			}
			check(t, s.Close())
		})
	}
}

func TestCloseAnswersWaitingPuts(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, fs, 8<<10)
	var answers []<-chan error
	for n := range 100 {
		answers = append(answers, start(s, testID(n), body(testID(n))))
	}
	check(t, s.Close())
	s = open(t, fs.CrashClone(vfs.CrashCloneCfg{}), 8<<10)
	for n, done := range answers {
		if len(done) != 1 || <-done != nil || !holds(t, s, testID(n)) {
			t.Errorf("blob %d was not answered and kept", n)
		}
	}
}

func TestChurnKeepsTheDiskBoundedAndReadsRight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentBytes, live, batch = 64 << 10, 2000, 50
		fs := vfs.NewMem()
		s := open(t, fs, segmentBytes)
		rng := rand.New(rand.NewPCG(2, 2))
		put(t, s, 0, live)
		// Blob 0 up to batch stay for good, and are read as they are moved about.
		var readers sync.WaitGroup
		for n := live; n < 6*live; n += batch {
			readers.Go(func() {
				for i := range batch {
					if !holds(t, s, testID(i)) {
						t.Errorf("blob %d is lost", i)
					}
				}
			})
			put(t, s, n, n+batch)
			ids := slices.DeleteFunc(s.IDs(), func(id ID) bool { return id.Nonce < batch })
			for _, i := range rng.Perm(len(ids))[:batch] {
				s.Delete(ids[i])
			}
		}
		readers.Wait()
		time.Sleep(time.Minute)
		liveBytes := int64(0)
		for _, id := range s.IDs() {
			if holds(t, s, id) {
				liveBytes += headerBytes + int64(len(body(id)))
			}
		}
		disk := filesBytes(t, fs)
		if len(s.IDs()) != live || disk != s.DiskBytes() || disk > liveBytes*16/10+4*segmentBytes {
			t.Errorf("%d blobs of %d bytes take %d; DiskBytes says %d", len(s.IDs()), liveBytes, disk, s.DiskBytes())
		}
	})
}

func TestAnUnknownFormatIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	check(t, fs.MkdirAll(testDir, 0o700))
	f, err := fs.Create(testDir+"/v2-1.segment", vfs.WriteCategoryUnspecified)
	check(t, errors.Join(err, f.Close()))
	if _, err := Open(Options{FS: fs, Dir: testDir}); err == nil || !strings.Contains(err.Error(), "v2-1.segment") {
		t.Errorf("Open: %v", err)
	}
}

func TestIDsMissesNoBlobThatIsMovedMeanwhile(t *testing.T) {
	const blobs = 5000
	s := open(t, vfs.NewMem(), 0)
	put(t, s, 0, blobs)
	listed := make(chan []ID)
	for range 20 {
		go func() { listed <- s.IDs() }()
		for i := range blobs {
			s.mu.Lock()
			s.place(digestOf(testID(i)), s.blobs.get(digestOf(testID(i))).location())
			s.mu.Unlock()
		}
		ids := map[ID]bool{}
		for _, id := range <-listed {
			ids[id] = true
		}
		if len(ids) != blobs {
			t.Fatalf("%d of %d were listed", len(ids), blobs)
		}
	}
}

func TestCompactionWaitsWhileThereIsRoomAndWork(t *testing.T) {
	for name, end := range map[string]func(*Store){
		"the disk fills":       func(s *Store) { s.NoteFreeBytes(0) },
		"the store goes quiet": func(s *Store) { time.Sleep(2 * quietAfter); s.NoteFreeBytes(1 << 40) },
	} {
		synctest.Test(t, func(t *testing.T) {
			s := open(t, vfs.NewMem(), 16<<10)
			put(t, s, 0, 1000)
			s.NoteFreeBytes(1 << 40)
			synctest.Wait()
			whole := s.DiskBytes()
			for n := 0; n < 1000; n += 2 {
				s.Delete(testID(n))
			}
			if time.Sleep(time.Second); s.DiskBytes() != whole {
				t.Errorf("with room, %d bytes became %d", whole, s.DiskBytes())
			}
			end(s)
			if time.Sleep(time.Minute); s.DiskBytes() > whole*8/10 {
				t.Errorf("after %s, %d bytes of %d are left", name, s.DiskBytes(), whole)
			}
		})
	}
}

func TestATightDiskGetsBackWhatWasDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, vfs.NewMem(), 256<<10)
		const blobs = 1000
		for n := range blobs {
			if err := s.Write(testID(n), make([]byte, 8000)); err != nil {
				t.Fatal(err)
			}
		}
		whole := s.DiskBytes()
		for n := 0; n < blobs; n += 4 {
			s.Delete(testID(n))
		}
		s.NoteFreeBytes(1 << 20)
		s.NoteTight(true)
		if time.Sleep(time.Minute); s.DiskBytes() > whole*8/10 {
			t.Errorf("%d bytes of %d are left", s.DiskBytes(), whole)
		}
		numbers := func() []uint32 {
			s.mu.Lock()
			defer s.mu.Unlock()
			return slices.Sorted(maps.Keys(s.segments))
		}
		settled := numbers()
		s.NoteTight(true)
		if time.Sleep(time.Minute); !slices.Equal(settled, numbers()) {
			t.Error("the compaction does not end")
		}
		for n := range blobs {
			if s.Has(testID(n)) != (n%4 != 0) {
				t.Fatalf("whether it has blob %d is wrong", n)
			}
		}
	})
}

func TestAFullDiskBeginsOnlyTheCompactionsThatFit(t *testing.T) {
	for name, makeRoom := range map[string]func(*Store){
		"a larger reserve": func(s *Store) { s.NoteReserve(200 << 10); s.NoteTight(true) },
		"free space":       func(s *Store) { s.NoteFreeBytes(1 << 40); s.NoteTight(false) },
	} {
		synctest.Test(t, func(t *testing.T) {
			s := open(t, vfs.NewMem(), 256<<10)
			const blobs = 300
			for n := range blobs {
				check(t, s.Write(testID(n), make([]byte, 8000)))
			}
			s.NoteFreeBytes(0)
			s.NoteReserve(50 << 10)
			s.NoteTight(true)
			time.Sleep(time.Minute)
			sealedBytes := func() int64 {
				s.mu.Lock()
				defer s.mu.Unlock()
				return s.sealedBytes
			}
			whole := sealedBytes()
			for n := 0; n < blobs; n += 2 {
				s.Delete(testID(n))
			}
			if time.Sleep(time.Minute); sealedBytes() != whole {
				t.Errorf("with no room for a segment's copies, %d bytes became %d", whole, sealedBytes())
			}
			makeRoom(s)
			if time.Sleep(time.Minute); sealedBytes() > whole*9/10 {
				t.Errorf("with %s, %d bytes of %d are left", name, sealedBytes(), whole)
			}
		})
	}
}

// Such a segment is the sparsest, but only for its padding.
func TestATinySegmentDoesNotStopTheCompactionOfATightDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blobs = 1000
		files := vfs.NewMem()
		s := open(t, files, 256<<10)
		if err := errors.Join(s.Write(testID(blobs), make([]byte, 100)), s.Close()); err != nil {
			t.Fatal(err)
		}
		s = open(t, files, 256<<10)
		for n := range blobs {
			if err := s.Write(testID(n), make([]byte, 8000)); err != nil {
				t.Fatal(err)
			}
		}
		whole := s.DiskBytes()
		for n := 0; n < blobs; n += 4 {
			s.Delete(testID(n))
		}
		s.NoteFreeBytes(1 << 20)
		s.NoteTight(true)
		if time.Sleep(time.Minute); s.DiskBytes() > whole*8/10 {
			t.Errorf("%d bytes of %d are left", s.DiskBytes(), whole)
		}
	})
}
