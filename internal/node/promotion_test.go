package node_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"readgate/internal/node"
)

// The two quick members commit hundreds of entries in the time that the third takes for one sync.
func TestAMemberWithASlowerDiskGetsItsVoteBackUnderLoad(t *testing.T) {
	for _, takes := range []time.Duration{100 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(takes.String(), func(t *testing.T) {
			playOnDisks(t, 3, func(s *stage, disks *syncTimes) {
				leader, _, slow := s.roles()
				s.Crash(slow)
				s.Restart(slow)
				disks.set(takes, slow)
				var done atomic.Bool
				var agents sync.WaitGroup
				defer agents.Wait()
				defer done.Store(true)
				agents.Go(func() {
					for !done.Load() {
						s.Do(fmt.Sprint("agent get plan node=", leader))
					}
				})
				time.Sleep(2*time.Second + 20*takes)
				if reasons := s.Nodes[slow].Status().Reasons; reasons.Has(node.NotVoting) || reasons.Has(node.NotJoined) {
					s.t.Errorf("it says: %v", reasons)
				}
			})
		})
	}
}
