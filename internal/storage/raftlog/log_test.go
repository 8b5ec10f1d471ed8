package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"readgate/internal/core/cluster"
	"readgate/internal/core/rejoin"
	"readgate/internal/storage/pebbledb"
)

// cacheBytes is small enough that a few dozen entries leave memory.
const cacheBytes = 64 << 10

func env(disk vfs.FS) pebbledb.Env {
	return pebbledb.Env{FS: disk, Dir: "/log", Logger: slog.New(slog.DiscardHandler), Fatal: func(err error) { panic(err) }}
}

func mustOpen(t rapid.TB, disk vfs.FS) *Log {
	t.Helper()
	l, err := Open(env(disk), cacheBytes)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func appendDurably(l *Log, entries []*pb.Entry, state *pb.HardState) {
	done := make(chan struct{})
	l.Append(nil, entries, state, func() { close(done) })
	<-done
}

func entry(index, term uint64, size int) *pb.Entry {
	return &pb.Entry{Index: &index, Term: &term, Data: fmt.Appendf(make([]byte, size), "%d.%d", index, term)}
}

func snapshotAt(index, term uint64) *pb.Snapshot {
	return pb.EnsureSnapshot(&pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &index, Term: &term}})
}

// promises spells out what a member may not forget once it has acknowledged it.
func promises(s raft.Storage) string {
	hard, _, _ := s.InitialState()
	first, _ := s.FirstIndex()
	last, _ := s.LastIndex()
	var out strings.Builder
	fmt.Fprintf(&out, "term %d, vote %d, from %d:", hard.GetTerm(), hard.GetVote(), first)
	for i := first - 1; i <= last; i++ {
		term, err := s.Term(i)
		fmt.Fprint(&out, " ", term, err)
	}
	return out.String()
}

// A twin makes the same changes to a Log and to Raft's own MemoryStorage.
type twin struct {
	disk   *vfs.MemFS
	log    *Log
	memory *raft.MemoryStorage

	term, vote, commit uint64
	// states has the promises after each change. The disk has reached states[acknowledged].
	states       []string
	acknowledged *atomic.Int64
}

func (w *twin) bounds() (first, last uint64) {
	first, _ = w.memory.FirstIndex()
	last, _ = w.memory.LastIndex()
	return first, last
}

func (w *twin) store(t *rapid.T, snapshot *pb.Snapshot, entries []*pb.Entry, promise bool) {
	hard := &pb.HardState{Term: new(w.term), Vote: new(w.vote), Commit: new(w.commit)}
	err := w.memory.SetHardState(hard)
	if snapshot != nil {
		err = errors.Join(err, w.memory.ApplySnapshot(snapshot))
	}
	if err = errors.Join(err, w.memory.Append(entries)); err != nil {
		t.Fatal(err)
	}
	w.states = append(w.states, promises(w.memory))
	state, acknowledged, done := int64(len(w.states)-1), w.acknowledged, make(chan struct{})
	w.log.Append(snapshot, entries, hard, func() {
		if promise {
			acknowledged.Store(state)
		}
		close(done)
	})
	if rapid.Bool().Draw(t, "wait") {
		<-done
	}
}

func (w *twin) append(t *rapid.T) {
	_, last := w.bounds()
	from := last + 1
	if rapid.IntRange(0, 3).Draw(t, "new leader") == 0 {
		w.term, from = w.term+1, rapid.Uint64Range(w.commit+1, last+1).Draw(t, "from")
	}
	var entries []*pb.Entry
	for i := range rapid.Uint64Range(1, 5).Draw(t, "entries") {
		entries = append(entries, entry(from+i, w.term, rapid.SampledFrom([]int{0, 9000}).Draw(t, "bytes")))
	}
	w.store(t, nil, entries, true)
}

func (w *twin) compact(t *rapid.T) {
	first, _ := w.bounds()
	if first > w.commit {
		t.Skip()
	}
	index := rapid.Uint64Range(first, w.commit).Draw(t, "index")
	term, _ := w.memory.Term(index)
	w.log.Compact(snapshotAt(index, term))
	if now, _ := w.log.FirstIndex(); now != first { // it may decline while the entries are on their way
		if err := w.memory.Compact(index); err != nil {
			t.Fatal(err)
		}
		w.states = append(w.states, promises(w.memory))
	}
}

