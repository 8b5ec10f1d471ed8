package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// These show when a restarted node counts toward a majority; see package rejoin.

// stops are the two ways in which a node goes down. Only a kill leaves it a note.
var stops = map[string]func(*nodetest.Cluster, ...int){"power cut": (*nodetest.Cluster).Crash, "kill": (*nodetest.Cluster).Kill}

// isolate heals the network, and then cuts one node off from the others.
func (s *stage) isolate(node int) {
	var others []string
	for _, i := range s.all() {
		if i != node {
			others = append(others, nodetest.Address(i))
		}
	}
	s.Net.Heal()
	s.Net.Partition([]string{nodetest.Address(node)}, others)
}

// refuse shows that some nodes, given time, still answer nothing.
func (s *stage) refuse(nodes ...int) {
	s.t.Helper()
	time.Sleep(20 * time.Second)
	for _, i := range nodes {
		s.on(i, "auditor get plan => unavailable", "intruder put other x => unavailable")
	}
}

func (s *stage) waitsFor(node, other int) {
	s.t.Helper()
	w := s.Nodes[node].Status().Waiting
	if w == nil || !slices.Equal(w.For, []cluster.NodeID{cluster.NodeID(other)}) || w.Command != fmt.Sprint("readgate cluster vouch ", node) {
		s.t.Fatalf("node %d should wait for node %d, and says %+v", node, other, w)
	}
}

func (s *stage) vouch(via, node int) error {
	return s.Nodes[via].Vouch(context.Background(), cluster.NodeID(node))
}

// vouchForOneOfAPair shows that a node which has forgotten serves nothing beside its only peer, and asks for a vouch. It then gives that.
func (s *stage) vouchForOneOfAPair(node int) {
	s.t.Helper()
	s.refuse(node)
	if w := s.Nodes[node].Status().Waiting; w == nil || len(w.For) > 0 || w.Command != fmt.Sprint("readgate cluster vouch ", node) {
		s.t.Fatalf("node %d should ask for a vouch, and says %+v", node, w)
	}
	s.must(s.vouch(node, node))
}

// rewindUnseen has two nodes commit v2 while the third is cut off. It then stops one of the
// two, puts back its disk from before that commit, and cuts off the other in place of the third.
func (s *stage) rewindUnseen(stop func(*nodetest.Cluster, ...int)) (forgets, knows, misses int) {
	knows, forgets, misses = s.roles()
	s.on(knows, "owner put plan 1 => accepted v1", "agent get plan => v1 1", "sleep 1s")
	s.isolate(misses)
	time.Sleep(time.Second)
	old := s.copyOfDisk(forgets)
	s.on(knows, "owner put plan 2 => accepted v2", "sleep 1s")
	stop(s.Cluster, forgets)
	s.Disks[forgets] = old
	s.isolate(knows)
	return forgets, knows, misses
}

func TestAnOldDiskThatNoReachablePeerKnowsOfCompletesNoMajority(t *testing.T) {
	for name, stop := range stops {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				forgets, knows, misses := s.rewindUnseen(stop)
				for range 2 { // what it has found out must outlast a restart
					s.Restart(forgets)
					s.refuse(forgets, misses)
					s.waitsFor(forgets, knows)
					stop(s.Cluster, forgets)
				}
				s.Net.Heal()
				s.restart(forgets)
				for _, i := range s.all() {
					s.on(i, "auditor get plan => v2 2", "agent put out x => stale_read plan:v1>v2")
				}
			})
		})
	}
}

// The copy is taken in the middle of a commit. At some moments it lacks the commit, and yet is
// as far along as the leader has stored. Only the end of the leader's log then shows the loss.
func TestADiskThatIsTooLittleOldToNoticeElectsNobodyWhoLacksACommit(t *testing.T) {
	for after := hop / 2; after < 10*hop; after += hop {
		t.Run(after.String(), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				knows, forgets, misses := s.roles()
				s.on(knows, "owner put plan 1 => accepted v1", "sleep 1s")
				s.isolate(misses)
				commit := s.Go(fmt.Sprint("owner put plan 2 node=", knows))
				time.Sleep(after)
				old := s.copyOfDisk(forgets)
				s.expect(commit, "accepted v2")
				s.Crash(s.all()...)
				s.Disks[forgets] = old
				s.Net.Heal()
				mend := s.lose(rpc.Raft, knows, anyNode) // all hear from it, but it cannot be elected
				for _, i := range s.all() {
					s.Restart(i)
				}
				if got := s.Do(fmt.Sprint("auditor get plan within=20s node=", misses)); got != "unavailable" && got != "v2 2" {
					s.t.Fatal("the commit is lost:", got)
				}
				mend()
				s.AwaitReady()
				s.on(forgets, "auditor get plan => v2 2")
			})
		})
	}
}

