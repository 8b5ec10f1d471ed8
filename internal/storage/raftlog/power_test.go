package raftlog

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"readgate/internal/core/rejoin"
	"readgate/internal/storage/pebbledb"
)

// contents spells out a log's promises, and the end of each entry's data.
func contents(t *testing.T, l *Log) string {
	t.Helper()
	first, _ := l.FirstIndex()
	entries, err := l.Entries(first, l.Standing().LastIndex+1, math.MaxUint64)
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	for _, e := range entries {
		fmt.Fprintf(&out, " %d:%s", len(e.GetData()), strings.TrimLeft(string(e.GetData()), "\x00"))
	}
	return promises(l) + out.String()
}

func contentsOnDisk(t *testing.T, disk vfs.FS) string {
	t.Helper()
	l := mustOpen(t, disk)
	defer l.Close()
	return contents(t, l)
}

func loseUnsynced(disk *vfs.MemFS, survivingPercent int, seed uint64) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survivingPercent, RNG: rand.New(rand.NewPCG(seed, 0))})
}

// everyChange has each kind of change, and enough of them that files are used again.
func everyChange() (changes []func(*Log)) {
	write := func(term, from, to uint64) {
		for index := from; index <= to; index += 2 {
			entries := []*pb.Entry{entry(index, term, 9000), entry(index+1, term, 5000)}
			changes = append(changes, func(l *Log) { l.Append(nil, entries, &pb.HardState{Term: &term, Commit: &from}, func() {}) })
		}
	}
	compact := func(index, term uint64) {
		changes = append(changes, func(l *Log) { l.Compact(snapshotAt(index, term)) })
	}
	install := func(index, term uint64) {
		changes = append(changes, func(l *Log) {
			l.Append(snapshotAt(index, term), nil, &pb.HardState{Term: &term, Commit: &index}, func() {})
		})
	}
	write(1, 1, 14)
	write(2, 10, 11) // a new leader cuts the log short
	compact(9, 1)
	write(2, 12, 25)
	install(20, 3) // with entries beyond it, which go
	write(3, 21, 30)
	changes = append(changes, func(l *Log) { l.Discard(rejoin.VoterSet{}) })
	write(4, 1, 12)
	write(4, 13, 14)
	compact(13, 4)
	write(5, 15, 22)
	return changes
}

// runUntilStopped makes changes on a disk that takes only so many operations. It returns the
// last contents that were durable, those that were being stored, and whether the disk stopped.
func runUntilStopped(t *testing.T, disk vfs.FS, operations int64) (durable, tried string, stopped bool) {
	var left atomic.Int64
	var failed atomic.Bool
	left.Store(math.MaxInt64)
	e := env(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileClose && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && left.Add(-1) < 0 {
			return errorfs.ErrInjected
		}
		return nil
	})))
	e.Fatal = func(error) { failed.Store(true) }
	l, err := Open(e, cacheBytes)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	reference := mustOpen(t, vfs.NewMem())
	defer reference.Close()
	left.Store(operations)
	durable = contents(t, reference)
	for _, change := range everyChange() {
		change(reference)
		change(l)
		synctest.Wait()
		if tried = contents(t, reference); failed.Load() {
			return durable, tried, true
		}
		durable = tried
	}
	return durable, tried, left.Swap(0) < 0
}

