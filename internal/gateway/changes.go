package gateway

// A page of the feed of changes is a read of each shard on it. One that reaches the present also tells that nothing
// else has happened beneath its prefix. That is kept and claimed like a search, which any other session's write there makes stale.
// Each page that continues it moves that read on, also one that stops short of the present.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/record"
	"readgate/internal/core/session"
	"readgate/internal/gateway/admission"
	"readgate/internal/replica"
)

// A ChangesRequest has a page of commits that is to be shown to a session. Its other fields are as in a ReadRequest.
type ChangesRequest struct {
	Session string
	Named   Named
	Proxied bool // see ReadRequest
	Arrived time.Time
	// Page must have every write beneath Prefix that follows After, within its range.
	Prefix string
	After  readgate.Position
	Page   *record.Page
	// WaitedFrom is set if the request has waited for changes. It had arrived by that position.
	WaitedFrom readgate.Position
	// Complete is set if the answer tells that there is no later change.
	Complete bool
}

// ReadChanges records a page. The receipts take the steps of any read's.
// If the session was reset during the request's wait, it empties the page, so that the next agent is not held to it.
func (g *Gateway) ReadChanges(ctx context.Context, request ChangesRequest) (receipts []Receipt, err error) {
	glimpse := glimpseOf(request.Page)
	if err := charge(ctx, admission.ReadWork+len(glimpse.Shown)*admission.ItemWork); err != nil {
		return nil, refusal(err)
	}
	//sim:plant change-current-when-recorded insert glimpse.AsOf = g.Directory.Stamp().Position
	var round Round
	var shards, feed Reading
	subject := readgate.Subject{Name: request.Prefix, Listing: true, Question: readgate.Feed}
	glimpse.KeepsOffer, glimpse.Version = true, glimpseVersion(g)
	at := max(request.Page.Through, g.Directory.Stamp().Position)
	stake, err := g.Partitions.Stake(ctx, replica.StakeRequest{Session: readgate.SessionID(request.Session), Subject: subject, At: at + 1, Decided: at})
	if err != nil {
		return nil, refusal(err)
	} else if request.WaitedFrom != 0 && stake.Feed.Reset > request.WaitedFrom {
		*request.Page = record.Page{Through: request.After, More: true}
		return nil, nil
	}
	//sim:plant unrecorded-quiet insert request.Complete = false
	if request.Complete || request.Page.More && stake.Replaces && stake.Oldest < request.Page.Through {
		feed = Reading{named: request.Named, found: &replica.Head{Version: glimpse.AsOf, AsOf: glimpse.AsOf}}
		feed.arrived = orNow(request.Arrived)
		g.begin(&feed, request.Session, subject, true)
		var skips bool
		feed.read.Began, skips = g.startOfPage(ctx, &request, subject, stake)
		// A page that shows nothing replaces no stale read, and its loss does no harm.
		isNews := (len(glimpse.Shown) > 0 || skips) && !stake.Feed.Pruned
		feed.needsProof = isNews && !request.Proxied
		//sim:plant page-renews-nothing skip
		feed.renews = isNews && glimpse.Version != 0
		round.addRead(&feed, nil)
	}
	if len(glimpse.Shown) > 0 {
		shards = Reading{g: g, named: request.Named, Receipt: Receipt{session: readgate.SessionID(request.Session), glimpse: glimpse, alone: true}}
		round.add(g, shards.session, &glimpsing{&shards}, shards.op(event.KindGlimpse))
	}
	round.Submit(ctx, false)
	if err := cmp.Or(shards.err, feed.err); err != nil {
		g.retract(feed.Receipt, event.KindWithdrawn)
		return nil, refusal(err)
	}
	if feed.tried {
		feed.describe(glimpse.AsOf)
		receipts = append(receipts, feed.Receipt)
	}
	if shards.tried {
		// These reads replace nothing and permit no write, so the log need not hear of an answer that fails.
		glimpse.First, shards.recorded = shards.result.Position, false
		receipts = append(receipts, shards.Receipt)
	}
	return receipts, nil
}

// startOfPage returns the position from which a page continues its session's reads of the feed. That is earlier than its own start
// if no other session wrote in between. So it is if the record has lost those changes and a commit has been decided since,
// because nothing else would replace that read. The page then skips changes.
func (g *Gateway) startOfPage(ctx context.Context, request *ChangesRequest, feed readgate.Subject, stake *session.Stake) (_ readgate.Position, skips bool) {
	if !stake.Replaces || stake.Oldest >= request.After || stake.Feed.Pruned {
		return request.After, false
	}
	oldest := g.searchesAmong([]session.Counted{{Read: readgate.Read{Subject: feed, Version: stake.Oldest}}}, request.After, func(r readgate.Read) replica.Asker {
		return askerOf(request.Session, stake.Inherited, r, request.After)
	})[0]
	err := oldest.followFeed(ctx, g, request.After, time.Now().Add(searchFor))
	if skips = errors.Is(err, errChangesGone) && stake.Feed.Decided; skips || err == nil && oldest.through >= request.After {
		return stake.Oldest, skips
	}
	return request.After, false
}

// glimpsing is a participant in a round that needs no content.
type glimpsing struct{ *Reading }

func (g *glimpsing) hear(answer submit.Answer, err error, submitted time.Time) {
	g.take(&answer, err, submitted, time.Since(submitted))
}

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

// checkFeed looks for another session's write that a read of the feed has missed, up to a position.
// The read is stale too if the record of commits does not reach back to it.
func (r *searchRead) checkFeed(ctx context.Context, g *Gateway, at readgate.Position, written []string) error {
	if len(written) > 0 && !slices.ContainsFunc(written, r.search.Selects) {
		r.through = g.checkedSearches.raise(r.key, at)
		return nil
	}
	err := r.followFeed(ctx, g, at, time.Time{})
	if errors.Is(err, errChangesGone) {
		r.giveUp(at)
		return nil
	}
	return err
}

// followFeed goes through the record of commits up to a position, or to another session's write, or until a time unless that is zero.
// The node remembers each step, so the retry of a request that ran out of time goes on from there.
func (r *searchRead) followFeed(ctx context.Context, g *Gateway, at readgate.Position, until time.Time) error {
	for r.through < at && (until.IsZero() || time.Now().Before(until)) {
		search := &record.Search{After: r.through, Through: at, Filter: record.Filter{Prefix: r.Name}, Gapless: true, Bounds: searchBounds(commitsPerCheck)}
		page, err := g.searchStep(ctx, allPartitions, search)
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(page.Commits, func(c record.Commit) bool { return c.Session != r.own }); i >= 0 {
			r.Stale = &judge.Head{Version: page.Commits[i].Position, By: page.Commits[i].Session}
			return nil
		}
		r.through = g.checkedSearches.raise(r.key, search.After)
	}
	return nil
}

// commitsPerCheck is enough for one step to get past a session's own commits, as a rule.
const commitsPerCheck = 64
