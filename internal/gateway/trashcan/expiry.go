package trashcan

import (
	"context"
	"log/slog"
	"time"

	"readgate/internal/base/wait"
)

const (
	// An entry outlasts its retention by about a tenth, and by about maxSweepGap at most.
	sweepsInRetention, maxSweepGap = 10, time.Hour
	// lookEvery is how soon a node notices that it leads, or that the retention has changed.
	lookEvery = time.Second
)

// KeepExpiring has entries expire whenever this node leads, until ctx ends. A sweep goes through
// the names of all shards, so it is made only once an entry may be due.
func (c Can) KeepExpiring(ctx context.Context, leads func() bool, logger *slog.Logger) {
	tried := time.Now()
	var earliest time.Time // no entry that expires is older than this
	for wait.For(ctx, lookEvery) {
		if m := c.Gateway.Directory.Map(); m == nil || m.Settings.Awaits != 0 || !leads() {
			continue
		}
		retention := c.retention()
		if time.Since(tried) < min(retention/sweepsInRetention, maxSweepGap) || time.Since(earliest) < retention {
			continue
		}
		began := time.Now()
		if oldest, err := c.Expire(ctx, retention); err == nil {
			earliest = began.Add(-oldest)
		} else if ctx.Err() == nil {
			logger.Warn("could not remove what has expired from the trash; it will try again", "error", err)
		}
		tried = time.Now()
	}
}
