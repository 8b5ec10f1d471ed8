package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
)

// These are about a leader that keeps its majority, but has lost its links to other nodes.

func (s *stage) cutFrom(host int, others ...int) {
	for _, i := range others {
		s.Net.Partition([]string{nodetest.Address(host)}, []string{nodetest.Address(i)})
	}
}

// keepsLeader shows that one node leads throughout some time.
func (s *stage) keepsLeader(leader int, lasts time.Duration) {
	s.t.Helper()
	for end := time.Now().Add(lasts); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if now := int(s.Nodes[leader].Status().Leader); now != leader {
			s.t.Fatalf("node %d leads in place of node %d", now, leader)
		}
	}
}

func TestALeaderHandsOverToAMemberThatHearsMoreNodes(t *testing.T) {
	for _, nodes := range []int{6, 12} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: nodes}, func(s *stage) {
				leader, a, b := s.roles()
				others := slices.DeleteFunc(s.all(), func(i int) bool { return i == leader || i == a || i == b })
				s.Run("owner put plan " + marked("one") + " => accepted v1")
				s.cutFrom(leader, others...)
				time.Sleep(5 * time.Second)
				for _, i := range append(others, a, b) {
					s.on(i, fmt.Sprint("auditor", i, " get plan => v1 ", marked("one")))
					s.mustAccept(fmt.Sprint("agent", i, " put doc", i, " ", marked("two"), " node=", i))
				}
				s.keepsLeader(int(s.Nodes[a].Status().Leader), 30*time.Second)
			})
		})
	}
}

func TestALeaderStaysWhileNoMemberHearsMoreNodes(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		leader, a, b := s.roles()
		others := slices.DeleteFunc(s.all(), func(i int) bool { return i == leader || i == a || i == b })
		s.Crash(others[0])
		s.keepsLeader(leader, 6*time.Second)
		s.cutFrom(leader, others[0]) // so that it hears of the return a little later than the others
		s.Restart(others[0])
		s.keepsLeader(leader, time.Second)
		s.Net.Heal()
		s.keepsLeader(leader, 6*time.Second)
		for i, member := range []int{leader, a, b} {
			s.cutFrom(member, others[i])
		}
		s.keepsLeader(leader, 15*time.Second)
	})
}

func TestALeaderHandsOverToTheMemberThatKeepsUp(t *testing.T) {
	for slow := range 2 {
		t.Run(fmt.Sprint("follower ", slow, " is slow"), func(t *testing.T) {
			playOnLogDisks(t, 4, func(s *stage, disks *syncTimes) {
				leader, a, b := s.roles()
				followers := []int{a, b}
				disks.set(400*time.Millisecond, followers[slow])
				s.cutFrom(leader, slices.DeleteFunc(s.all(), func(i int) bool { return i == leader || i == a || i == b })...)
				for end := time.Now().Add(8 * time.Second); int(s.Nodes[leader].Status().Leader) == leader && time.Now().Before(end); {
					_, _ = s.Nodes[leader].Gateway().Commit(s.t.Context(), gateway.CommitRequest{ // it only keeps the log moving
						Session: "writer", Writes: []readgate.Write{{Shard: "notes", Content: []byte("x")}},
					})
					time.Sleep(5 * time.Millisecond)
				}
				time.Sleep(time.Second)
				s.keepsLeader(followers[1-slow], time.Second)
			})
		})
	}
}

// A node with a slow uplink jams only its link to the leader, whichever member that is.
func TestANodeThatNoLeaderHearsDoesNotKeepTheLeadMoving(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		leader, a, b := s.roles()
		jammed := slices.DeleteFunc(s.all(), func(i int) bool { return i == leader || i == a || i == b })
		s.cutFrom(leader, jammed...)
		moves := 0
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			for _, i := range s.all() {
				if i != leader && int(s.Nodes[i].Status().Leader) == i {
					leader, moves = i, moves+1
					s.Net.Heal()
					s.cutFrom(leader, jammed...)
				}
			}
		}
		if moves == 0 || moves > 3 {
			t.Errorf("the lead moved %d times in a minute", moves)
		}
	})
}
