package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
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

// foundEmpty starts all nodes on empty disks, and gives the command.
func (s *stage) foundEmpty() {
	s.empty(s.all()...)
	for i := range s.Nodes {
		s.Restart(i)
	}
	s.must(s.found(0, 3))
}

func TestAClusterFormsThoughAnyFirstMemberIsEmptiedAtAnyMoment(t *testing.T) {
	for lost := range 3 {
		for _, millis := range []time.Duration{0, 5, 15, 25, 50, 125, 225, 325, 425, 3000} {
			t.Run(fmt.Sprint("node ", lost, " after ", millis*time.Millisecond), func(t *testing.T) {
				play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
					mend := s.lose(rpc.Copy, anyNode, anyNode) // so each has only what it has made itself
					s.foundEmpty()
					time.Sleep(millis * time.Millisecond)
					s.empty(lost)
					s.on((lost+1)%3, "sleep 2s", "owner put plan 1 => accepted v1")
					mend()
					s.restart(lost)
					s.on(lost, "auditor get plan => v1 1")
				})
			})
		}
	}
}

// The founder comes back with its own disk, among new nodes only.
func TestAFounderThatLosesPowerFoundsNoSecondCluster(t *testing.T) {
	for _, millis := range []time.Duration{0, 1, 5, 10, 20} {
		t.Run(fmt.Sprint("after ", millis*time.Millisecond), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 5, Configure: func(c *node.Config) { c.Seeds = c.Seeds[:1] }}, func(s *stage) {
				s.empty(s.all()...)
				for i := range 3 {
					s.Restart(i)
				}
				s.must(s.found(0, 3))
				time.Sleep(millis * time.Millisecond)
				s.Crash(0)
				s.on(1, "sleep 2s", "owner put plan 1 => accepted v1")
				s.split(1, 2)
				for _, i := range []int{0, 3, 4} {
					s.Restart(i)
				}
				s.fails(s.found(0, 3), consensus.ErrFounded.Error())
				s.Net.Heal()
				s.AwaitReady()
				s.on(4, "auditor get plan => v1 1")
			})
		})
	}
}

func TestAVouchForAnEmptiedOnlyVoterIsRefused(t *testing.T) {
	play(t, nodetest.Options{Nodes: 2, Replicas: 1}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		voter := s.Leader()
		s.empty(voter)
		s.Restart(voter)
		time.Sleep(10 * time.Second)
		s.fails(s.vouch(1-voter, voter), consensus.ErrNoLog.Error())
		if w := s.Nodes[voter].Status().Waiting; voter == 0 && (w == nil || !strings.Contains(w.Reason, consensus.NoLogAdvice)) {
			s.t.Errorf("it says %+v", w)
		}
		s.refuse(s.all()...)
	})
}

// Node 3 knows only the first map, and node 0 has only its word.
func TestAVouchForAnEmptiedFounderBesideANodeThatMissedTheFormingErasesNoLog(t *testing.T) {
	for after := 25 * time.Millisecond; after < 500*time.Millisecond; after += 100 * time.Millisecond {
		t.Run(after.String(), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 4, Configure: func(c *node.Config) { c.PreferMember = c.ID < 3 }}, func(s *stage) {
				s.foundEmpty()
				time.Sleep(after)
				s.split(3)
				time.Sleep(2 * time.Minute)
				s.on(1, "owner put plan 1 => accepted v1", "sleep 1s")
				s.Crash(1, 2)
				s.empty(0)
				s.Net.Heal()
				s.Restart(0)
				time.Sleep(10 * time.Second)
				_ = s.vouch(0, 0) // one voter of three can do no harm, whether or not it takes the word
				time.Sleep(10 * time.Second)
				s.refuse(0, 3)
				s.restart(1, 2)
				if got := s.Do("auditor get plan node=1"); !strings.HasSuffix(got, " 1") {
					s.t.Fatal("a read of an acknowledged commit got", got)
				}
			})
		})
	}
}

