package httpapi_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

// With syncs of 600 ms a round takes up to twice that, and a read has no time for more than its own.
func TestARequestDoesNotWaitForTheTableOfTokensWhereRoundsAreSlow(t *testing.T) {
	for _, mode := range []edge.TokenPolicy{edge.TokensRequired, edge.TokensOptional} {
		t.Run(fmt.Sprint(mode), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dial := servePipes(t, httpapi.Config{Gateway: &slowTable{tokenTable{stub: newStub(), rights: `"admin": true`}}, Tokens: mode})
				for i := range 12 {
					began := time.Now()
					answerOn(t, dial(head("GET /t/rg_secret/s/a/v1/shards/a"))).ok()
					if took := time.Since(began); i > 1 && took > 300*time.Millisecond {
						t.Errorf("request %d took %v", i, took)
					}
					time.Sleep(2713 * time.Millisecond) // never at the very end of a fetch
				}
			})
		})
	}
}

type slowTable struct{ tokenTable }

func (g *slowTable) Latest(ctx context.Context, shard string) (readgate.Document, readgate.Position, error) {
	if !wait.For(ctx, 1200*time.Millisecond) {
		return readgate.Document{}, 0, ctx.Err()
	}
	return g.tokenTable.Latest(ctx, shard)
}

func TestANewTokenWaitsForOneFetchOfTheTableAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &lateTable{slowTable{tokenTable{stub: newStub(), rights: `"admin": true`}}, time.Now().Add(200 * time.Millisecond)}
		dial := servePipes(t, httpapi.Config{Gateway: g, Tokens: edge.TokensRequired})
		other := dial(head("GET /t/rg_other/s/a/v1/shards/a")) // so that a fetch is under way
		defer other.Close()
		time.Sleep(300 * time.Millisecond)
		began := time.Now()
		answerOn(t, dial(head("GET /t/rg_secret/s/a/v1/shards/a"))).ok()
		if took := time.Since(began); took >= 1500*time.Millisecond {
			t.Errorf("its first request waited %v", took)
		}
	})
}

// A lateTable shows its token only to fetches that began after a time.
type lateTable struct {
	slowTable
	issued time.Time
}

func (g *lateTable) Latest(ctx context.Context, shard string) (readgate.Document, readgate.Position, error) {
	early := time.Now().Before(g.issued)
	doc, at, err := g.slowTable.Latest(ctx, shard)
	if early {
		return readgate.Document{}, 0, err
	}
	return doc, at, err
}