func TestAfterAPowerCutAMajorityWaitsForTheLastNodeOrAnOperator(t *testing.T) {
	for _, remedy := range []string{"the last node", "an operator"} {
		t.Run(remedy, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				late, a, b := s.roles()
				s.Run("owner put plan LONG => accepted v1 \n sleep 1s")
				if err := s.vouch(a, b); !errors.Is(err, consensus.ErrNotWaiting) {
					s.t.Fatal("a node that serves was vouched for:", err)
				}
				s.Crash(s.all()...)
				s.Restart(a)
				s.Restart(b)
				s.refuse(a, b)
				s.waitsFor(a, late)
				s.waitsFor(b, late)
				if remedy == "the last node" {
					s.Restart(late)
				} else {
					if err := s.vouch(a, late); !errors.Is(err, consensus.ErrNotHeard) {
						s.t.Fatal("a node that is down was vouched for:", err)
					}
					if err := errors.Join(s.vouch(a, a), s.vouch(a, b)); err != nil {
						s.t.Fatal(err)
					}
				}
				s.AwaitReady()
				shown := map[string]string{"the last node": "v1", "an operator": "v2"}[remedy] // v2 is the floor
				s.on(a, "auditor get plan => "+shown+" LONG")
			})
		})
	}
}

func TestAMajorityIsEnoughAfterAKill(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, a, b := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		s.Kill(s.all()...)
		s.restart(a, b)
		s.Run("auditor get plan => v1 1")
	})
}

// The note says how far the lost disk had come, and the one peer that is up has all of that.
func TestAKilledNodeMayLoseItsDiskWhileAPeerIsDead(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				_, forgets, dead := s.roles()
				s.Run("owner put plan 1 => accepted v1 \n agent get plan => v1 1")
				replacement := s.copyOfDisk(forgets)
				if disk == "empty" {
					replacement = vfs.NewCrashableMem()
				}
				s.Kill(dead)
				s.Run("owner put plan LONG => accepted v2")
				s.Kill(forgets)
				s.Disks[forgets] = replacement
				s.restart(forgets)
				s.on(forgets, "auditor get plan => v2 LONG", "agent put out x => stale_read plan:v1>v2")
				s.restart(dead)
			})
		})
	}
}

// The one peer that is up lacks what the note says, so it must not get the node's vote.
func TestAKilledNodeThatLostItsDiskElectsNobodyWhoLacksACommit(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		knows, forgets, misses := s.roles()
		s.isolate(misses)
		s.on(knows, "owner put plan 1 => accepted v1")
		s.Kill(forgets)
		s.Disks[forgets] = vfs.NewCrashableMem()
		s.isolate(knows)
		s.Restart(forgets)
		s.refuse(forgets, misses)
		s.Net.Heal()
		s.AwaitReady()
		s.on(misses, "auditor get plan => v1 1")
	})
}

func TestSurvivorsOfALongAbsenceProveEachOther(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		absent, a, b := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		s.Crash(absent)
		time.Sleep(placement.DefaultExcuseAfter + 5*time.Second)
		old := s.copyOfDisk(a)
		s.Run("owner put plan LONG => accepted v2")

		s.Crash(a)
		s.restart(a)
		s.Crash(a, b)
		s.restart(a, b)
		s.Crash(a, b)
		s.Disks[a] = old
		s.Restart(a)
		s.Restart(b)
		s.vouchForOneOfAPair(a)
		s.AwaitReady()
		s.liftQuarantine(a) // v3 is its floor
		s.Crash(b)
		s.Disks[b] = vfs.NewCrashableMem()
		s.Restart(b)
		s.vouchForOneOfAPair(b)
		s.AwaitReady()
		s.on(b, "auditor get plan => v3 LONG")

		// Every commit now needs them both, so the third cannot stand in for either.
		s.Kill(a)
		s.Restart(absent)
		s.refuse(b, absent)
		s.restart(a)

		// Once it is ready it can.
		s.Kill(b)
		s.on(absent, "newcomer get plan => v3 LONG", "newcomer put plan 3 => accepted v4")
	})
}

func TestAVoterThatWasCutOffForLongIsReadyOnlyOnceItVotesAgain(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, absent, _ := s.roles()
		s.isolate(absent)
		time.Sleep(placement.DefaultExcuseAfter + 5*time.Second)
		s.on(leader, "owner put plan 1 => accepted v1")
		s.Net.Heal()
		s.AwaitReady()
		s.Crash(leader)
		s.on(absent, "auditor get plan => v1 1")
	})
}

