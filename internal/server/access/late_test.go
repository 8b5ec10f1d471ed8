package access_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/server/access"
)

// A hungCluster answers no fetch once it is down.
type hungCluster struct{ cluster }

func (c *hungCluster) Latest(ctx context.Context, shard string) (readgate.Document, readgate.Position, error) {
	if c.down {
		<-ctx.Done()
	}
	return c.cluster.Latest(ctx, shard)
}

func TestATokenIsCheckedInTimeThoughItsRequestHasReachedItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(hungCluster)
		s := access.NewStore(c, "")
		_, secret := issue(t, s, "a")
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), timing.RequestTimeout)
		defer cancel()
		grant, err := s.Authenticate(ctx, secret, began)
		if err != nil {
			t.Fatal(err)
		}
		c.down = true
		<-ctx.Done()
		if err := grant.Check(ctx); err == nil || time.Since(began) >= timing.AnswerWithin {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}
