package node_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// empty cuts the power of some nodes, and gives them empty disks.
func (s *stage) empty(nodes ...int) {
	s.Crash(nodes...)
	for _, i := range nodes {
		s.Disks[i] = vfs.NewCrashableMem()
	}
}

// found gives the nodes a second to hear each other, and then sends one of them the command for some replicas.
func (s *stage) found(via, replicas int) error {
	settings, err := cluster.Settings{Replicas: replicas}.With(cluster.Defaults())
	s.must(err)
	time.Sleep(time.Second)
	return s.Nodes[via].Found(s.t.Context(), consensus.Founding{Settings: settings, Chosen: true, Partitions: 16})
}

func (s *stage) fails(err error, want string) {
	s.t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		s.t.Fatalf("got the error %v, want %q", err, want)
	}
}

func TestEmptyNodesAreFoundedOnceAndOnlyOnCommand(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		s.empty(s.all()...)
		s.Restart(1)
		s.fails(s.found(1, 3), consensus.ErrNotHeard.Error())
		s.Restart(0)
		s.fails(s.found(1, 3), "2 of 3 nodes are up")
		s.Restart(2)
		s.fails(s.found(1, 3), "no node with the address n3 answers")
		s.Restart(3)
		s.refuse(s.all()...) // a command that was refused is not kept
		s.must(s.found(1, 3))
		s.AwaitReady()
		s.Run("owner put plan 1 => accepted v1")

		s.empty(0)
		s.Crash(1, 2)
		s.Restart(0)
		s.fails(s.found(0, 1), consensus.ErrFounded.Error()) // node 3, which is no member, knows
		s.restart(1, 2)
		for i := range s.Nodes {
			s.fails(s.found(i, 3), consensus.ErrFounded.Error())
			s.on(i, "auditor get plan => v1 1")
		}
	})
}

func TestACommandCannotChangeTheSettingsOfAFirstDisk(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.empty(s.all()...)
		s.Disks[0] = s.foundersFirstDisk()
		for i := range s.Nodes {
			s.Restart(i)
		}
		s.fails(s.found(2, 2), consensus.ErrOtherSettings.Error())
		s.must(s.found(2, 3))
		s.AwaitReady()
	})
}

// The founder may or may not have stored its first map, have led, or have added a learner.
func TestAFoundingThatLosesPowerIsFinishedByTheSameCommand(t *testing.T) {
	for after := time.Duration(0); after < 1500*time.Millisecond; after += 75 * time.Millisecond {
		t.Run(fmt.Sprint("after ", after), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				s.empty(s.all()...)
				for i := range s.Nodes {
					s.Restart(i)
				}
				s.must(s.found(0, 3))
				time.Sleep(after)
				s.Crash(0)
				s.Restart(0)
				if err := s.found(1, 3); !errors.Is(err, consensus.ErrFounded) {
					s.must(err)
				}
				s.AwaitReady()
				s.Run("owner put plan 1 => accepted v1")
			})
		})
	}
}

// The votes are shared out before the partitions, which until then only the founder has.
func TestAClusterFormsThoughItsFounderLosesTheOnlyCopies(t *testing.T) {
	for _, after := range []time.Duration{3 * time.Second, time.Minute} {
		t.Run(fmt.Sprint("after ", after), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				s.empty(s.all()...)
				for i := range s.Nodes {
					s.Restart(i)
				}
				mend := s.lose(rpc.Copy, anyNode, anyNode)
				s.must(s.found(0, 3))
				time.Sleep(after)
				if s.Nodes[1].Status().Formed {
					t.Fatal("the cluster formed without copies")
				}
				s.empty(0)
				mend()
				s.Restart(0)
				s.AwaitReady()
				s.Run("owner put plan 1 => accepted v1")
				s.on(2, "auditor get plan => v1 1")
			})
		})
	}
}

