package node_test

import (
	"fmt"
	"testing"

	"readgate"
	"readgate/internal/node/nodetest"
)

// After more writes than the leader will name, a search is checked against a listing, which lacks what was deleted.
func TestADeletedMatchIsNoticedAmongVeryManyWrites(t *testing.T) {
	play(t, nodetest.Options{}, func(s *stage) {
		s.Run(`owner put d/a x         => accepted v1
			ann search d/ text=x names=yes => d/a
			owner delete d/a               => accepted v2`)
		for i := range 1100 {
			put(s.t, s.Nodes[0], fmt.Sprint("agent", i), fmt.Sprint("d/", i), nil, readgate.Accepted)
		}
		s.Run("ann put out 1 => stale_read d/?search>v2")
	})
}
