package httpapi_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/operator"
)

// tableLost is the gateway of a cluster whose last write of the tokens is in a lost bundle.
type tableLost struct{ *gateway.Gateway }

func (tableLost) Latest(context.Context, string) (readgate.Document, readgate.Position, error) {
	return readgate.Document{}, 0, errors.New("no replica has got that far")
}

func TestGivingUpBundlesNeedsNoTableOfTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{})
		c.Script().Run("ann put a 1 + put b 2 => accepted v1\nann put a 3 => accepted v2")
		c.Stop(0)
		c.Restart(0) // the leader now cannot tell whether the token was retired before
		c.AwaitReady()
		n := c.Nodes[0]
		server := httpapi.New(httpapi.Config{Gateway: tableLost{n.Gateway()}, Tokens: edge.TokensRequired, AdminToken: "root"})
		operator.Mount(server.Admin, n)
		blind := &pipedNode{server, t, listenOnPipes(t, server)}
		blind.do("DELETE "+operator.LostBundlesPath, "", asAdmin).want(412, readgate.PreconditionFailed) // the leader has looked, and found none lost
	})
}

func TestWhyPromisesAQuarantinedSessionNoObserveMode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		found := func(s *cluster.Settings) { s.Restored, s.Rules.Observe = true, true }
		n := pipeNode(t, nodetest.Start(t, nodetest.Options{Found: found}).Nodes[0], 0)
		observing := func() bool {
			return decode[operator.Session](n.do("GET "+operator.SessionPath+"?name=admin/a", "", asAdmin).ok()).Observing
		}
		n.do("PUT /s/a/v1/shards/a", "", asAdmin).want(410, readgate.SessionPruned)
		equal(t, "observe mode", observing(), false)
		n.do("DELETE /s/a/v1/session", "", asAdmin).want(204, "")
		equal(t, "observe mode after a reset", observing(), true)
	})
}
