package httpapi_test

import (
	"crypto/rand"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
)

func TestATokenThatAnotherNodeHasJustIssuedIsNoShardsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		issuer, other := pipeNode(t, c.Nodes[0], 0), pipeNode(t, c.Nodes[1], 0)
		agent, _ := issuer.issue(0)
		other.do("PUT /s/a/v1/shards/a", "", agent).ok()
		for _, request := range [][2]string{
			{"PUT /s/a/v1/shards/keys/%", ""},
			{"GET /s/a/v1/shards/keys/%", ""},
			{"GET /s/a/v1/shards?prefix=%/", ""},
			{"POST /s/a/v1/commits", `{"writes": [{"shard": "%", "content": ""}]}`},
		} {
			time.Sleep(timing.RefreshTableEvery * 3 / 2) // every node is told of the tokens of a table that is new
			bearer, _ := issuer.issue(0)
			named := strings.NewReplacer("%", strings.TrimPrefix(bearer, "Authorization: Bearer "))
			other.do(named.Replace(request[0]), named.Replace(request[1]), agent).want(400, api.BadName)
		}
		other.do("PUT /s/a/v1/shards/keys/rg_"+strings.Repeat("A", 26), "", agent).ok()
		var writes []string
		for range 200 {
			writes = append(writes, `{"shard": "rg_`+rand.Text()+`", "content": ""}`)
		}
		other.do("POST /s/a/v1/commits", `{"writes": [`+strings.Join(writes, ",")+`]}`, agent).ok()
	})
}
