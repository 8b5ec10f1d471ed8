package consensus

import (
	"context"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
)

// heardWithin counts the map's nodes that have been heard from in some time.
func (p *Peer) heardWithin(span time.Duration) (count int) {
	for _, n := range p.Directory.Map().AllNodes() {
		if time.Since(p.hosts.Last(n.ID).At) < span {
			count++
		}
	}
	return count
}

// Heard returns the addresses of the other nodes that are not silent, or nil if ctx ends first. It needs no leader and no map.
func (p *Peer) Heard(ctx context.Context) map[cluster.NodeID]string {
	found := make(chan map[cluster.NodeID]string, 1)
	p.post(func() {
		heard := map[cluster.NodeID]string{}
		for id, last := range p.hosts.Sightings() {
			if id != p.Self.ID && time.Since(last.At) < timing.SilentAfter {
				heard[id] = last.Address
			}
		}
		found <- heard
	})
	select {
	case heard := <-found:
		return heard
	case <-ctx.Done():
		return nil
	}
}
