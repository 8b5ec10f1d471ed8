package node_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// syncTimes holds how long each node's syncs take. One that is in progress follows a change.
type syncTimes [5]atomic.Int64

func (d *syncTimes) set(takes time.Duration, nodes ...int) {
	for _, i := range nodes {
		d[i].Store(int64(takes))
	}
}

// playOnDisks is play with disks that can be slowed.
func playOnDisks(t *testing.T, nodes int, test func(*stage, *syncTimes)) {
	disks := new(syncTimes)
	configure := func(cfg *node.Config) {
		takes := &disks[cfg.ID]
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
				for began := time.Now(); time.Since(began) < time.Duration(takes.Load()); {
					time.Sleep(10 * time.Millisecond)
				}
			}
			return nil
		}))
	}
	play(t, nodetest.Options{Nodes: nodes, Configure: configure}, func(s *stage) {
		defer disks.set(0, s.all()...)
		test(s, disks)
	})
}

func TestRequestsAreAnsweredThoughEveryRoundIsSlow(t *testing.T) {
	for _, takes := range []time.Duration{400 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second} {
		t.Run(takes.String(), func(t *testing.T) {
			playOnDisks(t, 3, func(s *stage, disks *syncTimes) {
				leader, a, b := s.roles()
				disks.set(takes, a, b)
				for i, via := range []int{leader, a, leader} {
					within := fmt.Sprint(" within=", 6*takes)
					s.on(via, fmt.Sprint("bob get doc", i, within, " => v0 absent"), fmt.Sprint("ann", i, " put new", i, " x key=k", within, " => accepted v", i+1))
				}
			})
		})
	}
}

const stalled = 1000 * time.Hour

// fillLog commits some hundreds of kilobytes that travel in the log, and returns how long that took.
func (s *stage) fillLog(via int, session string) time.Duration {
	s.t.Helper()
	var writes []string
	for i := range 200 {
		writes = append(writes, fmt.Sprint("put ", session, "/", i, " ", strings.Repeat("x", 1000)))
	}
	began := time.Now()
	s.mustAccept(fmt.Sprint(session, " ", strings.Join(writes, " + "), " node=", via))
	return time.Since(began)
}

func TestANodeWhoseDiskStallsAppliesNoMoreThanItsMemoryHolds(t *testing.T) {
	playOnDisks(t, 3, func(s *stage, disks *syncTimes) {
		leader, sick, _ := s.roles()
		disks.set(stalled, sick)
		for i := range 60 { // its checkpoints may take 4 rounds of 1.6 MB
			s.fillLog(leader, fmt.Sprint("w", i))
		}
		time.Sleep(time.Second)
		stopped := s.usage(sick).Applied
		s.fillLog(leader, "last")
		time.Sleep(time.Second)
		if now := s.usage(sick).Applied; now != stopped {
			s.t.Errorf("with 12 MB unsaved it went on from position %d to %d", stopped, now)
		}
		disks.set(0, sick)
		s.AwaitReady()
	})
}
