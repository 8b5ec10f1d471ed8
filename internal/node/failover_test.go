package node_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
)

// losses are the ways to lose a node. Only the first tells its peers.
var losses = map[string]func(s *stage, node int){
	"killed":      func(s *stage, node int) { s.Net.Crash(nodetest.Address(node)) },
	"powered off": func(s *stage, node int) { s.Net.PowerOff(nodetest.Address(node)) },
	"paused":      func(s *stage, node int) { s.Net.Pause(nodetest.Address(node)) },
	"deaf": func(s *stage, node int) {
		for i := range s.Nodes {
			s.Net.Cut(nodetest.Address(i), nodetest.Address(node))
		}
	},
	"mute": func(s *stage, node int) {
		for i := range s.Nodes {
			s.Net.Cut(nodetest.Address(node), nodetest.Address(i))
		}
	},
}

// longestWait keeps an agent busy on every node but one, for a while before and
// after a fault, and returns the simulated time of the slowest request.
func (s *stage) longestWait(except int, fault func()) (longest time.Duration) {
	var agents sync.WaitGroup
	var mu sync.Mutex
	end := time.Now().Add(2 * time.Second)
	for node := range s.Nodes {
		if node == except {
			continue
		}
		agents.Go(func() {
			for i := 0; time.Now().Before(end); i++ {
				for _, request := range []string{"get %s", "put %s LONG", "append %s x"} {
					start, name := time.Now(), fmt.Sprint("task", end.UnixMilli(), "-", node, "-", i)
					answer := s.Do(fmt.Sprintf("%s "+request+" node=%d", name, name, node))
					if answer != "v0 absent" && !strings.HasPrefix(answer, "accepted") {
						s.t.Errorf("%s on node %d: %s", request, node, answer)
					}
					mu.Lock()
					longest = max(longest, time.Since(start))
					mu.Unlock()
				}
				time.Sleep(20 * hop)
			}
		})
	}
	time.Sleep(300 * time.Millisecond)
	fault()
	agents.Wait()
	return longest
}

func TestLosingTheLeaderDelaysByAtMost700ms(t *testing.T) {
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				leader := s.Leader()
				if wait := s.longestWait(leader, func() { lose(s, leader) }); wait > 700*time.Millisecond {
					s.t.Errorf("a request took %v", wait)
				}
			})
		})
	}
}

// A leader tells gateways of a commit before its followers know. If it stops just
// then, every replica that runs is behind what the gateways ask for.
func TestALeaderThatStopsInMidRoundCostsOnlyTheElection(t *testing.T) {
	for offset := range 6 {
		t.Run(fmt.Sprint("after ", offset, " hops"), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
				leader, a, b := s.roles()
				wait := s.longestWait(leader, func() {
					time.Sleep(time.Duration(offset) * hop)
					s.Net.Cut(nodetest.Address(leader), nodetest.Address(a))
					s.Net.Cut(nodetest.Address(leader), nodetest.Address(b))
					time.Sleep(3 * hop)
					s.Net.Pause(nodetest.Address(leader))
				})
				if wait > 450*time.Millisecond {
					s.t.Errorf("a request took %v", wait)
				}
			})
		})
	}
}

// A request may still wait out one hedge for each replica that it asks.
func TestLosingAFollowerPausesNobody(t *testing.T) {
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				leader, follower, _ := s.roles()
				term := s.Nodes[leader].Status().Term
				if wait := s.longestWait(follower, func() { lose(s, follower) }); wait > 150*time.Millisecond {
					s.t.Errorf("a request took %v", wait)
				}
				if now := s.Nodes[leader].Status(); now.Term != term || int(now.Leader) != leader {
					s.t.Errorf("there was an election: %+v", now)
				}
			})
		})
	}
}

