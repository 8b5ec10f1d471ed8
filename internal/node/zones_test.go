package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

func zoneOf(i int) string { return fmt.Sprint("zone", i%3) }

// playInZones is play for a cluster in three zones that has come to rest.
func playInZones(t *testing.T, nodes int, script func(*stage)) {
	t.Helper()
	play(t, nodetest.Options{Nodes: nodes, Configure: func(c *node.Config) { c.Zone = zoneOf(int(c.ID)) }}, func(s *stage) {
		for time.Sleep(time.Second); s.Nodes[0].Status().Moving > 0; {
			time.Sleep(time.Second)
		}
		script(s)
	})
}

func (s *stage) set(name, value string) {
	s.t.Helper()
	_, err := s.Nodes[s.Leader()].Choose(s.t.Context(), cluster.Choices{name: value})
	s.must(err)
}

func TestTheLeadGoesToItsZoneOnceThatIsSteady(t *testing.T) {
	playInZones(t, 3, func(s *stage) {
		leader, wanted, other := s.roles()
		s.set(cluster.LeaderZone, zoneOf(wanted))
		time.Sleep(6 * time.Second)
		s.keepsLeader(wanted, time.Second)

		s.cutFrom(wanted, leader, other)
		time.Sleep(time.Second)
		standIn := int(s.Nodes[other].Status().Leader)
		for range 3 {
			s.Net.Heal()
			s.keepsLeader(standIn, 3*time.Second)
			s.cutFrom(wanted, leader, other)
			s.keepsLeader(standIn, time.Second)
		}
		s.Net.Heal()
		time.Sleep(7 * time.Second)
		s.keepsLeader(wanted, time.Second)
	})
}

func TestTheLeadStaysOutOfItsZoneWhileThatHearsFewerNodes(t *testing.T) {
	playInZones(t, 4, func(s *stage) {
		leader, wanted, _ := s.roles()
		s.cutFrom(wanted, 3)
		s.set(cluster.LeaderZone, zoneOf(wanted))
		s.keepsLeader(leader, 12*time.Second)
	})
}

func TestAnOperatorMovesTheLead(t *testing.T) {
	playInZones(t, 4, func(s *stage) {
		move := func(to int, want error) {
			t.Helper()
			ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
			defer cancel()
			if err := s.Nodes[3].MoveLead(ctx, cluster.NodeID(to)); !errors.Is(err, want) {
				s.t.Fatalf("moving the lead to node %d: %v, want %v", to, err, want)
			}
		}
		leader, a, b := s.roles()
		move(a, nil)
		move(3, consensus.ErrNoMember)
		move(9, consensus.ErrNoSuchNode)
		s.Crash(b)
		time.Sleep(time.Second)
		move(b, context.DeadlineExceeded)
		s.set(cluster.LeaderZone, zoneOf(a))
		time.Sleep(time.Second)
		move(leader, consensus.ErrNotPreferred)
		s.keepsLeader(a, 6*time.Second)
	})
}

func TestBodiesComeFromTheGatewaysOwnZone(t *testing.T) {
	playInZones(t, 6, func(s *stage) {
		writeAll(s, 1)
		for i, n := range s.Nodes {
			for far := range s.Nodes {
				if zoneOf(far) != zoneOf(i) {
					defer s.lose(rpc.Contents, i, far)()
				}
			}
			if sent := s.measure(func() { readAll(s.t, n, 1) }); sent[rpc.Revisions].frames != 0 {
				s.t.Errorf("node %d asked another zone", i)
			}
		}
	})
}

func TestANodeThatStopsCleanlyKeepsItsPartitions(t *testing.T) {
	playInZones(t, 5, func(s *stage) {
		s.set(cluster.StopGrace, "30s")
		stopped, witness, _ := s.roles() // the leader, so that another has to know of the stop
		had := s.Nodes[witness].Status().Nodes[stopped].Partitions
		s.shutDown(stopped)
		time.Sleep(28 * time.Second)
		if status := s.Nodes[witness].Status(); status.Nodes[stopped].Partitions != had || status.Moving > 0 || status.Nodes[stopped].Sequencer {
			s.t.Errorf("it had %d partitions; within the grace it is %+v, and %d move", had, status.Nodes[stopped], status.Moving)
		}
		time.Sleep(8 * time.Second)
		if left := s.Nodes[witness].Status().Nodes[stopped].Partitions; left >= had {
			s.t.Errorf("after the grace it has %d partitions of %d", left, had)
		}
	})
}

func TestADrainedNodeGivesUpAllWorkAndGetsItBack(t *testing.T) {
	for _, nodes := range []int{3, 6} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			playInZones(t, nodes, func(s *stage) {
				writeAll(s, 1)
				drained, a, b := s.roles()
				s.must(s.Nodes[a].SetDrained(s.t.Context(), cluster.NodeID(drained), true))
				time.Sleep(10 * time.Second)
				now := s.Nodes[a].Status().Nodes[drained]
				if spare := nodes > 3; s.Leader() == drained || !s.Nodes[drained].Spared() || now.Sequencer == spare || (now.Partitions > 0) == spare {
					s.t.Fatalf("node %d leads, and the drained one is %+v", s.Leader(), now)
				}
				s.shutDown(drained)
				s.Restart(drained)
				if s.AwaitReady(); !s.Nodes[drained].Spared() {
					s.t.Error("a restart ended the drain")
				}
				s.must(s.Nodes[b].SetDrained(s.t.Context(), cluster.NodeID(drained), false))
				time.Sleep(10 * time.Second)
				if s.Nodes[drained].Spared() || slices.ContainsFunc(s.Nodes[a].Status().Nodes, func(m node.Summary) bool { return m.Partitions == 0 }) {
					s.t.Errorf("after the drain the nodes are %+v", s.Nodes[a].Status().Nodes)
				}
				readAll(s.t, s.Nodes[drained], 1)
			})
		})
	}
}
