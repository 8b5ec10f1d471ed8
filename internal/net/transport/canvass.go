package transport

import (
	"context"
	"maps"
	"slices"
	"sync"
)

// A canvass finds out which wire versions a node's peers have, before the node has opened its directory.
// All versions trade hellos alike, so it works on a peer with which nothing more can be said.
type canvass struct {
	mu sync.Mutex
	// met has the version of each peer that has said hello. It is nil except between Canvass and Listen.
	met map[string]int
}

// meet notes a peer's hello, and reports whether a canvass is under way.
func (c *canvass) meet(ours, theirs *hello) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.met != nil && theirs.magic == ours.magic && theirs.clusterID == ours.clusterID && theirs.address != ours.address {
		c.met[theirs.address] = theirs.version
	}
	return c.met != nil
}

// soFar begins the canvass, unless it is under way, and returns what it has found.
func (c *canvass) soFar() map[string]int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.met == nil {
		c.met = map[string]int{}
	}
	return maps.Clone(c.met)
}

func (c *canvass) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.met = nil
}

// Canvass greets some addresses. It returns the latest wire version of each of the cluster's other nodes that has answered or
// dialled since the first call, by its own address. From that call until Listen, whoever dials gets a hello and no more.
func (t *TCP) Canvass(ctx context.Context, addresses []string) map[string]int {
	t.canvass.soFar()
	t.startAccepting()
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	var greeting sync.WaitGroup
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		greeting.Go(func() {
			raw, err := t.config.Dial(ctx, "tcp", address)
			if err == nil {
				defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
				_, _ = t.greet(raw, probing, Control, anyone) // it ends after the hellos
			}
		})
	}
	greeting.Wait()
	return t.canvass.soFar()
}
