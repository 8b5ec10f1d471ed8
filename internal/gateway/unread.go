package gateway

import (
	"context"
	"slices"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/replica"
)

// unread returns the shards that exist, and that the session would write unseen. It adds those that it would copy unseen.
func (c *commit) unread() (shards []string) {
	for _, t := range c.targets {
		//sim:plant unread-source-moved skip if c.sources != nil && c.Take == nil && t.Kind == readgate.Delete
		if t.blind = false; c.needsNoRead(t) {
			t.blind = t.subject.unseen || !c.claimFetch(t.subject.reads)
		} else if t.base.Exists && t.subject.unseen {
			shards = append(shards, t.Shard)
		} else if !t.base.Exists || c.Forced || t.subject.createdInParallel() && !c.inDoubt() || c.claimFetch(t.subject.reads) {
			t.keepWithin(nil)
		} else if !c.confine(t) {
			shards = append(shards, t.Shard)
		}
	}
	return c.appendUnreadSources(shards)
}

// claimFetch reports whether any of some reads has sent its content.
// Where only a gateway's sent set can tell, it notes the claim for the sequencer to check.
func (c *commit) claimFetch(reads []session.Counted) bool {
	settled, requestIDs := appendFetches(c.room.requestIDs.Make(len(reads))[:0], reads, c.unheard)
	if len(requestIDs) > 0 {
		c.fetches = append(c.fetches, sequencer.Fetch{RequestIDs: requestIDs})
	}
	return settled || len(requestIDs) > 0
}

// fetchesAmong reports whether any of some reads is known to have sent its content,
// and if not, returns the fetches that may have.
func fetchesAmong(reads []session.Counted, except []event.RequestID) (settled bool, requestIDs []event.RequestID) {
	return appendFetches(nil, reads, except)
}

func appendFetches(requestIDs []event.RequestID, reads []session.Counted, except []event.RequestID) (settled bool, _ []event.RequestID) {
	for _, r := range reads {
		switch {
		case r.Fetched && r.RequestID == 0:
			return true, nil
		case r.Fetched && !slices.Contains(except, r.RequestID):
			requestIDs = append(requestIDs, r.RequestID)
		}
	}
	return false, requestIDs
}

// announced asks the sequencer whether each of some fetches is in a sent set. It returns the
// sequencer's answer, whose Moved lists those that are not.
func (g *Gateway) announced(ctx context.Context, id readgate.ID, view *replica.View, fetches []sequencer.Fetch) (submit.Answer, error) {
	return g.Sequencer.Submit(ctx, &sequencer.Op{Commit: &sequencer.Commit{
		Began: g.Directory.Stamp().Time, Session: sequencer.Check{Subject: id}, Fenced: true,
		Key: sequencer.Check{AsOf: view.KeyAt}, Fetches: fetches,
	}}, nil)
}

// settledView returns a session's reads in a span, with no doubt left about which
// of them let it write. It stays true until the session cancels a call.
func (g *Gateway) settledView(ctx context.Context, id readgate.ID, from, to readgate.Position) (*session.View, error) {
	request := replica.ViewRequest{Session: id, AtLeast: to, Fenced: true, At: to, Early: true, Earliest: from}
	for {
		view, err := g.view(ctx, request, func() {})
		if err != nil {
			return nil, err
		}
		var doubtful []*session.Counted
		var fetches []sequencer.Fetch
		for i := range view.Reads {
			if r := &view.Reads[i]; r.Fetched && r.RequestID != 0 && !r.Listing {
				doubtful, fetches = append(doubtful, r), append(fetches, sequencer.Fetch{RequestIDs: []event.RequestID{r.RequestID}})
				r.RequestID = 0
			}
		}
		answer, err := g.announced(ctx, id, view, fetches)
		if err != nil {
			return nil, err
		}
		if answer.Status == sequencer.Placed || answer.Status == sequencer.Unheard {
			for _, i := range answer.Moved { // they have had timing.HoldReadsAfter to be heard of
				doubtful[i].Fetched = false
			}
			return &view.View, nil
		}
		request.AtLeast = answer.Position
	}
}
