package httpapi_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/server/httpapi"
)

// With syncs of 600 ms a round takes up to twice that, and a read has no time for more than its own.
func TestARequestDoesNotWaitForTheTableOfTokensWhereRoundsAreSlow(t *testing.T) {
	for _, mode := range []httpapi.TokenPolicy{httpapi.TokensRequired, httpapi.TokensOptional} {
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
