package node_test

import (
	"testing"

	"readgate/internal/node/nodetest"
)

// A vouch for an old disk sets a floor, as a restore does. Here that is v3.
func TestARejectionQuotesANamedVersionFromBelowTheFloor(t *testing.T) {
	play(t, nodetest.Options{Nodes: 1}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1")
		s.Stop(0)
		old := s.copyOfDisk(0)
		s.restart(0)
		s.Run("owner put plan 2 => accepted v2")
		s.Kill(0)
		s.Disks[0] = old
		s.Restart(0)
		s.refuse(0)
		s.must(s.vouch(0, 0))
		s.AwaitReady()
		s.liftQuarantine(0)
		s.Run(`bob get plan => v3 1
			bob put plan x version=v0       => stale_read plan:v0>v3
			bob put plan x version=v2 key=k => stale_read plan:v2>v3
			bob put plan x version=v2 key=k => stale_read plan:v2>v3 replayed
			bob get new                     => v3 absent
			cat put new 1                   => accepted v4
			bob put new x version=v0 offer=a => stale_read new:v0>v4 shows 1`)
	})
}
