package gateway

// A page of the feed of changes is a read of each shard on it. One that reaches the present also tells that nothing
// else has happened beneath its prefix. That is kept and claimed like a search, which any other session's write there makes stale.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/record"
	"readgate/internal/core/session"
	"readgate/internal/gateway/admission"
	"readgate/internal/replica"
)

// A ChangesRequest has a page of commits that is to be shown to a session. Its other fields are as in a ReadRequest.
type ChangesRequest struct {
	Session string
	Named   Named
	Arrived time.Time
	// Page must have every write beneath Prefix within its range.
	Prefix string
	Page   *record.Page
	// Complete is set if the answer tells that there is no later change.
	Complete bool
}

// ReadChanges records a page. The receipts take the steps of any read's.
func (g *Gateway) ReadChanges(ctx context.Context, request ChangesRequest) (receipts []Receipt, err error) {
	glimpse := glimpseOf(request.Page)
	if err := charge(ctx, admission.ReadWork+len(glimpse.Shown)*admission.ItemWork); err != nil {
		return nil, refusal(err)
	}
	//sim:plant change-current-when-recorded insert glimpse.AsOf = g.Directory.Stamp().Position
	var round Round
	var shards, feed Reading
	//sim:plant unrecorded-quiet insert request.Complete = false
	if request.Complete && g.Directory.Version() >= 8 {
		feed = Reading{named: request.Named, found: &replica.Head{Version: glimpse.AsOf, AsOf: glimpse.AsOf}}
		feed.arrived = orNow(request.Arrived)
		g.begin(&feed, request.Session, readgate.Subject{Name: request.Prefix, Listing: true, Question: readgate.Feed}, true)
		round.addRead(&feed, nil)
	} else if request.Complete { // the nearest that version 7 has is a listing
		glimpse.Shown = append(glimpse.Shown, event.Fact{Subject: folder(request.Prefix), Version: glimpse.AsOf})
	}
	if len(glimpse.Shown) > 0 {
		shards = Reading{g: g, named: request.Named, Receipt: Receipt{session: readgate.SessionID(request.Session), glimpse: glimpse, alone: true}}
		round.add(g, &glimpsing{&shards}, shards.op(event.KindGlimpse))
	}
	round.Submit(ctx, false)
	if err := cmp.Or(shards.err, feed.err); err != nil {
		g.retract(feed.Receipt, event.KindWithdrawn)
		return nil, refusal(err)
	}
	if feed.tried {
		feed.describe(glimpse.AsOf)
		feed.weigh(func(session.Stake) bool { return true }) // as for a search
		receipts = append(receipts, feed.Receipt)
	}
	if shards.tried {
		// These reads replace nothing and permit no write, so the log need not hear of an answer that fails.
		glimpse.First, shards.recorded = shards.result.Position, false
		receipts = append(receipts, shards.Receipt)
	}
	return receipts, nil
}

// glimpsing is a participant in a round that needs no content.
type glimpsing struct{ *Reading }

// glimpseOf returns the last version of each shard on a page. They share one event, since a page may have thousands.
func glimpseOf(page *record.Page) *event.Glimpse {
	glimpse := &event.Glimpse{AsOf: page.Through, Shown: make([]event.Fact, 0, len(page.Commits))}
	seen := make(map[string]bool, len(page.Commits))
	for _, c := range slices.Backward(page.Commits) {
		for _, w := range c.Writes {
			if !seen[w.Shard] {
				seen[w.Shard], glimpse.Shown = true, append(glimpse.Shown, event.Fact{Subject: readgate.Subject{Name: w.Shard}, Version: c.Position})
			}
		}
	}
	return glimpse
}

// checkFeed looks in the record of commits for another session's write that a read of the feed has missed, up to a position.
// The read is stale too if the record does not reach back to it, or is too long to search.
func (r *searchRead) checkFeed(ctx context.Context, g *Gateway, at readgate.Position, written []string) error {
	untouched := len(written) > 0 && !slices.ContainsFunc(written, r.search.Selects)
	search := &record.Search{After: r.through, Through: at, Filter: record.Filter{Prefix: r.Name}, Gapless: true, Bounds: searchBounds(commitsPerCheck)}
	for began := time.Now(); !untouched && search.After < at; {
		page, err := g.searchStep(ctx, allPartitions, search)
		if errors.Is(err, errChangesGone) || err == nil && page.More && time.Since(began) > searchFor {
			r.giveUp(at)
			return nil
		} else if err != nil {
			return err
		}
		if i := slices.IndexFunc(page.Commits, func(c record.Commit) bool { return c.Session != r.own }); i >= 0 {
			r.stale = &replica.Head{Version: page.Commits[i].Position, By: page.Commits[i].Session}
			return nil
		}
	}
	r.through = g.checkedSearches.raise(r.key, at)
	return nil
}

// commitsPerCheck is enough for one step to get past a session's own commits, as a rule.
const commitsPerCheck = 64
