package sessioncache

import (
	"context"
	"time"

	"readgate"
	"readgate/internal/replica"
)

// Some views only a replica can vouch for: those of a span that has been closed, and any once the sequencer has forgotten the session,
// or its partition has been pruned. A long session's reads would be dear to load and to send. So its gateway drafts the view from
// its entry, and the replica only confirms that the session has had no other event. The entry is then good as of that position too.

// Ask is replica.Store.View.
func (c *Cache) Ask(ctx context.Context, request replica.ViewRequest) (*replica.View, error) {
	var draft *replica.View
	floor := c.floor()
	c.table.with(request.Session, false, func(e *entry) {
		if draft = e.draft(&request, floor, &c.follower); draft != nil {
			request.Known = e.state.LastEvent()
			request.AtLeast = max(request.AtLeast, request.Known)
		}
	})
	view, err := c.fetcher.replicas.View(ctx, request)
	if err != nil || !view.Unchanged {
		return view, err
	}
	//sim:probe drafted view confirmed
	view.View, view.Late = draft.View, draft.Late
	c.table.with(request.Session, false, func(e *entry) {
		//sim:plant confirmation-outlives-its-entry true 2
		if e.hasPast && e.state.LastEvent() == request.Known {
			e.at, e.last = max(e.at, view.KeyAt), max(e.last, view.KeyAt)
		}
	})
	return view, nil
}

// draft returns the reads that a replica would show if the session has had no other event, or nil.
func (e *entry) draft(q *replica.ViewRequest, floor readgate.Position, f *follower) *replica.View {
	firstByte, at := q.FirstByte, q.At
	if firstByte.IsZero() {
		firstByte = time.Now()
	}
	if e.catchUp(); !e.hasPast || e.length == short || e.pastAt < floor || q.ToCopy || e.mayLackLateFetch(firstByte) {
		return nil
	}
	if !q.Fenced {
		at = e.at
	}
	return e.fill(q, at, f)
}
