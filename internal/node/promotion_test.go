package node_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate/internal/core/placement"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// playOnLogDisks slows only the log's syncs. A database that opens or copies a partition syncs while it
// holds a mutex, and the fake clock stands still while anything waits for one.
func playOnLogDisks(t *testing.T, nodes int, test func(*stage, *syncTimes)) {
	disks := new(syncTimes)
	play(t, nodetest.Options{Nodes: nodes, Configure: func(cfg *node.Config) {
		takes := &disks[cfg.ID]
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.Contains(op.Path, "/raft/") {
				time.Sleep(time.Duration(takes.Load()))
			}
			return nil
		}))
	}}, func(s *stage) {
		defer disks.set(0, s.all()...)
		test(s, disks)
	})
}

// The two quick members commit hundreds of entries in the time that the third takes for one sync.
func TestAMemberWithASlowerDiskGetsItsVoteBackUnderLoad(t *testing.T) {
	for _, takes := range []time.Duration{100 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(takes.String(), func(t *testing.T) {
			playOnLogDisks(t, 3, func(s *stage, disks *syncTimes) {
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

// With the dead voter still among four, every commit would wait for the successor's disk.
func TestASlowSuccessorHoldsUpNoCommitAsItTakesADeadMembersPlace(t *testing.T) {
	playOnLogDisks(t, 4, func(s *stage, disks *syncTimes) {
		const takes = 800 * time.Millisecond
		leader, quick, dead := s.roles()
		spare := 0 + 1 + 2 + 3 - leader - quick - dead
		disks.set(takes, spare)
		s.Crash(dead)
		s.on(leader, "sleep 2s")
		var longest time.Duration
		for end := time.Now().Add(placement.DefaultExcuseAfter + 10*time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
			began := time.Now()
			arrival := s.Nodes[leader].Gateway().Arrive(began) // one trip through the log
			s.must(arrival.Await(s.t.Context()))
			arrival.Close()
			longest = max(longest, time.Since(began))
		}
		if longest > takes/4 {
			s.t.Errorf("the log stood still for %v", longest)
		}
		if status := s.Nodes[spare].Status(); !status.Nodes[spare].Sequencer || status.Reasons.Has(node.NotVoting) {
			s.t.Errorf("the successor has no vote: %+v", status)
		}
	})
}

// The member has lost its place, and is not silent, so its voter neither runs nor is ever left out.
func TestASlowSuccessorGetsItsVoteThoughTheMemberThatItReplacesHasReturned(t *testing.T) {
	playOnLogDisks(t, 4, func(s *stage, disks *syncTimes) {
		leader, quick, returns := s.roles()
		spare := 0 + 1 + 2 + 3 - leader - quick - returns
		disks.set(800*time.Millisecond, spare)
		s.Crash(returns)
		time.Sleep(placement.DefaultGoneAfter - time.Second)
		defer s.keepBusy(leader)()
		time.Sleep(6 * time.Second)
		s.Restart(returns)
		s.awaitReady(spare, returns)
	})
}

// keepBusy has the log grow by an entry every 20 ms.
func (s *stage) keepBusy(via int) (stop func()) {
	var done atomic.Bool
	var agents sync.WaitGroup
	agents.Go(func() {
		for ; !done.Load(); time.Sleep(20 * time.Millisecond) {
			s.Do(fmt.Sprint("agent get plan node=", via))
		}
	})
	return func() {
		done.Store(true)
		agents.Wait()
	}
}
