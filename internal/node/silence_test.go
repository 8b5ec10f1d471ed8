package node_test

import (
	"slices"
	"testing"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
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
		knownbug.Open(s.t, "new-leader-forgets-silence", replaced, "it is still a holder after a minute")
	})
}
