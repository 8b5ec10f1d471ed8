package gateway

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

	"readgate"
)

const (
	// maxTry is how long a queue waits for the takes that it has let go on.
	maxTry = 250 * time.Millisecond
	// sharedListingTimeout is when the takes go on without a listing, and make their own.
	sharedListingTimeout = time.Second
)

// takeQueues has the queues that are running, by folder. The zero value is ready.
type takeQueues struct {
	mu       sync.Mutex
	byFolder map[string]*takeQueue
}

// A takeQueue needs the lock of takeQueues.
type takeQueue struct {
	waiting []*taker
	scarce  bool // its last listing had fewer names than it had takes
}

// A taker is a take in a queue.
type taker struct {
	atLeast readgate.Position
	gone    bool                   // it has stopped waiting. This needs the lock of takeQueues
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
func (qs *takeQueues) join(g *Gateway, folder string, atLeast readgate.Position, again bool) *taker {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q := qs.byFolder[folder]
	if !again && (q == nil || !q.scarce) {
		return nil
	}
	if q == nil {
		if qs.byFolder == nil {
			qs.byFolder = map[string]*takeQueue{}
		}
		q, folder = new(takeQueue), strings.Clone(folder)
		qs.byFolder[folder] = q
		go qs.run(g, folder, q)
	}
	t := &taker{atLeast: atLeast, listing: make(chan *sharedListing, 1), tried: make(chan readgate.Position, 1)}
	q.waiting = append(q.waiting, t)
	return t
}

// muster returns the takes that the next listing is for. If there are none, the queue has ended.
func (qs *takeQueues) muster(folder string, q *takeQueue, left []*taker, scarce bool) []*taker {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	takers := slices.DeleteFunc(append(left, q.waiting...), func(t *taker) bool { return t.gone })
	if q.waiting, q.scarce = nil, scarce; len(takers) == 0 {
		delete(qs.byFolder, folder)
	}
	return takers
}

func (qs *takeQueues) run(g *Gateway, folder string, q *takeQueue) {
	var at readgate.Position
	var before []string
	for takers := qs.muster(folder, q, nil, false); len(takers) > 0; {
		at = max(at, g.Directory.Stamp().Position)
		for _, t := range takers {
			at = max(at, t.atLeast)
		}
		listing, going := g.listForTakes(folder, at, len(takers) > 1), len(takers)
		scarce := listing != nil && !listing.more && len(listing.names) < len(takers)
		// Names that have outlasted a try may be ones that no take can move, and each must find that out for itself.
		if scarce && len(listing.names) > 0 && !slices.Equal(listing.names, before) {
			going, before = len(listing.names), listing.names
		}
		for _, t := range takers[:going] {
			t.listing <- listing
		}
		if going < len(takers) {
			at = max(at, awaitTries(takers[:going]))
		}
		takers = qs.muster(folder, q, takers[going:], scarce)
	}
}

func (g *Gateway) listForTakes(folder string, at readgate.Position, raced bool) *sharedListing {
	ctx, cancel := context.WithTimeout(g.Sequencer.Running(), sharedListingTimeout)
	defer cancel()
	names, more, err := g.Partitions.Names(ctx, folder, "", laterCandidates, at)
	if err != nil {
		return nil
	}
	return &sharedListing{names, more, at, raced}
}

func awaitTries(takers []*taker) (reached readgate.Position) {
	overdue := time.NewTimer(maxTry)
	defer overdue.Stop()
	for _, t := range takers {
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
func (c *commit) shareListing(ctx context.Context, again bool) (bool, error) {
	k := c.taking
	k.endTry()
	t := c.takeQueues.join(c.Gateway, c.Take.From, k.listed, again)
	if t == nil {
		return false, nil
	}
	c.bill.pass.Rest()
	select {
	case <-ctx.Done():
		c.takeQueues.mu.Lock()
		defer c.takeQueues.mu.Unlock()
		t.gone = true
		t.tried <- 0
		return false, ctx.Err()
	case listing := <-t.listing:
		if k.turn = t; listing == nil {
			return false, nil
		}
		k.listed, k.lost, c.bill.search = listing.at, k.lost || listing.raced, 0
		k.setCandidates(listing.names, listing.more)
		return true, c.pay(ctx)
	}
}

// endTry lets the take's queue go on, if that waits for it. It may be called on nil.
func (k *taking) endTry() {
	if k != nil && k.turn != nil {
		k.turn.tried <- k.answered
		k.turn = nil
	}
}