func (w *twin) crash(t *rapid.T) {
	least := w.acknowledged.Load()
	w.disk = w.disk.CrashClone(vfs.CrashCloneCfg{})
	if err := w.log.Close(); err != nil {
		t.Fatal(err)
	}
	w.log = mustOpen(t, w.disk)
	found := promises(w.log)
	if !slices.Contains(w.states[least:], found) {
		t.Fatalf("the disk has %q, which is none of %q", found, w.states[least:])
	}

	hard, _, _ := w.log.InitialState()
	snapshot, _ := w.log.Snapshot()
	first, last := snapshot.GetMetadata().GetIndex()+1, w.log.Standing().LastIndex
	if hard.GetCommit() < first-1 || hard.GetCommit() > last {
		t.Fatalf("the commit index is %d in a log from %d to %d", hard.GetCommit(), first, last)
	}
	entries, err := w.log.Entries(first, last+1, math.MaxUint64)
	for _, e := range entries {
		if !strings.HasSuffix(string(e.GetData()), fmt.Sprintf("%d.%d", e.GetIndex(), e.GetTerm())) {
			t.Fatalf("entry %d has another's data", e.GetIndex())
		}
	}
	if w.memory = raft.NewMemoryStorage(); first > 1 {
		err = errors.Join(err, w.memory.ApplySnapshot(snapshot))
	}
	if err = errors.Join(err, w.memory.SetHardState(hard), w.memory.Append(entries)); err != nil {
		t.Fatal(err)
	}
	w.term, w.vote, w.commit = hard.GetTerm(), hard.GetVote(), hard.GetCommit()
	w.states, w.acknowledged = []string{found}, new(atomic.Int64)
}

func (w *twin) check(t *rapid.T) {
	if got, want := promises(w.log), promises(w.memory); got != want {
		t.Fatalf("got %s, want %s", got, want)
	}
	first, last := w.bounds()
	if _, err := w.log.Entries(first-1, last+1, math.MaxUint64); !errors.Is(err, raft.ErrCompacted) {
		t.Fatalf("before the first entry: %v", err)
	}
	if _, err := w.log.Term(last + 1); !errors.Is(err, raft.ErrUnavailable) {
		t.Fatalf("after the last: %v", err)
	}
	if first > last {
		return
	}
	lo := rapid.Uint64Range(first, last).Draw(t, "lo")
	hi := rapid.Uint64Range(lo+1, last+1).Draw(t, "hi")
	// No sum of entries comes near these, so it does not matter how an entry is measured.
	maxBytes := rapid.SampledFrom([]uint64{0, 22_000, math.MaxUint64}).Draw(t, "maxBytes")
	got, err := w.log.Entries(lo, hi, maxBytes)
	want, _ := w.memory.Entries(lo, hi, maxBytes)
	if err != nil || !slices.EqualFunc(got, want, func(a, b *pb.Entry) bool { return proto.Equal(a, b) }) {
		t.Fatalf("got %d entries and %v, want %d", len(got), err, len(want))
	}
}

func TestLogAgreesWithMemoryStorageThroughCrashes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &twin{disk: vfs.NewCrashableMem(), memory: raft.NewMemoryStorage(), acknowledged: new(atomic.Int64)}
		w.log, w.states = mustOpen(t, w.disk), []string{promises(w.memory)}
		defer func() { w.log.Close() }()
		vote := func(t *rapid.T) {
			w.term, w.vote = w.term+1, rapid.Uint64Range(0, 3).Draw(t, "vote")
			w.store(t, nil, nil, true)
		}
		vote(t)
		t.Repeat(map[string]func(*rapid.T){
			"": w.check, "append": w.append, "append again": w.append, "vote": vote, "compact": w.compact, "crash": w.crash,
			"commit": func(t *rapid.T) {
				_, last := w.bounds()
				w.commit = last - rapid.Uint64Range(0, last-w.commit).Draw(t, "uncommitted")
				w.store(t, nil, nil, false)
			},
			"snapshot": func(t *rapid.T) {
				w.term, w.commit = w.term+1, w.commit+rapid.Uint64Range(1, 20).Draw(t, "ahead")
				w.store(t, snapshotAt(w.commit, w.term), nil, true)
			},
		})
	})
}

func TestMemberIDGenerationsAndContactsSurviveACrash(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, disk)
	defer l.Close()
	l.TakeMemberID(8, 3, []cluster.MemberID{7})
	l.SetContacts([]string{"a", "b"})
	l.Remember(1, Generation{Epoch: 2, Syncs: 5})
	l.Remember(1, Generation{Epoch: 1, Syncs: 99}) // old news
	l.Resume(7, 4)
	appendDurably(l, []*pb.Entry{entry(1, 4, 0)}, nil)
	told := l.Standing()

	after := mustOpen(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	defer after.Close()
	if got := after.Standing(); got != told || !slices.Equal(after.MemberIDs(), []cluster.MemberID{8, 7}) || !(Generation{Epoch: 3}).Before(got.Generation) {
		t.Errorf("peers were told %+v, and the disk has %+v", told, got)
	}
	if hard, _, _ := after.InitialState(); hard.GetTerm() != 4 || hard.GetVote() != 7 {
		t.Errorf("it could vote again in term 4: %v", hard)
	}
	if got := after.Remembered()[cluster.NodeID(1)]; got != (Generation{Epoch: 2, Syncs: 5}) || !slices.Equal(after.Contacts(), []string{"a", "b"}) {
		t.Errorf("it remembers %+v and %v", got, after.Contacts())
	}
}

