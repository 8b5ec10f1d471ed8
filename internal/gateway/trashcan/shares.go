package trashcan

import (
	"context"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/gateway/quota"
)

// A count goes through the names of all shards, so the next waits for restFactor times as long as it took, and for minRest.
const restFactor, minRest = 10, time.Second

// KeepCounting tells the gateway who has filled the trash whenever it wants to know, until ctx ends.
func (c Can) KeepCounting(ctx context.Context) {
	shares := c.Gateway.TrashShares
	for failed := false; ; {
		if !failed {
			select {
			case <-shares.Wanted:
			case <-ctx.Done():
				return
			}
		}
		began, count := time.Now(), quota.TrashCount{}
		failed = c.Each(ctx, func(string) bool { return true }, func(e Entry) error {
			count.Add(e.By, e.Bytes)
			return nil
		}) != nil
		if !failed {
			shares.Counted(count)
		}
		if !wait.For(ctx, max(minRest, restFactor*time.Since(began))) {
			return
		}
	}
}
