package turns

// MayHold reports whether AwaitRead would do anything about a shard.
func (c *Client) MayHold(shard string) bool { return c.isHot(shard) }
