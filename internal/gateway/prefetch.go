package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"readgate"
	"readgate/internal/gateway/admission"
	"readgate/internal/replica"
)

// In a large cluster most shards are on other nodes, and about a third of the reads need
// something from one of them. No cache can change that much, because a shard that is read
// seldom is rewritten more often than any one gateway reads it. What costs CPU is the number of
// packets, not their size, so a gateway gathers what all of its reads need and asks each source
// for it in one call.
//
// The longer it gathers, the fewer calls it makes. After making some calls it gathers for
// callSpacing for each of them, so a gateway with two sources hardly waits, and one with twenty
// makes no more calls than that one. A read has to wait for its round of Raft anyway, and the
// gateway never gathers for longer than such rounds have lately taken. An idle one asks at once.
//
// All of this only saves time and packets. A read that does not get its version here asks the
// shard's replicas for it by itself.

const (
	// callSpacing comes to less than one call for each attempt on a busy gateway.
	callSpacing = 1500 * time.Microsecond
	// maxGathering leaves a read time to try another replica if its source is down.
	maxGathering = 20 * time.Millisecond
	// maxPrefetchShards keeps most answers within the size at which a source cuts them short.
	maxPrefetchShards = 64
)

// A prefetch is one call to one node, for the content of several shards.
type prefetch struct {
	source   string
	requests []replica.ContentRequest
	// docs has, for each request, the version that was cached. Once done is closed, it has
	// what the call brought instead, or nil.
	docs   []*document
	done   chan struct{}
	rounds []chan<- struct{} // each gets a token when it is done, unless it has one
}

// A prefetcher gathers the prefetches of all of a gateway's rounds.
type prefetcher struct {
	bodies *bodies

	mu        sync.Mutex
	gathering []*prefetch
	due       time.Time     // for the next calls
	timed     bool          // a timer is going to make them
	roundTime time.Duration // a moving average
}

// request has the shards of some reads fetched, and sends a token to fetched as each call ends.
// A read that has been placed gets its own version, and any other the current one.
func (f *prefetcher) request(readings []*Reading, fetched chan<- struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range readings {
		source, ok := f.bodies.partitions.Source(r.shard)
		if !ok {
			continue
		}
		have := r.doc.versionOrNone()
		request := replica.ContentRequest{Shard: r.shard, Have: have, AtLeast: have, MaxBytes: admission.SmallBytes}
		if r.placed() {
			request.Want = r.result.Version
		}
		p := f.prefetchFrom(source)
		r.prefetch, r.prefetched = p, p.add(request, r.doc)
		if fetched != nil && !slices.Contains(p.rounds, fetched) {
			p.rounds = append(p.rounds, fetched)
		}
	}
	left := time.Until(f.due)
	switch {
	case f.timed || len(f.gathering) == 0:
	case left <= 0:
		f.send()
	default:
		f.timed = true
		time.AfterFunc(left, func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.send()
		})
	}
}

// prefetchFrom returns a prefetch from a source that has room for another shard. It requires f.mu.
func (f *prefetcher) prefetchFrom(source string) *prefetch {
	for _, p := range f.gathering {
		if p.source == source && len(p.requests) < maxPrefetchShards {
			return p
		}
	}
	p := &prefetch{source: source, done: make(chan struct{})}
	f.gathering = append(f.gathering, p)
	return p
}

// send makes the calls that have been gathered. It requires f.mu.
func (f *prefetcher) send() {
	for _, p := range f.gathering {
		go p.run(f.bodies)
	}
	f.due = time.Now().Add(min(time.Duration(len(f.gathering))*callSpacing, f.roundTime, maxGathering))
	clear(f.gathering)
	f.gathering, f.timed = f.gathering[:0], false
}

// noteRound takes in how long a round of Raft took. One that spanned a failover counts for little.
func (f *prefetcher) noteRound(took time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.roundTime += (min(took, 4*maxGathering) - f.roundTime) / 16
}

// add returns the index of a request, which it adds unless it is there.
func (p *prefetch) add(request replica.ContentRequest, have *document) int {
	i := slices.Index(p.requests, request)
	if i < 0 {
		i, p.requests, p.docs = len(p.requests), append(p.requests, request), append(p.docs, have)
	}
	return i
}

func (p *prefetch) run(b *bodies) {
	for i, parts := range b.partitions.Contents(context.Background(), p.source, p.requests) {
		p.docs[i] = b.buildAndKeep(p.requests[i].Shard, p.docs[i], parts)
	}
	close(p.done)
	for _, round := range p.rounds {
		select {
		case round <- struct{}{}:
		default:
		}
	}
}

// buildAndKeep makes and caches a version. It returns nil if there are no parts, or they do not check out.
func (b *bodies) buildAndKeep(shard readgate.ID, have *document, parts *replica.Content) *document {
	if parts == nil {
		return nil
	}
	doc, _ := b.build(shard, have, parts, new([]byte)) // a read will meet the same error
	return b.keep(shard, doc)
}

func (p *prefetch) ended() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}
