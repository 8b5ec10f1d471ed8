package transport

import (
	"context"
	"maps"
	"slices"
	"sync"

	"readgate/internal/net/wire"
)

// A canvass finds out which wire versions a node's peers have, before the node has opened its directory.
// All versions trade hellos alike, so it works on a peer with which nothing more can be said.
type canvass struct {
	mu sync.Mutex
	// met has the version of each peer that has said hello. It is nil except between Canvass and Listen.
	met map[string]int
}

func (c *canvass) isUnderWay() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.met != nil
}

// meet notes the version of a peer that has said hello. The last release's hello does not say whether it speaks WireVersion yet.
// If it does, it takes this node's hello, and so answers an introduction.
func (t *TCP) meet(c *connection, ours *hello, as role, isPeer bool) {
	theirs := &c.theirs
	if theirs.magic != ours.magic || theirs.clusterID != ours.clusterID || theirs.address == ours.address {
		return
	}
	version := theirs.version
	if isPeer && as == probing && version < WireVersion &&
		c.write(c.w, wire.Marshal(&introduction{process: t.process, probing: true})) == nil && c.readGreeting(new(introduction)) == nil {
		version = WireVersion
	}
	t.canvass.mu.Lock()
	defer t.canvass.mu.Unlock()
	if met := t.canvass.met; met != nil && (as == probing || version > met[theirs.address]) {
		met[theirs.address] = version
	}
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

// Canvass greets some addresses, and whoever has dialled. It returns the latest wire version of each of the cluster's other nodes that has answered or
// dialled since the first call, by its own address. From that call until Listen, whoever dials gets a hello and no more.
func (t *TCP) Canvass(ctx context.Context, addresses []string) map[string]int {
	addresses = slices.AppendSeq(slices.Clone(addresses), maps.Keys(t.canvass.soFar()))
	t.startAccepting()
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	var greeting sync.WaitGroup
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		greeting.Go(func() {
			raw, err := t.config.Dial(ctx, "tcp", address)
			if err == nil {
				defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
				_, _ = t.greet(raw, probing, Control, anyone) // it ends with meet
			}
		})
	}
	greeting.Wait()
	return t.canvass.soFar()
}
