package gateway

// A Cache is the means to size a gateway's cache of content while it runs.
type Cache struct{ g *Gateway }

// Cache returns the gateway's cache.
func (g *Gateway) Cache() Cache { return Cache{g} }

// Bytes returns what it holds.
func (c Cache) Bytes() int64 { return int64(c.g.bodies.cache.WeightedSize()) }

// Stop ends the cache's upkeep.
func (c Cache) Stop() { c.g.bodies.cache.StopAllGoroutines() }

// Limit sets the most that it may hold, between Config.CacheBytes and a small part of that.
func (c Cache) Limit(bytes int64) {
	c.g.bodies.cache.SetMaximum(uint64(min(max(bytes, c.g.CacheBytes/16), c.g.CacheBytes)))
}