func TestLogWithAHoleIsDamaged(t *testing.T) {
	disk := vfs.NewMem()
	l := mustOpen(t, disk)
	for index := range uint64(3) {
		appendDurably(l, []*pb.Entry{entry(index+1, 1, 0)}, nil)
	}
	names, listErr := disk.List("/log")
	segment, err := disk.OpenReadWrite("/log/"+slices.Max(names), vfs.WriteCategoryUnspecified)
	if err := errors.Join(listErr, err, l.Close()); err != nil {
		t.Fatal(err)
	}
	contents, readErr := io.ReadAll(segment)
	_, err = segment.WriteAt([]byte("?"), int64(bytes.Index(contents, []byte("2.1"))))
	if err := errors.Join(readErr, err, segment.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(env(disk), cacheBytes); !errors.Is(err, pebbledb.ErrDamaged) {
		t.Fatal(err)
	}
}

func TestDiscardFreesTheDiskAndGivesUpTheMemberIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		l := mustOpen(t, disk)
		defer l.Close()
		l.TakeMemberID(8, 3, []cluster.MemberID{7})
		for i := range uint64(300) {
			appendDurably(l, []*pb.Entry{entry(i+1, 1, 9000)}, &pb.HardState{Term: new(uint64(1)), Commit: &i})
		}
		l.Compact(snapshotAt(5, 1))
		synctest.Wait()
		successors := rejoin.VoterSet{At: rejoin.Entry{Term: 1, Index: 400}, Members: []cluster.MemberID{9}}
		before, generation := l.records.blobs.DiskBytes(), l.Standing().Generation
		if !l.Discard(successors) || l.Discard(successors) {
			t.Error("it should discard once")
		}
		time.Sleep(time.Minute)
		if left := l.records.blobs.DiskBytes(); left > 5*cacheBytes || l.Bytes() != 0 {
			t.Errorf("%d of %d bytes are left on disk, and %d in the log", left, before, l.Bytes())
		}

		after := mustOpen(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		defer after.Close()
		hard, _, _ := after.InitialState()
		if s := after.Standing(); s.LastIndex != 0 || hard.GetCommit() != 0 || s.Generation.Before(generation) || !slices.Equal(after.MemberIDs(), []cluster.MemberID{0}) {
			t.Errorf("after a crash it has %+v, %v and the seats %v", s, hard, after.MemberIDs())
		}
		if got := after.Successors(); got.At != successors.At || !slices.Equal(got.Members, successors.Members) {
			t.Errorf("it has forgotten who does without it: %+v", got)
		}
	})
}

func TestDiskBytesCountsThePaddingOfSmallEntries(t *testing.T) {
	l := mustOpen(t, vfs.NewMem())
	defer l.Close()
	for index := range uint64(2000) {
		appendDurably(l, []*pb.Entry{entry(index+1, 1, 100)}, nil)
	}
	if disk := l.records.blobs.DiskBytes(); disk > l.DiskBytes()+5*cacheBytes {
		t.Errorf("a log of %d bytes takes %d on disk", l.DiskBytes(), disk)
	}
}

func TestALongLogIsDroppedALittleAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, err := Open(env(vfs.NewMem()), 1<<20)
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		var last uint64
		grow := func(entries int) {
			for range entries {
				last++
				appendDurably(l, []*pb.Entry{entry(last, 1, 10)}, &pb.HardState{Term: new(uint64(1)), Commit: &last})
			}
			synctest.Wait()
		}
		grow(4 * deletesPerAppend)
		full := l.records.blobs.DiskBytes()
		l.Compact(snapshotAt(last-1, 1))
		if synctest.Wait(); len(l.records.blobs.IDs()) < 3*deletesPerAppend {
			t.Error("one write deleted more than its share of the records")
		}
		if grow(4); len(l.records.blobs.IDs()) > 10 || l.records.blobs.DiskBytes() < full*3/4 {
			t.Error("the records should have gone by now, and their files not yet")
		}
		if time.Sleep(time.Second); l.records.blobs.DiskBytes() > full/3 {
			t.Error("the files are still there")
		}
	})
}

func TestKeptFilesThatArePastTheirSizeDoNotCountAsTheLogs(t *testing.T) {
	const segment, oversized = 64 << 10, 72 << 10
	if counted := withoutSlack(5*oversized, segment); counted != 0 {
		t.Errorf("five files count for %d bytes", counted)
	}
	if counted := withoutSlack(6*segment, segment); counted != segment {
		t.Errorf("a sixth counts for %d bytes", counted)
	}
}
