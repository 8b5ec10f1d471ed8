package node_test

import (
	"testing"

	"readgate/internal/node/nodetest"
)

func TestTwoMembersThatRebootAtNewAddressesMeetThroughTheThird(t *testing.T) {
	for name, down := range map[string][]int{"which runs on": {1, 2}, "which reboots too": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3, Configure: keyed}, func(s *stage) {
				s.Run("owner put plan 1 => accepted v1 \n sleep 1s")
				if s.Crash(down...); s.Nodes[0] == nil {
					s.Restart(0)
				}
				a, b := s.addHost(1, s.Disks[1], keyed), s.addHost(2, s.Disks[2], keyed)
				s.awaitReady(0, a, b)
				s.on(b, "auditor get plan => v1 1")
			})
		})
	}
}
