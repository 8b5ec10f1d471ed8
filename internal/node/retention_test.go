package node_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/replica"
)

func TestOldVersionsAreKeptForTheRetentionWhileTheDiskHasRoom(t *testing.T) {
	const retention = time.Minute
	var full atomic.Bool
	play(t, nodetest.Options{Nodes: 1, Configure: func(cfg *node.Config) {
		fillingOn(0, &full)(cfg)
		cfg.AgelessHistoryBytes, cfg.HistoryRetention, cfg.CheckpointEvery = 10_000, retention, time.Second // room for two old versions
	}}, func(s *stage) {
		expect := func(when string, versions int, limit replica.HistoryLimit, from, to time.Duration) {
			s.t.Helper()
			reach := s.usage(0).History
			if kept, age := s.kept("busy"), time.Duration(reach.Seconds)*time.Second; kept != versions || reach.LimitedBy != limit || age < from || age > to {
				s.t.Fatalf("%s, %d versions are kept and the reach is %+v; want %d, limited by %q, and from %v to %v", when, kept, reach, versions, limit, from, to)
			}
		}
		s.rewrite("busy", 10)
		time.Sleep(retention - 5*time.Second)
		if expect("within the retention", 10, "", retention/2, 2*retention); !s.usage(0).History.Whole {
			s.t.Error("nothing has been dropped, and the history is not called whole")
		}
		time.Sleep(15 * time.Second)
		expect("past the retention", 3, "", retention, 2*retention)

		s.rewrite("busy", 10)
		full.Store(true)
		time.Sleep(10 * time.Second)
		expect("on a full disk", 3, replica.LimitedByDisk, 5*time.Second, 15*time.Second)

		full.Store(false)
		s.Stop(0)
		s.Restart(0)
		s.AwaitReady()
		expect("after a restart", 3, "", 5*time.Second, 30*time.Second)
	})
}

func TestANodeWithLittleRoomMovesTheHorizonAndErasesOnlyItsOwnCopies(t *testing.T) {
	t.Parallel()
	for _, version := range []cluster.Version{cluster.OldestVersion, cluster.NewestVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			const budget = 20_000
			play(t, nodetest.Options{Nodes: 3, Version: version, Configure: func(cfg *node.Config) {
				if cfg.CheckpointEvery = time.Second; cfg.ID == 1 {
					cfg.HistoryBytes = budget
				}
			}}, func(s *stage) {
				horizonOn := func(i int) readgate.Position {
					at, _ := s.Nodes[i].Gateway().Partitions.Horizon(readgate.ShardID("busy"))
					return at
				}
				s.Stop(2) // which keeps no other from making room
				for i := range 20 {
					s.mustAccept("writer put busy node=0 " + marked(string(rune('a'+i))))
				}
				time.Sleep(10 * time.Second)
				if used, kept := s.usage(1).HistoryBytes, s.kept("busy"); used > budget || kept != 20 {
					s.t.Errorf("the small node keeps %d bytes, and the large one %d versions", used, kept)
				}
				s.restart(2)
				s.Stop(0)
				s.restart(0)
				for _, i := range []int{0, 2} {
					if horizonOn(1) == 0 || horizonOn(i) != horizonOn(1) {
						s.t.Errorf("node %d has the horizon %d, and the small node %d", i, horizonOn(i), horizonOn(1))
					}
				}
			})
		})
	}
}
