package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// The first disk and a new node are alone at first, and then learn the real map from a node that is no member.
func TestTheFoundersFirstDiskBesideANewNodeStopsNoNode(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		const founder, spare, newcomer = 0, 3, 4
		if slices.ContainsFunc(s.Nodes[0].Status().Nodes, func(m node.Summary) bool { return m.Sequencer == (m.ID == spare) }) {
			s.t.Fatal("the members are not the first three nodes")
		}
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.Kill(1, 2, spare)
		s.Crash(founder)
		s.Disks[founder] = s.foundersFirstDisk()
		s.split(founder, newcomer)
		s.Restart(founder)
		s.addHost(newcomer, vfs.NewMem())
		time.Sleep(2 * time.Second)
		for _, i := range []int{1, 2, spare} {
			s.Restart(i)
		}
		s.on(1, "sleep 5s", "owner put plan 2 => accepted v2")
		s.split(founder, newcomer, spare)
		time.Sleep(6 * time.Second)
		s.split(founder, newcomer, spare, 1)
		time.Sleep(3 * time.Second)
		s.Net.Heal()
		time.Sleep(10 * time.Second)
		for _, i := range []int{founder, 1, 2, spare, newcomer} {
			select {
			case err := <-s.Nodes[i].Failed():
				s.t.Errorf("node %d stopped: %v", i, err)
			default:
			}
		}
		s.awaitReady(founder, newcomer)
		s.on(founder, "auditor get plan => v2 2")
		s.on(1, "auditor get plan => v2 2")
		s.on(spare, "auditor get plan => v2 2")
	})
}

// The real map names the founder as a member, so the others' replicas ask it for the log.
func TestNoSoundNodeFollowsTheLogOfTheFoundersFirstDisk(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1 \n sleep 12s")
		s.Kill(1, 2, 3)
		s.Crash(0)
		s.Disks[0] = s.foundersFirstDisk()
		s.Restart(0)
		newcomer := s.addHost(4, vfs.NewMem())
		time.Sleep(30 * time.Second) // in which a false log would outgrow the real one
		for _, i := range []int{3, 1, 2} {
			s.Restart(i)
			time.Sleep(3 * time.Second)
		}
		time.Sleep(10 * time.Second)
		s.on(1, "auditor get plan => v1 1", "auditor put plan 2 => accepted v2")
		s.awaitReady(0, 1, 2, 3, newcomer)
	})
}

// The first disk answers as an empty one does, so the other two need no vouch.
func TestAllMembersServeAfterAPowerCutThoughAFirstDiskCameBackFirst(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
		s.Crash(s.all()...)
		s.Disks[0] = s.foundersFirstDisk()
		s.Restart(0)
		newcomer := s.addHost(3, vfs.NewMem())
		time.Sleep(5 * time.Second)
		s.Restart(1)
		s.Restart(2)
		time.Sleep(20 * time.Second)
		s.on(1, "auditor get plan => v1 1")
		s.awaitReady(0, newcomer)
		s.on(0, "auditor get plan => v1 1")
	})
}

func TestTheFoundersFirstDiskAmongOnlyNewNodesLeavesOneCluster(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1")
		s.Crash(0)
		s.split(1, 2)
		s.startHost(0, 0, s.foundersFirstDisk())
		a, b := s.addHost(3, vfs.NewMem()), s.addHost(4, vfs.NewMem())
		s.on(1, "sleep 20s", "ann get plan => v1 1", "ann put plan 2 => accepted v2")
		s.refuse(0, a, b)
		if w := s.Nodes[0].Status().Waiting; w == nil || w.Command != "readgate cluster found" || !strings.Contains(w.Reason, "If the cluster has ever served") {
			s.t.Errorf("it says %+v", w)
		}
		s.Net.Heal()
		s.awaitReady(0, a, b)
		s.on(0, "auditor get plan => v2 2")
	})
}
