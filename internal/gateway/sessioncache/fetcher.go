package sessioncache

import (
	"sync"
	"sync/atomic"
	"time"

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

	mu     sync.Mutex
	wanted []*entry
	// fetchedBytes is the memory that pasts have taken since a time.
	since        time.Time
	fetchedBytes atomic.Int64
}

func (f *fetcher) want(e *entry) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.wanted) == 0 {
		time.AfterFunc(fetchEvery, f.fetch)
	}
	f.wanted = append(f.wanted, e)
}

func (f *fetcher) fetch() {
	f.mu.Lock()
	wanted := f.wanted
	if f.wanted = nil; time.Since(f.since) > refillEvery {
		f.since = time.Now()
		f.fetchedBytes.Store(0)
	}
	f.mu.Unlock()

	var asked []*entry
	var requests []replica.PastRequest
	for _, e := range wanted {
		f.update(e, func() {
			request, ok := e.pastRequest()
			if ok && f.fetchedBytes.Load() <= f.table.budgetBytes {
				asked, requests = append(asked, e), append(requests, request)
			} else if ok {
				e.endFetch(nil)
			}
		})
	}
	if requests == nil {
		return
	}
	f.replicas.Pasts(requests, func(i int, past *replica.Past) {
		e := asked[i]
		f.update(e, func() {
			if e.endFetch(past); past != nil && !past.Empty() {
				f.fetchedBytes.Add(int64(e.bytes()))
			}
		})
	})
}

// update changes an entry, unless that has been dropped. Its past would then only crowd out others.
func (f *fetcher) update(e *entry, change func()) {
	if f.table.has(e) {
		e.mu.Lock()
		change()
		f.table.unlock(e)
	}
}
