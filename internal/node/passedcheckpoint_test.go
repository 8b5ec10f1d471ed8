package node_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/node/nodetest"
)

// A node on an old disk applies its own log, and then drops that as far as the cluster has. Until its next checkpoint, its copies are only in memory.
func TestANodeIsReadyOnlyOnceTheLogReachesItsCheckpoints(t *testing.T) {
	for _, nodes := range []int{2, 3} {
		for age := 2 * time.Second; age <= 14*time.Second; age += 3 * time.Second {
			t.Run(fmt.Sprint(nodes, " nodes, a disk from ", age, " before"), func(t *testing.T) {
				play(t, nodetest.Options{Nodes: nodes}, func(s *stage) {
					s.Run("owner put plan 1 => accepted v1 \n sleep 25s")
					old := s.Disks[1].CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
					s.Run("owner put plan 2 => accepted v2")
					time.Sleep(age)
					s.Kill(s.all()...)
					s.Disks[1] = old
					s.restart(s.all()...)
					time.Sleep(time.Second)

					s.Kill(s.all()...)
					s.Disks[0] = vfs.NewCrashableMem()
					s.restart(s.all()...)
					s.on(1, "auditor get plan => v2 2")
				})
			})
		}
	}
}
