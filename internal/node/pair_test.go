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

// A clean stop gives the absent member its vote back. The pair must not then need another minute to do without it.
func TestAPairMayLosePowerAsSoonAsOneOfItIsBackFromACleanStop(t *testing.T) {
	for name, stop := range map[string]func(s *stage, a, b int) []int{
		"one restarts": func(s *stage, a, _ int) []int { s.shutDown(a); return []int{a} },
		"one reboots":  func(s *stage, a, _ int) []int { s.evict(a); return []int{a} },
		"both reboot":  func(s *stage, a, b int) []int { s.evict(a, b); return []int{a, b} },
	} {
		t.Run(name, func(t *testing.T) {
			playEachRole(t, keyed, func(s *stage, a, b, c int) {
				s.Crash(c)
				time.Sleep(longEnoughForAPair)
				for _, crashed := range [][]int{{b}, {a}, {a, b}} {
					for _, i := range stop(s, a, b) {
						s.Restart(i)
					}
					s.awaitReady(a, b)
					s.Crash(crashed...)
					s.servesSoon(crashed...)
					s.awaitReady(a, b)
				}
			})
		})
	}
}

// Once it has been back, it keeps its vote through a short absence like any other member, under any leader.
func TestAMemberThatUsedTheVoteItWasGivenBackIsNotLeftOutEarly(t *testing.T) {
	playEachRole(t, keyed, func(s *stage, a, b, c int) {
		s.Crash(c)
		time.Sleep(longEnoughForAPair)
		s.evict(b)
		s.servesSoon(c)
		s.restart(b)
		s.awaitReady(a, b, c)
		s.Kill(c)
		s.evict(a, b)
		s.servesSoon(a, b)
		time.Sleep(placement.DefaultExcuseAfter / 4)
		s.Kill(b)
		s.servesSoon(c)
	})
}
