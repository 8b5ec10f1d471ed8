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
	// met has the version of each peer that has said hello since the last round. It is nil except between Canvass and Listen.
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

func (c *canvass) swap(next map[string]int) (met map[string]int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	met, c.met = c.met, next
	return met
}

// Canvass greets some addresses. It returns the wire versions of the cluster's other nodes that answer, or that
// have dialled since the last call, by their own addresses. From the first call until Listen, whoever dials gets a hello and no more.
func (t *TCP) Canvass(ctx context.Context, addresses []string) map[string]int {
	versions := map[string]int{}
	maps.Copy(versions, t.canvass.swap(map[string]int{}))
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
	maps.Copy(versions, t.canvass.swap(map[string]int{}))
	return versions
}
