package faulttest

import (
	"os"
	"testing"
)

// What happens to a StatefulSet in ordinary times. Two of the three members have sound volumes in each.

func TestAPodRestartsWhileAnotherIsPending(t *testing.T) {
	s := startPods(t, 3, false)
	s.evict(2)
	s.misses(2)
	s.evict(1)
	s.schedule(1)
	s.serves()
}

func TestAPodReturnsAsAnotherGoesPending(t *testing.T) {
	s := startPods(t, 3, false)
	s.evict(2)
	s.misses(2)
	s.evict(1)
	s.schedule(2)
	s.serves()
}

func TestAllPodsAreEvictedAndOneVolumeIsLost(t *testing.T) {
	s := startPods(t, 3, false)
	s.evict(0, 1, 2)
	must(t, os.RemoveAll(s.pods[2].volume))
	s.schedule(0, 1, 2)
	s.awaitReady()
	s.serves()
}

func TestAZoneIsLostAndAMembersPodRestarts(t *testing.T) {
	s := startPods(t, 6, false)
	zone := []int{s.members[0], (s.members[0] + 3) % 6}
	s.kill(zone...)
	s.misses(zone...)
	s.evict(s.members[1])
	s.schedule(s.members[1])
	s.serves()
}

// By the volumes alone, one of the two may have committed with the third and then been put back.
func TestAllPodsAreEvictedAndOneStaysPending(t *testing.T) {
	s := startPods(t, 3, false)
	s.evict(0, 1, 2)
	s.schedule(0, 1)
	s.asksForAVouch(0)
	s.asksForAVouch(1)
	s.schedule(2)
	s.serves()
}

func TestAllPodsWithNoteFilesAreEvictedAndOneStaysPending(t *testing.T) {
	s := startPods(t, 3, true)
	s.evict(0, 1, 2)
	s.schedule(0, 1)
	s.serves()
	if _, err := os.Stat(s.pods[0].volume + ".note"); err == nil {
		t.Fatal("a running pod has left its note for a second start")
	}
}

// The snapshot is of a volume that was stopped cleanly. Pods 1 and 2 then commit without pod 0.
func TestASnapshotThatIsPutBackProvesNothing(t *testing.T) {
	t.Parallel()
	for name, noteFiles := range map[string]bool{"with stop notes": false, "with note files": true} {
		t.Run(name, func(t *testing.T) {
			s := startPods(t, 3, noteFiles)
			volume, snapshot := s.pods[1].volume, s.pods[1].volume+".snapshot"
			s.evict(2)
			s.misses(2)
			s.evict(1)
			must(t, os.CopyFS(snapshot, os.DirFS(volume)))
			s.schedule(1, 2)
			s.awaitReady()
			s.evict(0)
			s.serves()
			s.kill(1, 2)
			must(t, os.RemoveAll(volume))
			must(t, os.Rename(snapshot, volume))
			s.schedule(0, 1)
			s.asksForAVouch(1)
			s.schedule(2)
			s.awaitReady()
			s.serves()
		})
	}
}
