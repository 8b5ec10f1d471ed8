package node_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// In clusters of 12, nodes 0 to 2 are the members.

func TestOnlyTheMembersOfALargeClusterAreSparedAndTheyStillServe(t *testing.T) {
	play(t, nodetest.Options{Nodes: 12}, func(s *stage) {
		for i, n := range s.Nodes {
			if n.Spared() != (i < 3) || !n.Ready() {
				s.t.Errorf("node %d: spared is %v, and ready is %v", i, n.Spared(), n.Ready())
			}
		}
		s.on(s.Leader(), "agent put plan 1 => accepted v1", "agent get plan => v1 1")
	})
}

func TestAStandInKeepsItsAgentsAndPartitionsAndDoesNotLead(t *testing.T) {
	play(t, nodetest.Options{Nodes: 12}, func(s *stage) {
		before, lost := s.Nodes[11].Status().Nodes, s.Leader()
		s.Crash(lost)
		time.Sleep(timing.GoneAfter + 10*time.Second)
		now := s.Nodes[11].Status().Nodes
		standIn := 3 + slices.IndexFunc(now[3:], func(n node.Summary) bool { return n.Sequencer })
		if standIn < 3 || s.Nodes[standIn].Spared() || now[standIn].Partitions != before[standIn].Partitions {
			s.t.Fatalf("node %d stands in, and is spared: %t. It has %d of its %d partitions", standIn, s.Nodes[standIn].Spared(), now[standIn].Partitions, before[standIn].Partitions)
		}
		s.Crash(s.Leader())
		if time.Sleep(7 * time.Second); s.Leader() == standIn {
			s.t.Error("the stand-in leads")
		}
	})
}

func TestFromSixNodesOnTheLeaderIsSpared(t *testing.T) {
	for _, nodes := range []int{5, 6} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: nodes}, func(s *stage) {
				for i, n := range s.Nodes {
					if want := nodes == 6 && i == s.Leader(); n.Spared() != want {
						s.t.Errorf("node %d of %d: spared is %v, want %v", i, nodes, n.Spared(), want)
					}
				}
			})
		})
	}
}

func TestAWitnessSpeaksForAGatewayThatIsLostBeforeTheLeaderHearsIt(t *testing.T) {
	play(t, nodetest.Options{Nodes: 12}, func(s *stage) {
		s.Run("owner put plan 1 + put notes 1 => accepted v1")
		s.lose(rpc.SentSet, 11, anyNode)
		s.on(11, "ann get plan answer=lost => v1 1")
		time.Sleep(hop)
		s.Crash(11)
		s.on(7, "ann put plan 2 => accepted v2")

		// Node 10's witness is the one that has just been lost.
		time.Sleep(time.Second)
		s.lose(rpc.SentSet, 10, anyNode)
		s.on(10, "bob get notes answer=lost => v1 1")
		time.Sleep(hop)
		s.Crash(10, s.Leader())
		s.on(7, "bob put notes 2 => accepted v3")
	})
}

func TestALostWitnessCostsNoWrite(t *testing.T) {
	play(t, nodetest.Options{Nodes: 12}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1")
		s.lose(rpc.Witness, anyNode, anyNode)
		s.on(5, "ann get plan answer=lost => v1 1")
		s.on(7, "ann put plan 2 => accepted v2")
	})
}

func TestTheFeedIsPushedAndIsAskedForIfPushesAreLost(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		version := 0
		commits := func() {
			for range 100 {
				version++
				s.Run(fmt.Sprintf("agent%d put note%[1]d 1 => accepted v%[1]d", version))
			}
		}
		if sent := s.measure(commits); sent[rpc.Push].frames < 200 || 5*(sent[rpc.Feed].frames+sent[rpc.Subscribe].frames) > sent[rpc.Push].frames {
			s.t.Errorf("%d pushes took %d requests and %d subscriptions", sent[rpc.Push].frames, sent[rpc.Feed].frames, sent[rpc.Subscribe].frames)
		}
		s.lose(rpc.Push, anyNode, anyNode)
		commits()
	})
}

func TestATicksBatchesAndOtherOperationsShareOneSubmission(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, gateway, _ := s.roles()
		client := s.Nodes[gateway].Gateway().Sequencer
		client.SetTick(3 * time.Millisecond)
		var batches sync.WaitGroup
		const ticks = 10
		sent := s.measure(func() {
			for range ticks {
				client.Expect(3)
				for range 3 {
					batches.Go(func() {
						if err := client.SubmitAll(s.t.Context(), new(submit.Ops).Add(&sequencer.Op{}), true); err != nil {
							s.t.Error(err)
						}
					})
					time.Sleep(100 * time.Microsecond)
				}
				client.Post(&sequencer.Op{})
				time.Sleep(2700 * time.Microsecond)
			}
		})
		if batches.Wait(); sent[rpc.Submission].frames != ticks {
			s.t.Errorf("%d ticks took %d submissions", ticks, sent[rpc.Submission].frames)
		}
		// A batch that has been promised, and never comes, only delays the others.
		client.Expect(2)
		if err := client.SubmitAll(s.t.Context(), new(submit.Ops).Add(&sequencer.Op{}), true); err != nil {
			s.t.Error(err)
		}
	})
}

func TestATickingNodeTellsAWitnessAtOnceAndTheLeaderWithItsNextSubmission(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		for i := range s.Nodes {
			s.Nodes[i].Gateway().SetTick(timing.MaxTick)
		}
		s.Run("owner put plan 1 + put notes 1 => accepted v1")
		lost, other := (s.Leader()+1)%3, (s.Leader()+2)%3 // the first one's witness is the second
		restore := s.lose(rpc.Witness, anyNode, anyNode)
		s.on(lost, "ann get plan answer=lost => v1 1")
		s.must(s.Nodes[lost].Gateway().Sequencer.SubmitAll(s.t.Context(), new(submit.Ops).Add(&sequencer.Op{}), true))
		s.lose(rpc.SentSet, lost, anyNode)
		s.on(lost, "ann put plan 2 => accepted v2")
		restore()

		s.on(lost, "bob get notes answer=lost => v1 1")
		time.Sleep(hop)
		s.Crash(lost)
		s.on(other, "bob put notes 2 => accepted v3")
	})
}
