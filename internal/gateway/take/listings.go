package take

// A healthy queue has more idle workers than tasks. Their takes all see the same few names, and all but a few lose. If each loser
// listed the folder again, listings would fill the cores. And the slower they were, the fewer would find it empty and still so at the leader.
//
// So the takes that need another listing of a folder wait for one that they share. They are in no order: all go on together.

import (
	"context"
	"strings"
	"sync"
	"time"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/maker"
)

// sharedListingTimeout is when the takes go on without a listing, and make their own.
const sharedListingTimeout = time.Second

// Folders is what a gateway's takes share. Set its exported fields before its first use.
type Folders struct {
	*maker.Node
	Sequencer *submit.Client
	Directory *cluster.Directory

	mu      sync.Mutex
	listers map[string]*lister // those that are running, by folder
}

// A lister makes one folder's shared listings, one after another. It needs the lock of Folders.
type lister struct {
	next   *listing // which takes may still join, or nil
	scarce bool     // its last listing had fewer names than it had takes
}

// A listing is a folder's first page, for some takes. It does not change once done is closed.
type listing struct {
	takes int
	at    readgate.Position
	done  chan struct{}
	names []string
	more  bool
	err   error
}

// join returns a folder's next listing, as of a position or later. A take that has yet to make its first joins only if names are scarce, and else gets nil.
func (fs *Folders) join(folder string, atLeast readgate.Position, again bool) *listing {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	l := fs.listers[folder]
	if !again && (l == nil || !l.scarce) {
		return nil
	}
	if l == nil {
		if fs.listers == nil {
			fs.listers = map[string]*lister{}
		}
		l, folder = new(lister), strings.Clone(folder)
		fs.listers[folder] = l
		go fs.run(folder, l)
	}
	if l.next == nil {
		l.next = &listing{done: make(chan struct{})}
	}
	l.next.takes, l.next.at = l.next.takes+1, max(l.next.at, atLeast)
	return l.next
}

func (fs *Folders) run(folder string, l *lister) {
	for page := fs.begin(folder, l, false); page != nil; {
		ctx, cancel := context.WithTimeout(fs.Sequencer.Running(), sharedListingTimeout)
		page.at = max(page.at, fs.Directory.Stamp().Position)
		page.names, page.more, page.err = fs.Partitions.Names(ctx, folder, "", laterCandidates, page.at)
		cancel()
		close(page.done)
		page = fs.begin(folder, l, page.err == nil && !page.more && len(page.names) < page.takes)
	}
}

// begin returns the listing to make next, which no take can join any more. If there is none, the lister has ended.
func (fs *Folders) begin(folder string, l *lister, scarce bool) (page *listing) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if page, l.next, l.scarce = l.next, nil, scarce; page == nil {
		delete(fs.listers, folder)
	}
	return page
}

// shareListing gives the take the candidates of its folder's next shared listing, and reports whether it has.
func (c *Chooser) shareListing(ctx context.Context, again bool) (bool, error) {
	page := c.Folders.join(c.Intent.Take.From, c.listed, again)
	if page == nil {
		return false, nil
	}
	admission.From(ctx).Rest()
	select {
	case <-ctx.Done():
		return false, ctx.Err()
	case <-page.done:
	}
	if page.err != nil {
		return false, nil
	}
	c.listed, c.lost = page.at, c.lost || page.takes > 1 // several should not all try the same name first
	c.setCandidates(page.names, page.more)
	return true, c.Caller.PayForListings(ctx, 0)
}
