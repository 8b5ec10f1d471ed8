package take

// A healthy queue has more idle workers than tasks. Their takes all see the same few names, and all but a few lose. If each loser
// listed the folder again, listings would fill the cores. And the slower they were, the fewer would find it empty and still so at the leader.
//
// So the takes that need another listing of a folder wait for one that they share. If that is empty, or has names enough, all go on.
// Otherwise the oldest do, one for each name, and the next listing is made once those have had their try.

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"readgate/internal/consensus/submit"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/maker"

	"readgate"
)

const (
	// maxTry is how long a queue waits for the takes that it has let go on.
	maxTry = 250 * time.Millisecond
	// sharedListingTimeout is when the takes go on without a listing, and make their own.
	sharedListingTimeout = time.Second
)

// Folders is what a gateway's takes share. Set its exported fields before its first use.
type Folders struct {
	*maker.Node
	Sequencer *submit.Client
	Directory *cluster.Directory

	mu       sync.Mutex
	byFolder map[string]*queue
}

// A queue needs the lock of Folders.
type queue struct {
	waiting []*waiter
	scarce  bool // its last listing had fewer names than it had takes
}

// A waiter is a take in a queue.
type waiter struct {
	atLeast readgate.Position
	gone    bool                   // it has stopped waiting. This needs the lock of Folders
	listing chan *sharedListing    // gets one, or nil if that has failed
	tried   chan readgate.Position // gets how far the order had come by the end of its try
}

// A sharedListing is a folder's first page. It is never changed.
type sharedListing struct {
	names []string
	more  bool
	at    readgate.Position
	raced bool // it is for several takes, which should not all try the same name first
}

// join adds a take to a folder's queue. One that has yet to make its first listing joins only if names are scarce, and else gets nil.
func (fs *Folders) join(folder string, atLeast readgate.Position, again bool) *waiter {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	q := fs.byFolder[folder]
	if !again && (q == nil || !q.scarce) {
		return nil
	}
	if q == nil {
		if fs.byFolder == nil {
			fs.byFolder = map[string]*queue{}
		}
		q, folder = new(queue), strings.Clone(folder)
		fs.byFolder[folder] = q
		go fs.run(folder, q)
	}
	t := &waiter{atLeast: atLeast, listing: make(chan *sharedListing, 1), tried: make(chan readgate.Position, 1)}
	q.waiting = append(q.waiting, t)
	return t
}

// muster returns the takes that the next listing is for. If there are none, the queue has ended.
func (fs *Folders) muster(folder string, q *queue, left []*waiter, scarce bool) []*waiter {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	waiters := slices.DeleteFunc(append(left, q.waiting...), func(t *waiter) bool { return t.gone })
	if q.waiting, q.scarce = nil, scarce; len(waiters) == 0 {
		delete(fs.byFolder, folder)
	}
	return waiters
}

func (fs *Folders) run(folder string, q *queue) {
	var at readgate.Position
	var before []string
	for waiters := fs.muster(folder, q, nil, false); len(waiters) > 0; {
		at = max(at, fs.Directory.Stamp().Position)
		for _, t := range waiters {
			at = max(at, t.atLeast)
		}
		listing, going := fs.list(folder, at, len(waiters) > 1), len(waiters)
		scarce := listing != nil && !listing.more && len(listing.names) < len(waiters)
		// Names that have outlasted a try may be ones that no take can move, and each must find that out for itself.
		if scarce && len(listing.names) > 0 && !slices.Equal(listing.names, before) {
			going, before = len(listing.names), listing.names
		}
		for _, t := range waiters[:going] {
			t.listing <- listing
		}
		if going < len(waiters) {
			at = max(at, awaitTries(waiters[:going]))
		}
		waiters = fs.muster(folder, q, waiters[going:], scarce)
	}
}

func (fs *Folders) list(folder string, at readgate.Position, raced bool) *sharedListing {
	ctx, cancel := context.WithTimeout(fs.Sequencer.Running(), sharedListingTimeout)
	defer cancel()
	names, more, err := fs.Partitions.Names(ctx, folder, "", laterCandidates, at)
	if err != nil {
		return nil
	}
	return &sharedListing{names, more, at, raced}
}

func awaitTries(waiters []*waiter) (reached readgate.Position) {
	overdue := time.NewTimer(maxTry)
	defer overdue.Stop()
	for _, t := range waiters {
		select {
		case at := <-t.tried:
			reached = max(reached, at)
		case <-overdue.C:
			return reached
		}
	}
	return reached
}

// shareListing gives the take the candidates of its queue's next listing, and reports whether it has.
func (c *Chooser) shareListing(ctx context.Context, again bool) (bool, error) {
	c.EndTry()
	t := c.Folders.join(c.Intent.Take.From, c.listed, again)
	if t == nil {
		return false, nil
	}
	admission.From(ctx).Rest()
	select {
	case <-ctx.Done():
		c.Folders.mu.Lock()
		defer c.Folders.mu.Unlock()
		t.gone = true
		t.tried <- 0
		return false, ctx.Err()
	case listing := <-t.listing:
		if c.turn = t; listing == nil {
			return false, nil
		}
		c.listed, c.lost = listing.at, c.lost || listing.raced
		c.setCandidates(listing.names, listing.more)
		return true, c.Caller.PayForListings(ctx, 0)
	}
}

// EndTry lets the take's queue go on, if that waits for it.
func (c *Chooser) EndTry() {
	if c.turn != nil {
		c.turn.tried <- c.reached
		c.turn = nil
	}
}
