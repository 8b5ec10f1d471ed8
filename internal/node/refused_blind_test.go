package node_test

import (
	"testing"
	"testing/synctest"

	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
)

// A node goes on judging a commit that got 503, from a copy that must keep all that the judging needs.
func TestARepeatedBlindOperationSurvivesA503(t *testing.T) {
	for _, c := range []struct{ operation, first, room, last string }{
		{"takeline board open ann", "nothing_to_take", `put board open:1\n`, "accepted v3 ann:1"},
		{"take open/ ann/", "nothing_to_take", "put open/1 x", "accepted v3 ann/1 x"},
		{"add sum /a -1 min=0", "out_of_bounds sum", `put sum {"a":1}`, "accepted v3"},
	} {
		t.Run(c.operation, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := nodetest.Start(t, nodetest.Options{Nodes: 3, Found: func(s *cluster.Settings) { s.Rules.Parts = "*" }})
				s := &stage{Cluster: nodes, Script: nodes.Script(), t: t}
				s.Run(`owner put board done\n + put sum {"a":0} => accepted v1`)
				s.Run("ann " + c.operation + " key=a => " + c.first)
				s.Run("owner " + c.room + " => accepted v2")
				_, other := s.refuseInAnOutage("ann " + c.operation + " key=b")
				s.on(other, "sleep 5s", "ann "+c.operation+" key=b => "+c.last)
			})
		})
	}
}
