package node_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/storage/raftlog"
	"readgate/internal/verify/knownbug"
)

// In each of these node 0 stops cleanly, is copied, and goes on with node 2. It then returns on the copy, beside node 1.

func (s *stage) oldCopyIsNotServed() {
	s.t.Helper()
	s.Restart(0)
	s.Restart(1)
	got := s.Do("auditor get plan within=20s node=1")
	knownbug.Open(s.t, "old-copy-passes-on-its-note", got == "unavailable", "after a later commit was acknowledged, a read got %s", got)
}

// A note file has the bytes that a host keeps in memory.
func TestADiskThatIsPutBackWithItsNoteFileIsNoticed(t *testing.T) {
	var notes [3][raftlog.NoteBytes]byte
	inFiles := func(cfg *node.Config) { cfg.Note = func() []byte { return notes[cfg.ID][:] } }
	play(t, nodetest.Options{Nodes: 3, Configure: inFiles}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.Stop(1)
		s.Stop(0)
		disk, note := s.copyOfDisk(0), notes[0]
		s.Restart(0)
		s.on(2, "sleep 5s", "owner put plan 2 => accepted v2")
		s.Stop(0)
		s.Stop(2)
		s.Disks[0], notes[0] = disk, note
		s.oldCopyIsNotServed()
	})
}

func TestAnOldCopyBesideAnEmptyHostIsNoticedAfterARebootOfAll(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3, Configure: keyed}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.shutDown(0, 1, 2)
		old := s.copyOfDisk(0)
		s.Restart(0)
		s.Restart(2)
		s.on(2, "sleep 5s", "owner put plan 2 => accepted v2")
		s.Crash(0, 1, 2)
		s.Disks[0] = old
		s.startHost(2, 2, vfs.NewMem(), withKey(8))
		s.oldCopyIsNotServed()
	})
}

func TestADeputyThatAVouchWentAroundConfirmsNoOldCopy(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3, Configure: keyed}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.Kill(2)
		time.Sleep(5 * time.Second)
		s.evict(0)
		old := s.copyOfDisk(0)
		s.Kill(1)
		s.Restart(0)
		s.Restart(2)
		time.Sleep(5 * time.Second)
		s.must(s.vouch(0, 0))
		s.on(0, "sleep 5s", "owner reset => done", "owner get plan => v2 1", "owner put plan 2 => accepted v3") // v2 is the floor
		s.Crash(0, 2)
		s.Disks[0] = old
		s.oldCopyIsNotServed()
	})
}
