package raftlog

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"readgate/internal/core/cluster"
	"readgate/internal/core/rejoin"
)

// noteOn returns what a process that starts on a copy of a disk finds in some memory.
func noteOn(t *testing.T, disk *vfs.MemFS, memory []byte) *rejoin.Note {
	t.Helper()
	l := mustOpen(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	defer l.Close()
	return l.KeepNote(slices.Clone(memory))
}

func TestTheNoteIsWrittenBeforeAnAppendIsAcknowledged(t *testing.T) {
	disk, memory := vfs.NewCrashableMem(), make([]byte, NoteBytes)
	l := mustOpen(t, disk)
	defer l.Close()
	if note := l.KeepNote(memory); note != nil {
		t.Fatalf("blank memory says %+v", note)
	}
	l.Claim(rejoin.Claim{Covered: []cluster.MemberID{7}})
	acknowledged := make(chan []byte)
	l.Append(nil, []*pb.Entry{entry(1, 2, 0)}, &pb.HardState{Term: new(uint64(3))}, func() { acknowledged <- slices.Clone(memory) })
	note := noteOn(t, vfs.NewCrashableMem(), <-acknowledged)
	if want := (rejoin.Progress{Term: 3, Last: rejoin.Entry{Term: 2, Index: 1}}); note == nil || note.Written != want || !slices.Equal(note.Covered, []cluster.MemberID{7}) {
		t.Errorf("it says %+v", note)
	}
}

func TestAKillInTheMiddleOfANoteLeavesTheOneBefore(t *testing.T) {
	disk, memory := vfs.NewCrashableMem(), make([]byte, NoteBytes)
	l := mustOpen(t, disk)
	defer l.Close()
	l.KeepNote(memory)
	l.Claim(rejoin.Claim{Covered: []cluster.MemberID{7}})
	appendDurably(l, []*pb.Entry{entry(1, 1, 0)}, nil)
	appendDurably(l, []*pb.Entry{entry(2, 1, 0)}, nil)
	torn := slices.Clone(memory)
	appendDurably(l, []*pb.Entry{entry(3, 1, 0)}, nil)
	for i := range memory {
		if torn[i] == memory[i] {
			continue
		}
		if note := noteOn(t, disk, torn); note == nil || note.Written.Last.Index != 2 {
			t.Fatalf("with %d bytes written it says %+v", i, note)
		}
		torn[i] = memory[i]
	}
	if note := noteOn(t, disk, torn); note == nil || note.Written.Last.Index != 3 {
		t.Fatalf("in the end it says %+v", note)
	}

	appendDurably(l, []*pb.Entry{entry(4, 1, 0)}, nil)
	appendDurably(l, []*pb.Entry{entry(5, 1, 0)}, nil)
	if note := noteOn(t, disk, torn); len(note.Covered) > 0 || note.Forgot {
		t.Errorf("a log that has run without its note believes it: %+v", note)
	}
	if note := noteOn(t, disk, memory); len(note.Covered) == 0 {
		t.Fatalf("the current note says %+v", note)
	}
	RevokeNote(memory)
	if note := noteOn(t, disk, memory); len(note.Covered) > 0 || note.Written.Last.Index != 5 {
		t.Errorf("once revoked it says %+v", note)
	}
}

func TestALogContradictsOnlyWhatCannotBeInItsHistory(t *testing.T) {
	l := mustOpen(t, vfs.NewMem())
	defer l.Close()
	entries := []*pb.Entry{entry(1, 1, 0), entry(2, 2, 0), entry(3, 2, 0), entry(4, 3, 0), entry(5, 5, 0)}
	appendDurably(l, entries, &pb.HardState{Term: new(uint64(5)), Commit: new(uint64(4))})
	l.Compact(snapshotAt(2, 2))
	if first, _ := l.FirstIndex(); first != 3 {
		t.Fatalf("the log starts at %d", first)
	}
	at := func(term, index uint64, digest uint32) Landmark {
		return Landmark{rejoin.Entry{Term: term, Index: index}, digest}
	}
	for other, want := range map[Landmark]bool{
		{}:                             false,
		l.Standing().Committed:         false,
		at(1, 1, 9):                    false, // it has been cut
		at(3, 1, 9):                    true,
		at(2, 2, 9):                    false,
		at(2, 3, digestOf(entries[2])): false,
		at(2, 3, 0):                    false,
		at(2, 3, 9):                    true, // another leader had that term
		at(3, 3, 0):                    true,
		at(4, 5, 9):                    false, // its own entry there has not committed
		at(2, 9, 9):                    true,
	} {
		if l.Contradicts(other) != want {
			t.Errorf("%+v: want %t", other, want)
		}
	}
}

// The note may have been put back, and would then bound too little.
func TestANoteThatWasKeptElsewhereCountsOnlyWithItsOwnDisk(t *testing.T) {
	disk, kept := vfs.NewCrashableMem(), make([]byte, NoteBytes)
	l := mustOpen(t, disk)
	defer l.Close()
	l.KeepNote(kept)
	l.Claim(rejoin.Claim{Covered: []cluster.MemberID{7}, Tenure: 5})
	appendDurably(l, []*pb.Entry{entry(1, 1, 0)}, nil)
	older := disk.CrashClone(vfs.CrashCloneCfg{})
	appendDurably(l, []*pb.Entry{entry(2, 1, 0)}, nil)
	memory := make([]byte, NoteBytes)
	AdoptNote(memory, kept)
	if note := noteOn(t, disk, memory); len(note.Covered) == 0 || note.Tenure != 5 {
		t.Errorf("with its own disk it says %+v", note)
	}
	for name, other := range map[string]*vfs.MemFS{"older": older, "empty": vfs.NewCrashableMem()} {
		if note := noteOn(t, other, memory); len(note.Covered) > 0 || note.Tenure != 0 || note.Written.Last.Index != 2 {
			t.Errorf("with an %s disk it says %+v", name, note)
		}
		if note := noteOn(t, other, kept); len(note.Covered) == 0 {
			t.Errorf("with an %s disk, a note that never left its host says %+v", name, note)
		}
	}
}