func TestAClusterFormsThoughItsFounderIsEmptiedAsTheOnlyVoter(t *testing.T) {
	const atOnce = 25 * time.Millisecond // no other node can have a vote by then
	for after := atOnce; after < 500*time.Millisecond; after += 100 * time.Millisecond {
		t.Run(after.String(), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				s.empty(s.all()...)
				for i := range s.Nodes {
					s.Restart(i)
				}
				s.must(s.found(0, 3))
				time.Sleep(after)
				s.empty(0)
				s.Restart(0)
				time.Sleep(10 * time.Second)
				w := s.Nodes[0].Status().Waiting
				hasNoLog := w != nil && strings.Contains(w.Reason, consensus.NoLogAdvice)
				if after == atOnce {
					knownbug.Open(s.t, "vouched-founder-never-forms", !hasNoLog, "the cluster must be founded afresh")
				}
				if w != nil && w.Command == "readgate cluster vouch 0" {
					s.must(s.Nodes[0].Vouch(s.t.Context(), 0))
				} else if hasNoLog {
					s.fails(s.vouch(1, 0), consensus.ErrNoLog.Error())
					s.empty(s.all()...)
					for i := range s.Nodes {
						s.Restart(i)
					}
					s.must(s.found(0, 3))
				}
				s.AwaitReady()
			})
		})
	}
}

// Node 3 knows only of a cluster that has not formed, and node 0 has only its word.
func TestAVouchForAnEmptiedFounderBesideANodeThatMissedTheFormingErasesNoLog(t *testing.T) {
	var refused atomic.Bool
	t.Cleanup(func() {
		if !refused.Load() {
			t.Error("no delay left the founder as the only voter that it knows of")
		}
	})
	for after := 25 * time.Millisecond; after < 500*time.Millisecond; after += 100 * time.Millisecond {
		t.Run(after.String(), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 4, Configure: func(c *node.Config) { c.PreferMember = c.ID < 3 }}, func(s *stage) {
				s.empty(s.all()...)
				for i := range s.Nodes {
					s.Restart(i)
				}
				s.must(s.found(0, 3))
				time.Sleep(after)
				s.split(3)
				time.Sleep(2 * time.Minute)
				s.on(1, "owner put plan 1 => accepted v1", "sleep 1s")
				s.Crash(1, 2)
				s.empty(0)
				s.Net.Heal()
				s.Restart(0)
				time.Sleep(10 * time.Second)
				if strings.Contains(fmt.Sprint(s.vouch(0, 0)), consensus.ErrNoLog.Error()) {
					refused.Store(true)
				}
				time.Sleep(10 * time.Second)
				s.restart(1, 2)
				if got := s.Do("auditor get plan node=1"); !strings.HasSuffix(got, " 1") {
					s.t.Fatal("a read of an acknowledged commit got", got)
				}
			})
		})
	}
}

func TestAnEmptiedFounderWithNoSeedsAndNoVoteIsFound(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4, Configure: func(c *node.Config) { c.Seeds = c.Seeds[:1] }}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1")
		s.empty(0)
		time.Sleep(time.Minute)
		if s.Nodes[1].Map().Node(0).MemberID != 0 {
			s.t.Fatal("node 0 has kept its vote")
		}
		s.restart(0)
		s.on(0, "auditor get plan => v1 1")
	})
}

func TestAFoundingThatOnlyTheFoundersNoteRemembers(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.empty(s.all()...)
		for i := range s.Nodes {
			s.Restart(i)
		}
		s.must(s.found(0, 3))
		s.Kill(1, 2)
		time.Sleep(time.Second)
		s.Kill(0)
		s.Disks[0] = vfs.NewCrashableMem()
		for i := range s.Nodes {
			s.Restart(i)
		}
		time.Sleep(10 * time.Second)
		refusals := errors.Join(s.found(0, 3), s.Nodes[0].Vouch(s.t.Context(), 0))
		time.Sleep(20 * time.Second)
		knownbug.Open(s.t, "forgotten-founding-never-forms", s.Nodes[1].Status().Formed, "the commands gave: %v", refusals)
	})
}
