package content

import (
	"slices"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/timing"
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
// Calls that are due go with the next round that lacks something. A timer makes them only if a tick has passed without one.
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

// A call asks one node for the content of several shards, and whether some sessions are new.
type call struct {
	source string
	lack   replica.Lack
	takers []func(*replica.Past) // for each of its sessions
	// answers has, once done is closed, what the call brought for each request.
	answers []brought
	done    chan struct{}
	rounds  []chan<- struct{} // each gets a token when it is done, unless it has one

	mu      sync.Mutex
	waiters []func() // are called then too
}

// then calls f once the call has ended, which it may have.
func (p *call) then(f func()) {
	p.mu.Lock()
	ended := isClosed(p.done)
	if !ended {
		p.waiters = append(p.waiters, f)
	}
	if p.mu.Unlock(); ended {
		f()
	}
}

// brought is the answer to one request. It pins nothing, so a read that goes away leaves nothing to release.
type brought struct {
	parts *replica.Content // nil if there was none
	// cached is set if the version has been built in the arena, and the parts' bytes are gone.
	cached bool
}

// A prefetcher gathers the prefetches of all of a gateway's rounds.
type prefetcher struct {
	mu        sync.Mutex
	gathering []*call
	due       time.Time     // for the next calls
	timer     *time.Timer   // set if it is going to make them
	roundTime time.Duration // a moving average
}

// A Prefetch is one read's share of a call. The zero value asks for nothing.
type Prefetch struct {
	Shard readgate.ID
	Have  readgate.Position // the version that the read holds, or 0
	Want  readgate.Position // 0 for the current version

	call  *call
	index int // of its request in the call
}

// Asked reports whether the content has been asked for.
func (p *Prefetch) Asked() bool { return p.call != nil }

// Pending reports whether the call has yet to end.
func (p *Prefetch) Pending() bool { return p.call != nil && !isClosed(p.call.done) }

// Then calls a function once a prefetch that has been asked for is no longer pending. That must not block.
func (p *Prefetch) Then(f func()) { p.call.then(f) }

// Take waits for a prefetch, and empties it. If that brought a version, it replaces doc, which is the one that was asked with.
func (c *Cache) Take(p *Prefetch, doc *Document) {
	if p.Pending() {
		<-p.call.done
	}
	var answer brought
	if p.Asked() && doc.Version == p.Have {
		answer = p.call.answers[p.index]
	}
	switch {
	case answer.cached:
		if cached := c.Cached(p.Shard); cached.Version >= answer.parts.Version {
			doc.Replace(cached)
		} else {
			cached.Release()
		}
	case answer.parts != nil:
		if built, err := c.build(p.Shard, doc, answer.parts); err == nil { // a load will meet the same error
			doc.Replace(built)
		}
	}
	*p = Prefetch{}
}

// Prefetch has some shards fetched, with whatever has been given to AskIfEmpty. It sends a token to fetched as each call for those shards ends.
func (c *Cache) Prefetch(wanted []*Prefetch, fetched chan<- struct{}) {
	f := &c.prefetcher
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, w := range wanted {
		source, ok := c.partitions.Source(w.Shard)
		if !ok {
			continue
		}
		request := replica.ContentRequest{Shard: w.Shard, Have: w.Have, Want: w.Want, AtLeast: w.Have, MaxBytes: admission.SmallBytes}
		p := f.callTo(source)
		w.call, w.index = p, p.add(request)
		if fetched != nil && !slices.Contains(p.rounds, fetched) {
			p.rounds = append(p.rounds, fetched)
		}
	}
	left := time.Until(f.due)
	switch {
	case len(f.gathering) == 0:
	case left <= 0:
		f.send(c)
	case f.timer == nil:
		due := f.due
		f.timer = time.AfterFunc(left+min(c.partitions.Sequencer.Tick(), timing.MaxTick), func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			if f.due.Equal(due) { // or a round has been quicker
				f.send(c)
			}
		})
	}
}

// callTo returns a call to a source that has room for another shard. It requires f.mu.
func (f *prefetcher) callTo(source string) *call {
	for _, p := range f.gathering {
		if p.source == source && len(p.lack.Shards)+len(p.lack.Sessions) < maxPrefetchShards {
			return p
		}
	}
	p := &call{source: source, done: make(chan struct{})}
	f.gathering = append(f.gathering, p)
	return p
}

// send makes the calls that have been gathered. It requires f.mu.
func (f *prefetcher) send(c *Cache) {
	for _, p := range f.gathering {
		c.partitions.Contents(p.source, &p.lack, func(supply replica.Supply) { p.end(c, supply) })
	}
	f.due = time.Now().Add(min(time.Duration(len(f.gathering))*callSpacing, f.roundTime, maxGathering))
	if clear(f.gathering); f.timer != nil {
		f.timer.Stop()
	}
	f.gathering, f.timer = f.gathering[:0], nil
}

// NoteRound takes in how long a round of Raft took. One that spanned a failover counts for little.
func (c *Cache) NoteRound(took time.Duration) {
	f := &c.prefetcher
	f.mu.Lock()
	defer f.mu.Unlock()
	f.roundTime += (min(took, 4*maxGathering) - f.roundTime) / 16
}

// add returns the index of a request, which it adds unless it is there.
func (p *call) add(request replica.ContentRequest) int {
	i := slices.Index(p.lack.Shards, request)
	if i < 0 {
		i, p.lack.Shards = len(p.lack.Shards), append(p.lack.Shards, request)
	}
	return i
}

// bring takes an answer out of its connection's buffer. A whole body goes straight to the arena, if that keeps it.
func (c *Cache) bring(shard readgate.ID, parts *replica.Content) brought {
	if parts == nil {
		return brought{}
	}
	if parts.Whole && len(parts.Base) > 0 {
		built, _ := c.build(shard, new(Document), parts) // the read will meet the same error
		cached := c.Cached(shard)
		defer built.Release()
		defer cached.Release()
		if cached.Version == parts.Version {
			parts.Base, parts.Deltas, parts.Revision.Data = nil, nil, nil
			return brought{parts, true}
		}
	}
	parts.Detach()
	return brought{parts: parts}
}

func (p *call) end(c *Cache, supply replica.Supply) {
	p.givePasts(c, supply.Pasts)
	answers := supply.Contents
	p.answers = make([]brought, len(answers))
	for i := range answers {
		c.bodies.Expect(p.lack.Shards[i].Shard)
	}
	for i, parts := range answers {
		p.answers[i] = c.bring(p.lack.Shards[i].Shard, parts)
	}
	p.mu.Lock()
	close(p.done)
	p.mu.Unlock()
	for _, f := range p.waiters {
		f()
	}
	for _, round := range p.rounds {
		signal(round)
	}
}

func signal(round chan<- struct{}) {
	select {
	case round <- struct{}{}:
	default:
	}
}