func TestLogOutlivesAStopBeforeEachDiskOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for operations, stopped := uint64(0), true; stopped; operations++ {
			var durable, tried string
			disk := vfs.NewCrashableMem()
			durable, tried, stopped = runUntilStopped(t, disk, int64(operations))
			check := func(how, found string) {
				if found != durable && found != tried {
					t.Fatalf("%s after %d operations left\n%s, not\n%s or\n%s", how, operations, found, durable, tried)
				}
			}
			for _, percent := range []int{0, 50, 90} {
				check("a power loss", contentsOnDisk(t, loseUnsynced(disk, percent, operations)))
			}

			// What a start finds after a kill it may vouch for, though nobody had synced it.
			l := mustOpen(t, disk)
			found := contents(t, l)
			check("a kill", found)
			if later := contentsOnDisk(t, loseUnsynced(disk, 0, 0)); later != found {
				t.Fatalf("a kill after %d operations left\n%s, and a power loss then\n%s", operations, found, later)
			}
			if err := l.Close(); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestALogThatIsCutStaysInTheSameFewFiles(t *testing.T) {
	const incarnations = 5 // which fill some seventy segments
	synctest.Test(t, func(t *testing.T) {
		var removed atomic.Int64
		disk := vfs.NewMem()
		watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, ".segment") {
				removed.Add(1)
			}
			return nil
		}))
		for incarnation := range uint64(incarnations) {
			l := mustOpen(t, watched)
			for index := 200*incarnation + 1; index <= 200*(incarnation+1); index++ {
				appendDurably(l, []*pb.Entry{entry(index, 1, 3000)}, &pb.HardState{Term: new(uint64(1)), Commit: &index})
				if index%10 == 0 {
					l.Compact(snapshotAt(index-5, 1))
				}
				synctest.Wait()
				if bytes, kept := l.records.blobs.DiskBytes(), len(l.records.kept); bytes > 6*cacheBytes || kept > 20 {
					t.Fatalf("at entry %d it has %d records in %d bytes", index, kept, bytes)
				}
			}
			if err := l.Close(); err != nil {
				t.Fatal(err)
			}
		}
		if names, _ := disk.List("/log"); len(names) > 13 || removed.Load() > incarnations { // a start may find one spare too many
			t.Errorf("it removed %d segments, and has %v", removed.Load(), names)
		}
	})
}

func TestEntriesAreRightOrCompactedWhileTheLogIsCut(t *testing.T) {
	l := mustOpen(t, vfs.NewMem())
	defer l.Close()
	var reader sync.WaitGroup
	var finished atomic.Bool
	reader.Go(func() {
		for !finished.Load() {
			first, _ := l.FirstIndex()
			entries, _ := l.Entries(first, l.Standing().LastIndex+1, math.MaxUint64) // any error but ErrCompacted is fatal
			for i, e := range entries {
				if !strings.HasSuffix(string(e.GetData()), fmt.Sprintf("\x00%d.1", first+uint64(i))) {
					t.Errorf("entry %d came as entry %d", e.GetIndex(), first+uint64(i))
				}
			}
		}
	})
	for index := uint64(1); index <= 2000; index++ {
		appendDurably(l, []*pb.Entry{entry(index, 1, 9000)}, &pb.HardState{Term: new(uint64(1)), Commit: &index})
		if index > 30 {
			l.Compact(snapshotAt(index-30, 1))
		}
	}
	finished.Store(true)
	reader.Wait()
}

// After a crash the last segment has no index, so damage there shows only as a gap.
func TestDamageBeforeTheLastRecordIsNoticedAfterACrash(t *testing.T) {
	const records = 20
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, disk)
	defer l.Close()
	for index := uint64(1); index <= records; index++ {
		l.Remember(1, Generation{Syncs: index})
		appendDurably(l, []*pb.Entry{entry(index, 777, 9000)}, nil)
	}
	for index := 1; index < records; index++ {
		damaged := loseUnsynced(disk, 0, 0)
		garble(t, damaged, fmt.Sprintf("\x00%d.777", index))
		if _, err := Open(env(damaged), cacheBytes); !errors.Is(err, pebbledb.ErrDamaged) {
			t.Fatalf("damage to entry %d: %v", index, err)
		}
		next := mustOpen(t, vfs.NewMem())
		if err := errors.Join(next.Salvage(env(damaged)), next.Close()); err != nil || next.Remembered()[1].Syncs != records {
			t.Fatalf("damage to entry %d left %v of the peers: %v", index, next.Remembered(), err)
		}
	}
}

// garble damages some text wherever the log's files have it.
func garble(t *testing.T, disk vfs.FS, text string) {
	names, err := disk.List("/log")
	for _, name := range names {
		f, openErr := disk.OpenReadWrite("/log/"+name, vfs.WriteCategoryUnspecified)
		if openErr != nil {
			t.Fatal(openErr)
		}
		content, fileErr := io.ReadAll(f)
		if at := strings.Index(string(content), text); at >= 0 {
			_, fileErr = f.WriteAt([]byte("?"), int64(at))
		}
		err = errors.Join(err, fileErr, f.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestALogOpensOnlyOnceAtATime(t *testing.T) {
	disk := vfs.NewMem()
	l := mustOpen(t, disk)
	defer l.Close()
	if _, err := Open(env(disk), cacheBytes); err == nil {
		t.Error("it opened twice")
	}
}
