package node_test

import (
	"testing"
	"time"

	"readgate/internal/core/placement"
)

// A change that the leader proposed meanwhile would wait in its log, and the absent member would commit it.
func TestNoPairIsFormedWithAMemberWhoseDiskHasStalled(t *testing.T) {
	for _, sick := range []string{"a follower", "the leader"} {
		t.Run(sick, func(t *testing.T) {
			playOnDisks(t, 3, func(s *stage, disks *syncTimes) {
				sound, stalls, absent := s.roles()
				if sick == "the leader" {
					sound, stalls = stalls, sound
				}
				s.Run("owner put plan 1 => accepted v1")
				s.Kill(absent)
				time.Sleep(placement.DefaultExcuseAfter / 2)
				disks.set(stalled, stalls)
				time.Sleep(placement.DefaultExcuseAfter)
				s.Restart(absent)
				s.on(sound, "sleep 10s", "auditor get plan => v1 1", "auditor put plan 2 => accepted v2")
			})
		})
	}
}
