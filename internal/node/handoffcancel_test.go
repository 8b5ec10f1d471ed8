package node_test

import (
	"strings"
	"testing"

	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

func TestAHandOffCarriesWhatACancellationBringsBack(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run(`
			owner put budget 900  => accepted v1
			ann get budget        => v1 900
			owner put budget 300  => accepted v2
			ann put plan 900      => stale_read budget:v1>v2
			ann get budget call=5 => v2 300
			sleep 1s`)
		copied := s.Do("early copy ann")
		s.Run(`
			ann cancel 5
			late copy ann     => ` + copied + `
			late put plan 900 => stale_read budget:v1>v2`)
		got := s.Do("early put plan 900")
		knownbug.Open(s.t, "handoff-outruns-cancellation", strings.HasPrefix(got, "stale_read"), "the receiver's plan got %s", got)
	})
}