func TestTheFoundersFirstDiskTakesTheLogOfTheClusterThatItFounded(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.empty(s.all()...)
		s.Disks[0] = s.foundersFirstDisk()
		for i := range s.Nodes {
			s.Restart(i)
		}
		s.must(s.found(0, 3))
		s.AwaitReady()
		s.Run("owner put plan 1 => accepted v1")
		s.Crash(0)
		s.Disks[0] = s.foundersFirstDisk()
		s.restart(0) // before the log has been cut
		s.must(s.Nodes[0].MoveLead(s.t.Context(), 0))
		s.Crash(1)
		s.on(0, "sleep 1s", "auditor get plan => v1 1", "auditor put plan 2 => accepted v2")
	})
}

// One of a pair cannot take a new member ID, so it resumes its old one.
func TestTheFoundersFirstDiskTakesTheLogOfAPairAfterAVouch(t *testing.T) {
	play(t, nodetest.Options{Nodes: 2, Replicas: 2}, func(s *stage) {
		s.empty(s.all()...)
		s.Disks[0] = s.firstDiskFor(2)
		s.Restart(0)
		s.Restart(1)
		s.must(s.found(0, 2))
		s.AwaitReady()
		s.Run("owner put plan 1 => accepted v1")
		s.Crash(0)
		s.Disks[0] = s.firstDiskFor(2)
		s.Restart(0) // before the log has been cut
		time.Sleep(10 * time.Second)
		s.must(s.vouch(0, 0))
		s.AwaitReady()
		s.on(0, "auditor get plan => v1 1")
	})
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
		time.Sleep(time.Second)
		s.Net.Pause(nodetest.Address(1))
		s.Net.Pause(nodetest.Address(2))
		settings, err := cluster.Settings{Replicas: 3}.With(cluster.Defaults())
		s.must(errors.Join(err, s.Nodes[0].Found(s.t.Context(), consensus.Founding{Settings: settings, Partitions: 16})))
		s.Kill(1, 2)
		time.Sleep(time.Second)
		s.Kill(0)
		s.Disks[0] = vfs.NewCrashableMem()
		for i := range s.Nodes {
			s.Restart(i)
		}
		time.Sleep(10 * time.Second)
		s.must(s.found(0, 3))
		s.AwaitReady()
		s.Run("owner put plan 1 => accepted v1")
	})
}

// The founder has stored the first map, and has told nobody.
func TestAFounderThatLosesPowerPassesTheFirstMapOnWhenItIsBack(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.empty(s.all()...)
		for i := range s.Nodes {
			s.Restart(i)
		}
		time.Sleep(time.Second)
		mend := s.lose(rpc.HeartbeatReply, 0, anyNode)
		settings, err := cluster.Settings{Replicas: 3}.With(cluster.Defaults())
		s.must(errors.Join(err, s.Nodes[0].Found(s.t.Context(), consensus.Founding{Settings: settings, Partitions: 16})))
		s.Crash(0)
		time.Sleep(time.Second)
		if s.Nodes[1].Map() != nil || s.Nodes[2].Map() != nil {
			s.t.Fatal("the map was passed on")
		}
		mend()
		s.Restart(0)
		s.AwaitReady()
		s.Run("owner put plan 1 => accepted v1")
	})
}

func TestAFirstDiskThatHasFoundedIsNoneAfterAPowerCut(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.empty(s.all()...)
		s.Disks[0] = s.foundersFirstDisk()
		for i := range s.Nodes {
			s.Restart(i)
		}
		s.must(s.found(0, 3))
		s.Crash(0)
		s.split(0)
		s.Restart(0)
		s.fails(s.found(0, 3), consensus.ErrFounded.Error())
		s.Net.Heal()
		s.AwaitReady()
		s.on(0, "owner put plan 1 => accepted v1")
	})
}
