package access_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/server/access"
)

// A lent is a context that, like a request's, must not be touched once its call has returned.
type lent struct {
	context.Context
	t        *testing.T
	returned atomic.Bool
}

func (c *lent) Value(key any) any {
	if c.returned.Load() {
		c.t.Error("a request's context can be reached from a timer after the request has ended")
	}
	return c.Context.Value(key)
}

// A timedCluster keeps the contexts of the fetches that have a timer.
type timedCluster struct {
	cluster
	timed []context.Context
}

func (c *timedCluster) Latest(ctx context.Context, shard string) (readgate.Document, readgate.Position, error) {
	if _, timed := ctx.Deadline(); timed {
		c.timed = append(c.timed, ctx)
	}
	return c.cluster.Latest(ctx, shard)
}

// A timer that has fired asks its context's parent for a value, whenever its goroutine gets to run.
func TestARefreshLeavesNoTimerOnTheRequestsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(timedCluster)
		s := access.NewStore(c, "")
		_, secret := issue(t, s, "a")
		for _, lookUp := range []func(context.Context, string, time.Time) (*access.Grant, error){s.Authenticate, s.LastKnown} {
			time.Sleep(2 * time.Second)
			c.timed = nil
			ctx := &lent{Context: t.Context(), t: t}
			if _, err := lookUp(ctx, secret, time.Now()); err != nil || len(c.timed) != 1 {
				t.Fatalf("got %v after %d fetches with a timer", err, len(c.timed))
			}
			ctx.returned.Store(true)
			c.timed[0].Value(t)
		}
	})
}