func TestHandingOverIsInvisible(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader := s.Leader()
		wait := s.longestWait(leader, func() {
			if err := s.Nodes[leader].HandOver(s.t.Context()); err != nil {
				s.t.Error(err)
			}
			s.Net.Crash(nodetest.Address(leader))
		})
		if wait > 150*time.Millisecond {
			s.t.Errorf("a request took %v", wait)
		}
	})
}

// Agents use every node but the one whose turn it is, as behind a load balancer.
func TestARollingRestartIsInvisible(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader := s.Leader()
		for i := range s.Nodes {
			node := (leader + i) % len(s.Nodes)
			wait := s.longestWait(node, func() {
				if err := s.Nodes[node].HandOver(s.t.Context()); err != nil {
					s.t.Error(err)
				}
				s.Stop(node)
				time.Sleep(time.Duration(i) * 200 * time.Millisecond)
				s.Restart(node)
				s.AwaitReady()
			})
			if wait > 150*time.Millisecond {
				s.t.Errorf("a request took %v while node %d restarted", wait, node)
			}
		}
	})
}

func TestPunctualLeaderIsReplacedEarly(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		s.Run("sleep 4s")
		leader := s.Leader()
		if wait := s.longestWait(leader, func() { s.Net.Pause(nodetest.Address(leader)) }); wait > 250*time.Millisecond {
			s.t.Errorf("a request took %v", wait)
		}
		s.Net.Resume(nodetest.Address(leader))
	})
}

func TestPunctualLeaderIsReplacedEarlyThoughAFollowerHasJustComeBack(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, away, _ := s.roles()
		for range 4 {
			s.Net.Pause(nodetest.Address(away))
			time.Sleep(4 * time.Second)
			s.Net.Resume(nodetest.Address(away))
			time.Sleep(time.Second)
			away = s.Leader()
			if wait := s.longestWait(away, func() { s.Net.Pause(nodetest.Address(away)) }); wait > 250*time.Millisecond {
				s.t.Errorf("a request took %v", wait)
			}
		}
		s.Net.Resume(nodetest.Address(away))
	})
}

func TestPunctualLeaderIsReplacedEarlyAfterOneThatStuttered(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		time.Sleep(4 * time.Second)
		mend := stutter(200*time.Millisecond, 40*time.Millisecond)(s, s.Leader())
		time.Sleep(5 * time.Second)
		mend()
		time.Sleep(15 * time.Second)
		leader := s.Leader()
		if wait := s.longestWait(leader, func() { s.Net.Pause(nodetest.Address(leader)) }); wait > 250*time.Millisecond {
			s.t.Errorf("a request took %v", wait)
		}
		s.Net.Resume(nodetest.Address(leader))
	})
}

func TestBriefStallsOfEveryLeaderCostOneElection(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		term := s.Nodes[s.Leader()].Status().Term
		for range 10 {
			time.Sleep(6 * time.Second)
			leader := nodetest.Address(s.Leader())
			s.Net.Pause(leader)
			time.Sleep(170 * time.Millisecond)
			s.Net.Resume(leader)
		}
		time.Sleep(time.Second)
		if elections := s.Nodes[s.Leader()].Status().Term - term; elections > 1 {
			s.t.Errorf("there were %d elections", elections)
		}
	})
}

// Its first gap is too short for an election, and shows that the longer ones are usual.
func TestLeaderWhoseGapsAreUsualKeepsItsLease(t *testing.T) {
	stall := func(s *stage, node int, d time.Duration) {
		s.Net.Pause(nodetest.Address(node))
		time.Sleep(d)
		s.Net.Resume(nodetest.Address(node))
	}
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("sleep 4s")
		leader := s.Leader()
		term := s.Nodes[leader].Status().Term
		s.longestWait(leader, func() {
			stall(s, leader, 85*time.Millisecond)
			time.Sleep(time.Second)
			stall(s, leader, 200*time.Millisecond)
		})
		if got := s.Nodes[leader].Status().Term; got != term {
			s.t.Errorf("a leader whose gaps are usual has lost term %d to %d", term, got)
		}
	})
}
