package identity

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/core/cluster"
)

func TestOneRequestLooksForTheNamingOnBehalfOfAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requests, outage = 100, time.Second
		var looks atomic.Int64
		began := time.Now()
		r := &Resolver{Naming: func() (cluster.Naming, bool) {
			looks.Add(1)
			return cluster.Naming{}, time.Since(began) >= outage
		}}
		var all sync.WaitGroup
		for i := range requests {
			all.Go(func() {
				patience := outage/2 + time.Duration(i%2)*outage
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				_, p := r.AwaitNaming(ctx, new(Head).Route, Unhurried{})
				if took := time.Since(began); (p == nil) != (patience > outage) || took > min(patience, outage+namingInterval) {
					t.Errorf("a request with %v got %v after %v", patience, p, took)
				}
			})
		}
		all.Wait()
		if n := looks.Load(); n > int64(outage/namingInterval)+4*requests {
			t.Errorf("they looked %d times", n)
		}
	})
}
