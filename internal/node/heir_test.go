package node_test

import (
	"fmt"
	"testing"
	"time"

	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
)

func TestAnElectionCostsNoLookups(t *testing.T) {
	const agents = 8
	onEachOfSix(t, nil, func(s *stage, home, other int) {
		if home == s.Leader() {
			home = other
		}
		each := func(line string) (lines []string) {
			for i := range agents {
				lines = append(lines, fmt.Sprintf(line, i, i+1))
			}
			return lines
		}
		s.on(home, append(each("agent%[1]d get plan%[2]d => v0 absent"), think, "other get spec => v0 absent")...) // the order goes past their copies
		old := s.Leader()
		s.Crash(old)
		s.on(home, "other get spec => v0 absent")
		if old == home || s.Leader() == old {
			s.t.Fatalf("node %d led, and node %d leads", old, s.Leader())
		}
		s.withoutLookup(home, each("agent%[1]d put plan%[2]d a key=k => accepted v%[2]d")...)
	})
}

func TestNodesWithoutALeaderAskOnlyAFewOthers(t *testing.T) {
	const nodes, beatsInASecond, mostAsked = 20, 10, 3 + 8 + 1 // the members, the others, and itself
	play(t, nodetest.Options{Nodes: nodes}, func(s *stage) {
		s.Crash(0, 1, 2)
		time.Sleep(2 * time.Second)
		if sent := s.measure(func() { time.Sleep(time.Second) })[rpc.Heartbeat].frames; sent > nodes*beatsInASecond*mostAsked {
			s.t.Errorf("they sent %d heartbeats in a second", sent)
		}
	})
}