func TestASingleNode(t *testing.T) {
	play(t, nodetest.Options{Nodes: 1}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1")
		for _, stop := range stops {
			stop(s.Cluster, 0)
			s.restart(0)
		}
		old := s.copyOfDisk(0)
		s.Run("owner put plan 2 => accepted v2")
		s.Kill(0)
		s.Disks[0] = old
		s.Restart(0)
		s.refuse(0)
		if err := s.vouch(0, 0); err != nil {
			s.t.Fatal(err)
		}
		s.AwaitReady()
		s.Run("auditor get plan => v3 1 \n owner put plan 3 => session_pruned") // v3 is the floor
	})
}

// stopsAsDiverged waits until a node has stopped for having another history, and closes it.
func (s *stage) stopsAsDiverged(node int) {
	s.t.Helper()
	select {
	case err := <-s.Nodes[node].Failed():
		if !errors.Is(err, consensus.ErrDiverged) {
			s.t.Fatalf("node %d stopped with: %v", node, err)
		}
	case <-time.After(5 * time.Second):
		s.t.Fatalf("node %d goes on with commits that the cluster has lost", node)
	}
	s.Stop(node)
}

// The operator is wrong, so a commit is lost. The node that has it must not serve beside the others.
func TestANodeWhoseCommitsWereLostStops(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"its log is longer": 0, "its log is shorter": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				forgets, knows, misses := s.rewindUnseen((*nodetest.Cluster).Crash)
				s.Restart(forgets)
				time.Sleep(time.Second)
				if err := s.vouch(misses, forgets); err != nil {
					s.t.Fatal(err)
				}
				s.on(misses, "auditor get plan => v3 1") // v3 is the floor
				time.Sleep(ahead)
				s.Net.Heal()
				s.stopsAsDiverged(knows)
				s.Restart(knows)
				s.stopsAsDiverged(knows)

				s.Disks[knows] = vfs.NewCrashableMem()
				s.restart(knows)
				s.on(knows, "auditor get plan => v3 1")
			})
		})
	}
}

// Every member's disk is put back, so only the node that has no log can notice.
func TestAReplicaWhoseCommitsWereLostStops(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted: ", restarted), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
				a, b, c := s.roles()
				other := 0 + 1 + 2 + 3 - a - b - c
				s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
				old := map[int]*vfs.MemFS{a: s.copyOfDisk(a), b: s.copyOfDisk(b), c: s.copyOfDisk(c)}
				earlier := s.Cluster.Script() // which knows only v1, since versions go back when most disks are old
				earlier.Run("witness get plan => v1 1")
				s.Run("owner put plan 2 => accepted v2 \n sleep 11s")
				s.isolate(other)
				s.Crash(a, b, c)
				for i, disk := range old {
					s.Disks[i] = disk
					s.Restart(i)
				}
				s.Script = earlier
				s.on(a, "sleep 15s", "auditor get plan => v1 1")
				if restarted {
					s.Crash(other)
					s.Restart(other)
				}
				s.Net.Heal()
				s.stopsAsDiverged(other)
			})
		})
	}
}

// A copy from before the other nodes joined has one voter, and so nobody to wait for.
func TestACopyFromWhenTheFounderWasAloneLeadsNobody(t *testing.T) {
	for _, alone := range []time.Duration{0, time.Second} {
		t.Run(fmt.Sprint("cut off for ", alone), func(t *testing.T) {
			noSeeds := func(cfg *node.Config) { cfg.Seeds = nil }
			play(t, nodetest.Options{Nodes: 3, Configure: noSeeds}, func(s *stage) {
				s.Run("owner put plan 1 => accepted v1")
				s.Crash(s.all()...)
				s.restart(s.all()...)
				s.Crash(0)
				s.restart(0)       // under a new ID, so no Raft message is for the copy
				s.Run("sleep 30s") // the log is cut, so nobody can compare its start
				s.Crash(0)
				founder := []cluster.Node{{Address: nodetest.Address(0), MemberID: cluster.NewMemberID(0, 0)}}
				s.Disks[0] = vfs.NewCrashableMem()
				if err := node.Format(s.Disks[0], "/data", "test", 0, placement.Genesis(founder, 16, cluster.Settings{Replicas: 3, MaxReads: 10})); err != nil {
					s.t.Fatal(err)
				}
				s.isolate(0)
				s.Restart(0)
				time.Sleep(alone)
				s.Net.Heal()
				for range 20 {
					if got := s.Do("auditor get plan within=200ms node=0"); got != "unavailable" && got != "v1 1" {
						s.t.Fatal("it answered", got)
					}
				}
				s.AwaitReady()
				s.on(0, "auditor get plan => v1 1", "auditor put plan 2 => accepted v2")
			})
		})
	}
}
