package node_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
)

// Writers on the leader's node change the board in every round, and always reach the leader first.
func TestACommitOnPartsOfABusyShardDoesNotStarve(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond})
		near := s.Leader()
		far := (near + 1) % len(s.Nodes)
		accept := func(format string, args ...any) {
			if answer := s.Do(fmt.Sprintf(format, args...)); !strings.HasPrefix(answer, "accepted") {
				s.t.Errorf(format+": %s", append(args, answer)...)
			}
		}
		accept(`owner put board a0;\nb0;\nc0;\nd0;\n`)
		done := make(chan struct{})
		var writers sync.WaitGroup
		for _, name := range []string{"a", "b", "c"} {
			writers.Go(func() {
				s.Do(fmt.Sprintf("%s get board?lines:%[1]s", name))
				for i := 0; !s.t.Failed(); i++ {
					select {
					case <-done:
						return
					default:
						accept("%s edit board %[1]s%d; %[1]s%[3]d; key=%[3]d node=%d", name, i, i+1, near)
					}
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		s.Do("d get board?lines:d")
		for i := range 5 {
			accept("d put note x key=note%d node=%d within=250ms", i, far)
			accept("d edit board d%d; d%d; node=%d within=250ms", i, i+1, far)
		}
		close(done)
		writers.Wait()
	})
}
