package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
)

// A writer on the leader is sent back as fast as its nearest follower answers, and each try costs a round.
func TestAWriterPausesWhileASlowNodeHoldsATicket(t *testing.T) {
	for name, line := range map[string]string{"in a convoy": "x", "alone": strings.Repeat("x", 300<<10)} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				const lag, nearby = 40 * time.Millisecond, 20 * time.Microsecond
				leader, far, _ := s.roles()
				s.Run("owner put log x => accepted v1")
				s.Net.SetConditions(memnet.Conditions{Delay: nearby})
				s.delayFrom(far, lag)
				frames, longest := 0, time.Duration(0)
				for _, sent := range s.measure(func() {
					slow := s.Go(fmt.Sprint("far append log y key=k node=", far))
					for i := range 8 { // these make it lose its race, and take a ticket
						time.Sleep(lag * 3 / 4)
						began := time.Now()
						s.Do(fmt.Sprintf("near append log %s key=k%d node=%d", line, i, leader))
						longest = max(longest, time.Since(began))
					}
					s.expect(slow, "accepted v4")
				}) {
					frames += sent.frames
				}
				if longest < lag/2 || frames > 1000 {
					s.t.Errorf("a write waited for %v, and the nodes sent %d messages", longest, frames)
				}
			})
		})
	}
}
