package replica

import (
	"context"
	"strings"
	"sync"

	"readgate"
)

// listings holds recent pages of folders. Each create or delete also touches the record of every
// folder above the shard, and that record is in one partition. So one lookup proves that a
// page still stands, where making it again would take all partitions.
type listings struct {
	mu                 sync.Mutex
	pages              map[listing]keptPage
	bytes, budgetBytes int64
}

type keptPage struct {
	*namesPage
	at    readgate.Position
	bytes int64
}

// listingShare gives the memory for listings, like headShare.
const listingShare = 64

// cachedListing returns a page that is known to be right at a position, or nil.
func (s *Store) cachedListing(ctx context.Context, request listing, at readgate.Position) *namesPage {
	s.listings.mu.Lock()
	kept, ok := s.listings.pages[request]
	s.listings.mu.Unlock()
	if !ok {
		return nil
	}
	// The lookup leaves out the asker's own changes, and no session has this name, which is not UTF-8.
	folder, err := s.Head(ctx, readgate.Subject{Name: request.prefix, Listing: true}, Asker{Session: "\xff"}, max(at, kept.at))
	//sim:plant stale-listing false 2
	if err != nil || folder.Version > min(at, kept.at) {
		return nil
	}
	return kept.namesPage
}

// keep remembers a page. To make room it drops others, at random.
func (l *listings) keep(request listing, at readgate.Position, page *namesPage) {
	const bytesPerPage, bytesPerName = 192, 24
	bytes := int64(bytesPerPage + len(request.prefix) + len(request.after))
	for _, shard := range page.shards {
		bytes += int64(bytesPerName + len(shard))
	}
	isFolder := request.prefix == "" || strings.HasSuffix(request.prefix, "/")
	if !isFolder || bytes > l.budgetBytes {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bytes += bytes - l.pages[request].bytes
	delete(l.pages, request)
	for other, kept := range l.pages {
		if l.bytes <= l.budgetBytes {
			break
		}
		l.bytes -= kept.bytes
		delete(l.pages, other)
	}
	// The request's strings may be parts of a far larger one.
	l.pages[listing{strings.Clone(request.prefix), strings.Clone(request.after), request.limit}] = keptPage{page, at, bytes}
}
