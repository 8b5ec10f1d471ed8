package maker

// A session learns which entries of a list are its own as it writes them. One that was at work before the list was declared, or declared
// as it is now, has no such knowledge. All of the list would count for it, and a busy list would then reject it for ever.

import (
	"context"
	"errors"
	"slices"

	"readgate"
	"readgate/internal/base/pure"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/merge"
)

const (
	// The search goes through the first number of a shard's latest versions, and then, if the session is older, through the second.
	fewVersions, manyVersions = 256, 10_000
	// maxReplayed is how many of the session's latest writes count.
	maxReplayed = 16
)

// recallUndeclared gives the claim of such a session its own entries, from the list's history.
func (c *comparer) recallUndeclared(ctx context.Context, claim *merge.Claim, s *judge.Subject) error {
	d, view := claim.Declaration(), c.Facts.View
	if view.Progress <= view.Reset || d.Recalls(s.LastWrite().Own) || c.Intent.ScopeUnder(c.Facts.Rules) != readgate.ScopeSession {
		return nil
	}
	since := max(view.Reset, view.Inherited)
	history, err := c.historySince(ctx, s, since)
	var writes []int
	for i, change := range history {
		if change.Session == c.Intent.Session && change.Version > since && change.Version <= view.Progress && len(writes) < maxReplayed {
			writes = append(writes, i)
		}
	}
	if err != nil || writes == nil {
		return err
	}
	own := d.Recall("", false)
	for _, i := range slices.Backward(writes) {
		if own, err = c.replayWrite(ctx, d, s.ID, own, history[i:]); err != nil {
			return err
		}
	}
	return pure.Do(func() {
		for i, text := range claim.Reads {
			if s.Reads[i].Version > history[writes[0]].Version {
				own.Fetched(text)
			}
		}
		claim.Own = own
	})
}

// historySince returns a shard's versions, newest first, back to a position if they are kept.
func (c *comparer) historySince(ctx context.Context, s *judge.Subject, since readgate.Position) (history []readgate.Change, err error) {
	c.BeforeWaiting()
	for _, limit := range []int{fewVersions, manyVersions} {
		if history, err = c.node.Partitions.History(ctx, s.ID, s.Head.Version, limit); err != nil {
			return nil, err
		} else if len(history) < limit || history[limit-1].Version <= since {
			break
		}
	}
	c.bill.history += len(history) * admission.ItemWork
	return history, c.pay(ctx)
}

// replayWrite adds the first of some versions to what a session has written. If the one before is not kept, all its entries count as written.
func (c *comparer) replayWrite(ctx context.Context, d *merge.Declaration, shard readgate.ID, own merge.Own, history []readgate.Change) (merge.Own, error) {
	written, err := c.text(ctx, d, shard, event.Text{Version: history[0].Version})
	if written == nil || err != nil {
		return own, err
	}
	var before *merge.Text
	if len(history) > 1 {
		if before, err = c.text(ctx, d, shard, event.Text{Version: history[1].Version}); err != nil && !errors.Is(err, errGone) {
			return own, err
		}
	}
	err = pure.Do(func() { own = d.Recall(own.Wrote(before, written), false) })
	return own, err
}
