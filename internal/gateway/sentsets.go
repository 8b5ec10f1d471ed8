package gateway

import (
	"context"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/replica"
)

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
