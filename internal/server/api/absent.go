package api

import "context"

// ConfirmAbsent records a fetch of a shard whose client has just been told that it does not exist. It must be the
// request's first read. If the shard exists by now, or the read fails, nothing is replaced.
func (c *Caller) ConfirmAbsent(ctx context.Context, shard string) {
	if c.mayRead(shard) != nil {
		return
	}
	if doc, _ := c.read(ctx, shard); doc.Exists {
		c.Withhold()
	}
}
