package sessioncache

import (
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/replica"
)

const (
	// fetchEvery is how long sessions gather to share the calls for their pasts. An agent thinks for longer.
	fetchEvery = 100 * time.Millisecond
	// Pasts may fill the cache once in refillEvery. If its sessions are too large for it, each would otherwise be fetched only to drop another.
	refillEvery = 10 * time.Second
)

// A fetcher brings entries their pasts.
type fetcher struct {
	replicas Replicas
	table    *table
	packer   *packer

	mu     sync.Mutex
	wanted []readgate.ID
	// fetchedBytes is the memory that pasts have taken since a time.
	since        time.Time
	fetchedBytes atomic.Int64
}

func (f *fetcher) want(session readgate.ID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.wanted) == 0 {
		time.AfterFunc(fetchEvery, f.fetch)
	}
	f.wanted = append(f.wanted, session)
}

func (f *fetcher) fetch() {
	f.mu.Lock()
	wanted := f.wanted
	if f.wanted = nil; time.Since(f.since) > refillEvery {
		f.since = time.Now()
		f.fetchedBytes.Store(0)
	}
	f.mu.Unlock()

	var requests []replica.PastRequest
	for _, session := range wanted {
		f.table.with(session, false, func(e *entry) {
			if request, ok := e.pastRequest(); ok && f.fetchedBytes.Load() <= f.table.budgets[long].maxBytes {
				requests = append(requests, request)
			} else if ok {
				e.endFetch(&request, nil)
			}
		})
	}
	if requests == nil {
		return
	}
	f.replicas.Pasts(requests, func(i int, past *replica.Past) {
		repack := false
		f.table.with(requests[i].Session, false, func(e *entry) {
			if e.endFetch(&requests[i], past); past != nil && !past.Empty() {
				f.fetchedBytes.Add(int64(e.bytes()))
			}
			repack = e.wantsRepack()
		})
		if repack {
			f.packer.want(requests[i].Session)
		}
	})
}
