package node_test

import (
	"slices"
	"testing"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
)

// replacesLostHolder destroys a group's holder, and reports whether it is replaced within three times the silence that it takes.
func (s *stage) replacesLostHolder(everyTenSeconds func()) bool {
	s.setGroups(1)
	holders := func() []cluster.NodeID { return s.Nodes[0].Status().Groups[0].Holders }
	lost := slices.Max(holders())
	s.Crash(int(lost))
	for range 3 * timing.GoneAfter / (10 * time.Second) {
		everyTenSeconds()
		time.Sleep(10 * time.Second)
	}
	return !slices.Contains(holders(), lost)
}

func TestALostHolderIsReplaced(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		if !s.replacesLostHolder(func() {}) {
			s.t.Error("it is still a holder")
		}
	})
}

func TestALostHolderIsReplacedThoughTheLeaderKeepsChanging(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		replaced := s.replacesLostHolder(func() {
			leader := s.Leader()
			s.Kill(leader)
			time.Sleep(time.Second)
			s.Restart(leader)
		})
		if !replaced {
			s.t.Error("it is still a holder after a minute")
		}
	})
}

func TestAnEarlierAbsenceIsNotHeldAgainstANodeByTheNextLeader(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		const absent = 5
		for range 3 {
			s.Kill(absent)
			time.Sleep(timing.GoneAfter / 4)
			leader := s.Leader()
			s.Kill(leader)
			time.Sleep(time.Second)
			s.Restart(leader)
			time.Sleep(timing.GoneAfter / 2)
			if status := s.Nodes[0].Status(); status.Moving > 0 || status.Nodes[absent].Partitions == 0 {
				s.t.Fatalf("its partitions are being given away: %+v", status)
			}
			s.restart(absent)
		}
	})
}
