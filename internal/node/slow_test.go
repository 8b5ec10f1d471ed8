package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// A slowness makes a node slow, until its result is called.
type slowness func(s *stage, slow int) (mend func())

func stutter(stopped, running time.Duration) slowness {
	return func(s *stage, slow int) func() {
		ctx, cancel := context.WithCancel(s.t.Context())
		var done sync.WaitGroup
		done.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(running) {
				s.Net.Pause(nodetest.Address(slow))
				time.Sleep(stopped)
				s.Net.Resume(nodetest.Address(slow))
			}
		})
		return func() { cancel(); done.Wait() }
	}
}

func losePackets(s *stage, slow int) func() {
	for _, i := range s.all() {
		s.Net.SetPath(nodetest.Address(slow), nodetest.Address(i), memnet.Conditions{Loss: 0.05})
	}
	return func() { s.Net.SetConditions(memnet.Conditions{}) }
}

// namesSlow shows that every node's status calls just some nodes slow, and that those say so and turn a balancer away.
func (s *stage) namesSlow(slow ...int) {
	s.t.Helper()
	for i, n := range s.Nodes {
		for _, m := range n.Status().Nodes {
			if m.Slow != slices.Contains(slow, int(m.ID)) {
				s.t.Fatalf("node %d says %+v, and the slow nodes are %v", i, m, slow)
			}
		}
		if is := slices.Contains(slow, i); n.Reasons().Has(node.Slow) != is || n.Spared() != is {
			s.t.Fatalf("node %d is spared: %t, with the reasons %q", i, n.Spared(), n.Reasons())
		}
	}
}

func TestASlowLeaderLosesTheLead(t *testing.T) {
	write := gateway.CommitRequest{Session: "writer", Writes: []readgate.Write{{Shard: "notes", Content: []byte("x")}}}
	for name, slow := range map[string]slowness{"stutter": stutter(200*time.Millisecond, 40*time.Millisecond), "loss": losePackets} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				for range 5 { // so some member has given way before
					leader, other, _ := s.roles()
					mend := slow(s, leader)
					for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
						go func() { _, _ = s.Nodes[leader].Gateway().Commit(s.t.Context(), write) }() // it only makes traffic
					}
					heir := int(s.Nodes[other].Status().Leader)
					if heir == leader {
						s.t.Fatalf("node %d still leads", leader)
					}
					s.namesSlow(leader)
					s.keepsLeader(heir, 10*time.Second)
					mend()
					s.keepsLeader(heir, 20*time.Second)
					s.namesSlow()
				}
			})
		})
	}
}

func TestAMemberThatHasGivenWayDoesSoAgainForAWorseFault(t *testing.T) {
	play(t, nodetest.Options{Nodes: 5}, func(s *stage) {
		for range 5 {
			leader := s.Leader()
			mend := stutter(200*time.Millisecond, 40*time.Millisecond)(s, leader)
			time.Sleep(5 * time.Second)
			if mend(); s.Leader() == leader {
				s.t.Fatalf("node %d still leads", leader)
			}
			time.Sleep(5 * time.Second)
		}
	})
}

func TestTheLeadDoesNotGoToASlowMember(t *testing.T) {
	for name, reason := range map[string]func(s *stage, leader, slow int){
		"an operator asks": func(s *stage, leader, slow int) {
			ctx, cancel := context.WithTimeout(s.t.Context(), 3*time.Second)
			defer cancel()
			if err := s.Nodes[leader].MoveLead(ctx, cluster.NodeID(slow)); !errors.Is(err, context.DeadlineExceeded) {
				s.t.Errorf("the command gave %v", err)
			}
		},
		"it is in the leader's zone": func(s *stage, _, slow int) { s.set(cluster.LeaderZone, zoneOf(slow)); time.Sleep(10 * time.Second) },
		"the leader stops":           func(s *stage, leader, _ int) { s.must(s.Nodes[leader].HandOver(s.t.Context())) },
		"the leader is killed":       func(s *stage, leader, _ int) { s.Kill(leader) },
	} {
		for which := range 2 {
			t.Run(fmt.Sprint(name, ", follower ", which), func(t *testing.T) {
				playInZones(t, 3, func(s *stage) {
					leader, a, b := s.roles()
					slow, prompt := []int{a, b}[which], []int{b, a}[which]
					mend := stutter(200*time.Millisecond, 40*time.Millisecond)(s, slow)
					time.Sleep(15 * time.Second)
					if name != "an operator asks" && name != "it is in the leader's zone" {
						mend() // it is between two stalls, and as ready as the other
						time.Sleep(300 * time.Millisecond)
					}
					defer mend()
					reason(s, leader, slow)
					time.Sleep(time.Second)
					if now := int(s.Nodes[prompt].Status().Leader); now == slow || now < 0 {
						s.t.Errorf("node %d leads, and node %d is slow", now, slow)
					}
				})
			})
		}
	}
}

func TestASlowNodeThatIsNoMemberIsNamed(t *testing.T) {
	play(t, nodetest.Options{Nodes: 5}, func(s *stage) {
		leader, a, b := s.roles()
		slow := slices.IndexFunc(s.all(), func(i int) bool { return i != leader && i != a && i != b })
		defer stutter(time.Second, 2*time.Second)(s, slow)()
		s.keepsLeader(leader, 11*time.Second)
		s.namesSlow(slow)
	})
}

func TestNoNodeIsSlowWhileAllLinksAreLate(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		leader, _, _ := s.roles()
		s.Net.SetConditions(memnet.Conditions{Jitter: 140 * time.Millisecond})
		s.keepsLeader(leader, time.Minute)
		s.namesSlow()
	})
}

func TestWorkThatSlowsAnyLeaderDoesNotKeepTheLeadMoving(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, _, _ := s.roles()
		slow := stutter(200*time.Millisecond, 40*time.Millisecond)
		moves, mend := 0, slow(s, leader)
		for range 2400 {
			time.Sleep(100 * time.Millisecond)
			for _, i := range s.all() {
				if i != leader && int(s.Nodes[i].Status().Leader) == i {
					mend()
					leader, moves, mend = i, moves+1, slow(s, i)
				}
			}
		}
		if mend(); moves != 1 {
			t.Errorf("the lead moved %d times in four minutes", moves)
		}
	})
}
