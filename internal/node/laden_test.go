package node_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
)

// playLaden runs a test on a large cluster whose log takes 8,000 reads a second, and has done so for some time.
func playLaden(t *testing.T, test func(s *stage, leader int)) {
	if testing.Short() {
		t.Skip("it makes 100,000 reads")
	}
	play(t, nodetest.Options{Nodes: 12}, func(s *stage) {
		leader, a, b := s.roles()
		via := 0
		for via == leader || via == a || via == b {
			via++
		}
		ctx, cancel := context.WithCancel(s.t.Context())
		var readers sync.WaitGroup
		defer readers.Wait()
		defer cancel()
		readers.Go(func() {
			for round := 0; ctx.Err() == nil; round++ {
				for i := range 400 {
					readers.Go(func() {
						_, _, _ = s.Nodes[via].Gateway().Read(ctx, gateway.ReadRequest{Session: fmt.Sprint("reader", round, ".", i), Shard: "absent", Head: true}) // it only makes load
					})
				}
				time.Sleep(50 * time.Millisecond)
			}
		})
		time.Sleep(6 * time.Second)
		test(s, leader)
	})
}

func TestALadenLeaderKeepsTheLeadThoughItIsLate(t *testing.T) {
	playLaden(t, func(s *stage, leader int) {
		defer stutter(200*time.Millisecond, 300*time.Millisecond)(s, leader)()
		s.keepsLeader(leader, 10*time.Second)
	})
}

func TestALadenLeaderThatHardlyRunsLosesTheLead(t *testing.T) {
	playLaden(t, func(s *stage, leader int) {
		mend := stutter(200*time.Millisecond, 40*time.Millisecond)(s, leader)
		time.Sleep(5 * time.Second)
		if mend(); s.Leader() == leader {
			s.t.Errorf("node %d still leads", leader)
		}
	})
}

func TestLosingALadenLeaderDelaysByAtMost700ms(t *testing.T) {
	for _, loss := range []string{"powered off", "deaf"} {
		t.Run(loss, func(t *testing.T) {
			playLaden(t, func(s *stage, leader int) {
				if wait := s.longestWait(leader, func() { losses[loss](s, leader) }); wait > 700*time.Millisecond {
					s.t.Errorf("a request took %v", wait)
				}
			})
		})
	}
}
