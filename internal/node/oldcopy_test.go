package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/verify/knownbug"
)

// In each of these node 0 stops cleanly, is copied, and goes on with node 2. It then returns on the copy, beside node 1.

func (s *stage) oldCopyIsNotServed(c *copier) {
	s.t.Helper()
	c.putBack(0)
	s.Restart(0)
	s.Restart(1)
	if refused := c.refuses(s, 1); c.ofVolumes {
		knownbug.Open(s.t, "old-copy-passes-on-its-note", refused, "after a later commit was acknowledged, the copy was served")
	}
}

func TestADiskThatIsPutBackWithItsNoteFileIsNoticed(t *testing.T) {
	playWithCopies(t, 3, nil, func(s *stage, c *copier) {
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.Stop(1)
		s.Stop(0)
		disk, note := s.copyOfDisk(0), slices.Clone(c.memory[0]())
		s.Restart(0)
		s.on(2, "sleep 5s", "owner put plan 2 => accepted v2")
		s.Stop(0)
		s.Stop(2)
		s.Crash(0)
		s.Disks[0], c.noteFiles[0] = disk, note
		s.oldCopyIsNotServed(c)
	})
}

func TestAnOldCopyBesideAnEmptyHostIsNoticedAfterARebootOfAll(t *testing.T) {
	playWithCopies(t, 3, keyed, func(s *stage, c *copier) {
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.shutDown(0, 1, 2)
		old := s.copyOfDisk(0)
		s.Restart(0)
		s.Restart(2)
		s.on(2, "sleep 5s", "owner put plan 2 => accepted v2")
		s.Crash(0, 1, 2)
		s.Disks[0] = old
		s.startHost(2, 2, vfs.NewMem(), withKey(8))
		s.oldCopyIsNotServed(c)
	})
}

func TestADeputyThatAVouchWentAroundConfirmsNoOldCopy(t *testing.T) {
	playWithCopies(t, 3, keyed, func(s *stage, c *copier) {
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
		s.oldCopyIsNotServed(c)
	})
}
