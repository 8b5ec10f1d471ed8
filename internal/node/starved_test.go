package node_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// playStolen runs a test on three nodes, whose hosts withhold the percentages that it stores.
func playStolen(t *testing.T, version cluster.Version, test func(s *stage, stolen *[3]atomic.Int64)) {
	var stolen [3]atomic.Int64
	configure := func(cfg *node.Config) {
		cfg.StolenPercent = func() int { return int(stolen[cfg.ID].Load()) }
	}
	play(t, nodetest.Options{Nodes: 3, Version: version, Configure: configure}, func(s *stage) { test(s, &stolen) })
}

func TestALeaderOnAStarvedHostGivesWayToTheMemberThatIsNot(t *testing.T) {
	playStolen(t, cluster.NewestVersion, func(s *stage, stolen *[3]atomic.Int64) {
		leader, a, b := s.roles()
		stolen[a].Store(38)
		stolen[b].Store(24)
		stolen[leader].Store(54)
		s.keepsLeader(leader, 2*time.Second)
		if wait := s.longestWait(leader, func() {}); wait > 100*time.Millisecond {
			s.t.Errorf("a request took %v", wait)
		}
		s.keepsLeader(b, 5*time.Second)
	})
}

func TestTheLeadStaysIfNoHeirWouldDoMuchBetter(t *testing.T) {
	for name, c := range map[string]struct {
		version        cluster.Version
		leader, others int64
		lasts          time.Duration
	}{
		"all are starved":                  {cluster.NewestVersion, 60, 40, 5 * time.Second},
		"the leader loses little":          {cluster.NewestVersion, 30, 0, 5 * time.Second},
		"it is starved for a moment":       {cluster.NewestVersion, 60, 0, 2 * time.Second},
		"the others cannot say their loss": {9, 60, 0, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			playStolen(t, c.version, func(s *stage, stolen *[3]atomic.Int64) {
				leader, a, b := s.roles()
				stolen[a].Store(c.others)
				stolen[b].Store(c.others)
				stolen[leader].Store(c.leader)
				s.keepsLeader(leader, c.lasts)
				stolen[leader].Store(0)
				s.keepsLeader(leader, 3*time.Second)
			})
		})
	}
}

// A host that caps its guest steals only from one that is busy.
func TestStarvationThatComesWithTheLeadDoesNotSendItRound(t *testing.T) {
	for _, asFollower := range []int64{0, 20} {
		t.Run(fmt.Sprint(asFollower), func(t *testing.T) {
			playStolen(t, cluster.NewestVersion, func(s *stage, stolen *[3]atomic.Int64) {
				before := s.Nodes[s.Leader()].Status().Term
				for range 40 {
					leader := s.Leader()
					for i := range stolen {
						stolen[i].Store(asFollower)
					}
					stolen[leader].Store(60)
					time.Sleep(time.Second)
				}
				if moves := s.Nodes[s.Leader()].Status().Term - before; moves == 0 || moves > 3 {
					s.t.Errorf("the lead has moved %d times", moves)
				}
			})
		})
	}
}
