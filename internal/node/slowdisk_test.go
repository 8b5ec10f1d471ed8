package node_test

import (
	"fmt"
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
