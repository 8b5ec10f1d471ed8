package monitor

import (
	"testing"
	"testing/synctest"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

func (w *watched) purge(via int) readgate.Position {
	outcome, err := w.Nodes[via].Gateway().Commit(w.t.Context(), gateway.CommitRequest{
		Session: readgate.SystemSession("rm"), Scope: readgate.ScopeCommit, Forced: true,
		Writes: []readgate.Write{{Shard: "notes", Kind: readgate.Delete, Purge: true}, {Shard: readgate.PurgesShard, Kind: readgate.Delete}},
	})
	if err != nil {
		w.t.Fatal(err)
	}
	return outcome.Position
}

func TestASurveyStraightAfterAPurgeNamesEveryNodeThoughOneIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := watch(t, nodetest.Options{Nodes: 3})
		leader := w.Leader()
		w.Net.Pause(nodetest.Address((leader + 1) % 3))
		for _, purged := range []bool{false, true} {
			if purged {
				w.purge(leader)
			}
			for _, n := range Survey(t.Context(), w.Nodes[leader], 0, Filter{}).Nodes {
				if n.Reasons.Has(node.Wiping) != purged {
					t.Errorf("with a purge %t, node %d has: %s", purged, n.ID, n.Reasons)
				}
			}
		}
	})
}

func TestEveryNodeKnowsOfAPurgeOnceItHasBeenTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := watch(t, nodetest.Options{Nodes: 3})
		TellOfPurge(t.Context(), w.Nodes[0], w.purge(0))
		for i, n := range w.Nodes {
			if !n.Reasons().Has(node.Wiping) {
				t.Errorf("node %d says nothing", i)
			}
		}
	})
}
