package node_test

import (
	"sync/atomic"
	"testing"
	"time"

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
