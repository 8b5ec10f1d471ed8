package gateway

import (
	"context"
	"slices"

	"readgate"
	"readgate/internal/gateway/admission"
	"readgate/internal/replica"
)

// A prefetch brings some shards up to date in the cache, with one call to one node,
// while their reads are in Raft. It only saves time: a read that does not find
// its version there afterwards fetches it.
type prefetch struct {
	source   string
	requests []replica.ContentRequest
	have     []*document // for each request
	done     chan struct{}
}

// freshFor is the number of positions, half a second's at the peak, for which a
// cached version is so likely to be current that it is not worth asking.
const freshFor = 1 << 15

// prefetch adds a shard to the round's prefetch from its source and returns that,
// or nil if there is no call for one.
func (r *Round) prefetch(g *Gateway, shard readgate.ID, have *document) *prefetch {
	if have != nil && have.head().AsOf+freshFor > g.Directory.Stamp().Position && have.head().AsOf >= g.Sequencer.Horizon() {
		return nil
	}
	source, ok := g.Partitions.Source(shard)
	if !ok {
		return nil
	}
	i := slices.IndexFunc(r.prefetches, func(p *prefetch) bool { return p.source == source })
	if i < 0 {
		i, r.prefetches = len(r.prefetches), append(r.prefetches, &prefetch{source: source, done: make(chan struct{})})
	}
	p, request := r.prefetches[i], replica.ContentRequest{
		Shard: shard, Have: have.versionOrNone(), AtLeast: have.versionOrNone(), MaxBytes: admission.SmallBytes,
	}
	if !slices.Contains(p.requests, request) {
		p.requests, p.have = append(p.requests, request), append(p.have, have)
	}
	return p
}

func (r *Round) startPrefetches() {
	if len(r.prefetches) == 0 {
		return
	}
	bodies, fetched := r.g.bodies, make(chan struct{}, len(r.prefetches))
	r.fetched = fetched
	for _, p := range r.prefetches {
		go func() {
			p.run(bodies)
			close(p.done)
			fetched <- struct{}{}
		}()
	}
}

// Fetching reports whether the read lacks its content, and its round's call for that has yet to end.
func (r *Reading) Fetching() bool {
	if r.prefetch == nil || r.err != nil || r.atHand() {
		return false
	}
	select {
	case <-r.prefetch.done:
		return false
	default:
		return true
	}
}

func (p *prefetch) run(b *bodies) {
	for i, parts := range b.partitions.Contents(context.Background(), p.source, p.requests) {
		if parts != nil {
			doc, _ := b.build(p.requests[i].Shard, p.have[i], parts) // a read will meet the same error
			b.keep(p.requests[i].Shard, doc)
		}
	}
}
