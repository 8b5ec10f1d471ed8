package sessioncache

import (
	"sync"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/replica"
)

// fetchEvery is how long sessions gather to share the calls for their pasts. An agent thinks for longer.
const fetchEvery = 100 * time.Millisecond

// A fetcher brings entries their pasts.
type fetcher struct {
	replicas Replicas
	table    *table
	packer   *packer
	forkOf   func(event.PlainCopies) *fork

	mu     sync.Mutex
	wanted []readgate.ID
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
	f.wanted = nil
	f.mu.Unlock()

	var requests []replica.PastRequest
	for _, session := range wanted {
		f.table.with(session, false, func(e *entry) {
			if request, ok := e.pastRequest(); ok && (e.neededBytes == 0 || f.table.hasRoom(e, e.neededBytes)) {
				requests = append(requests, request)
			} else if ok { // which is no setback, since it has cost nothing
				e.fetching = false
				e.wantPastIfBehind()
			}
		})
	}
	if requests != nil {
		f.replicas.Pasts(requests, func(i int, answer *replica.Past) { f.take(&requests[i], openPast(answer, f.forkOf)) })
	}
}

// take ends a fetch. p is nil if that has failed.
func (f *fetcher) take(request *replica.PastRequest, p *past) {
	repack := false
	f.table.with(request.Session, false, func(e *entry) {
		if p != nil && p.state.Subjects() > maxShortReads && !f.table.hasRoom(e, p.state.MemoryBytes()) {
			f.table.leaveOut(e)
			e.neededBytes, p = p.state.MemoryBytes(), nil
		}
		e.endFetch(request, p)
		repack = e.wantsRepack()
	})
	if repack {
		f.packer.want(request.Session)
	}
}
