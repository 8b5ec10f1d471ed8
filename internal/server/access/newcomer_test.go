package access_test

import (
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
)

// A node can fetch the table before the map has it, and a revocation asks only the nodes in the map.
func TestARevocationReachesANodeThatHasJustStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		storeOn := func(n *node.Node) *access.Store {
			s := access.NewStore(n.Gateway(), "")
			s.Join(node.TokenPeers{Node: n})
			return s
		}
		revoker := storeOn(c.Nodes[0])
		storeOn(c.Nodes[1])
		storeOn(c.Nodes[2])
		token, secret := issue(t, revoker, "ann")
		time.Sleep(time.Second)
		added := c.Add()
		newcomer := storeOn(c.Nodes[added])
		authenticate(t, newcomer, secret, nil)
		if err := revoker.Revoke(t.Context(), token.ID); err != nil {
			t.Fatal(err)
		}
		authenticate(t, newcomer, secret, access.ErrUnknownToken)
	})
}
