package node_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/node/nodetest"
	"readgate/internal/transport/memnet"
)

// A restarted node changes seats in several steps. Its disk is sound, so at none of
// them may the cluster depend on both other nodes.
func TestANodeMayBeLostAtAnyStepOfAnothersRestart(t *testing.T) {
	for after := time.Duration(0); after <= 480*time.Millisecond; after += 40 * time.Millisecond {
		for _, offset := range []int{0, 2} {
			t.Run(fmt.Sprintf("node leader+%d after %v", offset, after), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := nodetest.Start(t, nodetest.Options{Nodes: 3})
					c.Net.SetConditions(memnet.Conditions{Delay: 10 * time.Millisecond})
					restarted, lost := (c.Leader()+1)%3, (c.Leader()+offset)%3
					c.Crash(restarted)
					c.Restart(restarted)
					time.Sleep(after)
					c.Crash(lost)
					c.AwaitReady()
					c.Disks[lost] = vfs.NewCrashableMem()
					c.Restart(lost)
					c.AwaitReady()
				})
			})
		}
	}
}
