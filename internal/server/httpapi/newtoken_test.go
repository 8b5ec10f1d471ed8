package httpapi_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
	"readgate/internal/verify/knownbug"
)

func TestATokenThatAnotherNodeHasJustIssuedIsNoShardsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		issuer, other := pipeNode(t, c.Nodes[0], 0), pipeNode(t, c.Nodes[1], 0)
		agent, _ := issuer.issue(0)
		other.do("PUT /s/a/v1/shards/a", "", agent).ok()
		time.Sleep(timing.RefreshTableEvery * 3 / 2) // every node is told of the tokens of a table that is new
		bearer, _ := issuer.issue(0)
		put := "PUT /s/a/v1/shards/keys/" + strings.TrimPrefix(bearer, "Authorization: Bearer ")
		status := other.do(put, "", agent).status
		knownbug.ByChance(t, "new-token-passes-as-name", status == 400, "a shard with that name got %d", status) // the node may just have fetched the table
		time.Sleep(2 * access.MaxTableAge)
		other.do(put, "", agent).want(400, api.BadName)
	})
}
