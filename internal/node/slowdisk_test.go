package node_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate/internal/base/timing"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// syncTimes holds how long each node's syncs take. One that is in progress follows a change.
type syncTimes [12]atomic.Int64

func (d *syncTimes) set(takes time.Duration, nodes ...int) {
	for _, i := range nodes {
		d[i].Store(int64(takes))
	}
}

// slow has a node's syncs take its time.
func (d *syncTimes) slow(cfg *node.Config) {
	takes := &d[cfg.ID]
	cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			for began := time.Now(); time.Since(began) < time.Duration(takes.Load()); {
				time.Sleep(10 * time.Millisecond)
			}
		}
		return nil
	}))
}

// playOnDisks is play with disks that can be slowed.
func playOnDisks(t *testing.T, nodes int, test func(*stage, *syncTimes)) {
	playOnDisksWith(t, nodes, 16<<20, test)
}

// playOnDisksWith sets each node's memory, and with it the size of the log's files.
func playOnDisksWith(t *testing.T, nodes int, memoryBytes int64, test func(*stage, *syncTimes)) {
	disks := new(syncTimes)
	configure := func(cfg *node.Config) {
		cfg.MemoryBytes = memoryBytes
		disks.slow(cfg)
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

// unserving shows that a node is neither ready nor to be routed to, for a reason.
func (s *stage) unserving(i int, code node.ReasonCode) {
	s.t.Helper()
	if n := s.Nodes[i]; n.Ready() || !n.Check(node.Unserving).Has(code) || !n.Status().Reasons.Has(code) {
		s.t.Fatalf("node %d should say %s, and says: %v", i, code, n.Status().Reasons)
	}
}

// bulkyCommit returns a request whose 200 KB travel in the log.
func bulkyCommit(session string) string {
	var writes []string
	for i := range 200 {
		writes = append(writes, fmt.Sprint("put ", session, "/", i, " ", strings.Repeat("x", 1000)))
	}
	return session + " " + strings.Join(writes, " + ")
}

// fillLog returns how long such a commit took.
func (s *stage) fillLog(via int, session string) time.Duration {
	s.t.Helper()
	began := time.Now()
	s.mustAccept(fmt.Sprint(bulkyCommit(session), " node=", via))
	return time.Since(began)
}

func TestALeaderWhoseDiskStallsHandsOver(t *testing.T) {
	for name, commits := range map[string]int{"busy": 10, "idle": 0} {
		t.Run(name, func(t *testing.T) {
			playOnDisks(t, 3, func(s *stage, disks *syncTimes) {
				leader, a, _ := s.roles()
				disks.set(stalled, leader)
				for i := range commits { // they are more than its memory holds
					if took := s.fillLog(a, fmt.Sprint("w", i)); took > timing.FailoverWithin {
						s.t.Fatalf("commit %d took %v", i, took)
					}
				}
				time.Sleep(5 * time.Second)
				after := s.Nodes[a].Status()
				if int(after.Leader) == leader || after.Nodes[leader].Up {
					s.t.Fatalf("node %d has stalled, and the status is %+v", leader, after)
				}
				s.unserving(leader, node.DiskStalled)
				disks.set(0, leader)
				s.AwaitReady()
				if now := s.Nodes[a].Status(); now.Term != after.Term {
					s.t.Errorf("the term went from %d to %d", after.Term, now.Term)
				}
			})
		})
	}
}

func TestSlowDisksCauseNoElection(t *testing.T) {
	for name, takes := range map[string][2]time.Duration{"the leader's": {2 * time.Second, 0}, "all": {4 * time.Second, 4 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			playOnDisks(t, 3, func(s *stage, disks *syncTimes) {
				leader, a, b := s.roles()
				before := s.Nodes[a].Status().Term
				disks.set(takes[0], leader)
				disks.set(takes[1], a, b)
				time.Sleep(time.Minute)
				s.on(a, "owner put plan 1 key=k within=30s => accepted v1")
				if after := s.Nodes[a].Status().Term; after != before {
					s.t.Errorf("the term went from %d to %d", before, after)
				}
			})
		})
	}
}

func TestANodeWhoseDiskStallsIsReplaced(t *testing.T) {
	for _, role := range []string{"member", "no member"} {
		t.Run(role, func(t *testing.T) {
			playOnDisks(t, 4, func(s *stage, disks *syncTimes) {
				leader, a, sick := s.roles()
				if role == "no member" {
					sick = 0 + 1 + 2 + 3 - leader - a - sick
				}
				disks.set(stalled, sick)
				time.Sleep(5 * time.Second)
				s.unserving(sick, node.DiskStalled)
				time.Sleep(25 * time.Second)
				if m := s.Nodes[leader].Status().Nodes[sick]; m.Up || m.Sequencer || m.Partitions > 0 {
					s.t.Fatalf("after 30 s it is %+v", m)
				}
				s.Stop(a)
				s.on(leader, "owner put plan LONG => accepted v1")
				disks.set(0, sick)
				s.restart(a)
			})
		})
	}
}

func TestAClusterWhoseLogHasStoppedSaysSo(t *testing.T) {
	playOnDisks(t, 3, func(s *stage, disks *syncTimes) {
		leader, a, b := s.roles()
		disks.set(stalled, a, b)
		time.Sleep(5 * time.Second)
		s.unserving(leader, node.NoProgress)
		disks.set(0, a, b)
		s.AwaitReady()
	})
}

func TestANodeWhoseDiskStallsAppliesNoMoreThanItsMemoryHolds(t *testing.T) {
	playOnDisks(t, 3, func(s *stage, disks *syncTimes) {
		leader, sick, _ := s.roles()
		disks.set(stalled, sick)
		for i := range 15 { // its checkpoints may take 4 rounds of 0.4 MB
			s.fillLog(leader, fmt.Sprint("w", i))
		}
		time.Sleep(time.Second)
		stopped := s.usage(sick).Applied
		s.fillLog(leader, "last")
		time.Sleep(time.Second)
		if now := s.usage(sick).Applied; now != stopped {
			s.t.Errorf("with 3 MB unsaved it went on from position %d to %d", stopped, now)
		}
		disks.set(0, sick)
		s.AwaitReady()
	})
}

// The stalled member answers heartbeats, so the leader stays. But it can commit nothing, and so give no new member ID.
func TestAMemberRestartsBesideOneWhoseDiskHasStalled(t *testing.T) {
	for _, sick := range []string{"a follower", "the leader"} {
		for name, stop := range stops {
			t.Run(sick+" after a "+name, func(t *testing.T) {
				playOnDisks(t, 3, func(s *stage, disks *syncTimes) {
					sound, stalls, restarts := s.roles()
					if sick == "the leader" {
						sound, stalls = stalls, sound
					}
					s.Run("owner put plan 1 => accepted v1")
					stop(s.Cluster, restarts)
					disks.set(stalled, stalls)
					s.Restart(restarts)
					time.Sleep(5 * time.Second)
					if name == "power cut" { // the stalled disk cannot store its part of a proof
						if w := s.Nodes[restarts].Status().Waiting; w == nil || w.Command == "" {
							s.t.Fatalf("it says %+v", w)
						}
						s.must(s.vouch(sound, restarts))
					}
					s.on(sound, "auditor get plan => v1 1", "auditor put plan 2 => accepted v2")
				})
			})
		}
	}
}
