package node_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
)

// A restarted node changes member IDs in several steps. If it has its note, then at none of them
// may the cluster depend on both other nodes. If it lost power, it may have to wait for the
// node that is lost, but not for that node's disk.
func TestANodeMayBeLostAtAnyStepOfAnothersRestart(t *testing.T) {
	for name, stop := range stops {
		for after := time.Duration(0); after <= 480*time.Millisecond; after += 40 * time.Millisecond {
			for _, offset := range []int{0, 2} {
				t.Run(fmt.Sprintf("%s, and node leader+%d after %v", name, offset, after), func(t *testing.T) {
					t.Parallel()
					synctest.Test(t, func(t *testing.T) {
						c := nodetest.Start(t, nodetest.Options{Nodes: 3})
						c.Net.SetConditions(memnet.Conditions{Delay: 10 * time.Millisecond})
						restarted, lost := (c.Leader()+1)%3, (c.Leader()+offset)%3
						stop(c, restarted)
						c.Restart(restarted)
						time.Sleep(after)
						c.Crash(lost)
						if name == "kill" {
							c.AwaitReady()
						} else {
							time.Sleep(5 * time.Second)
						}
						c.Disks[lost] = vfs.NewCrashableMem()
						c.Restart(lost)
						c.AwaitReady()
					})
				})
			}
		}
	}
}

func TestAFormerMemberDropsItsLogAndCanSitAgain(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		leader, former, other := s.roles()
		s.on(leader, "agent put plan one => accepted v1")
		s.Crash(former)
		time.Sleep(30 * time.Second) // its member ID goes to the fourth node
		s.Restart(former)
		s.AwaitReady()
		time.Sleep(time.Second)
		if status := s.Nodes[former].Status(); status.Nodes[former].Sequencer || status.Usage.LogBytes != 0 {
			t.Fatalf("it should have no seat and no log: %+v", status)
		}

		s.Crash(other)
		time.Sleep(30 * time.Second)
		s.Crash(leader)
		s.on(former, "auditor get plan => v1 one", "auditor put plan two => accepted v2")
	})
}
