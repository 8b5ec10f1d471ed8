package admission

// A Load says how a node's usual work stands.
type Load struct {
	// Newcomers wait to begin attempts, and Begun to go on with them.
	Newcomers, Begun int
	// WorkBytes is in progress. Newcomers are let in while that is under RoomBytes.
	WorkBytes, RoomBytes int64
}

// Load returns the present one.
func (c *Controller) Load() Load {
	pool := &c.work[light]
	pool.mu.Lock()
	defer pool.mu.Unlock()
	pool.demand.gather()
	load := Load{WorkBytes: pool.node.held(), RoomBytes: pool.node.room()}
	for _, l := range pool.node.due {
		load.Newcomers += l.newcomers()
		load.Begun += len(l.begun)
	}
	return load
}
