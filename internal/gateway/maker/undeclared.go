package maker

// A session learns which entries of a list are its own as it writes them. One that was at work before the list was declared, or declared as it
// is now, has no such knowledge. All of the list would count for it, and it could not remove its own claim. A busy list would reject it for ever.

import (
	"context"
	"errors"
	"slices"
	"sync"

	"readgate"
	"readgate/internal/base/pure"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/gateway/merge"
)

const (
	// maxLookedBack is how many of a list's versions are searched, and maxRemembered how many a node keeps of all lists.
	maxLookedBack, maxRemembered = 10_000, 100_000
	// maxReplayed is how many of a session's latest writes count.
	maxReplayed = 16
)

// histories has the versions that some lists had when they were first needed under one version of the rules.
// Every write from before their declarations is older than that, so a list's history is asked for once.
type histories struct {
	mu       sync.Mutex
	rules    uint64
	lists    map[readgate.ID][]readgate.Change
	versions int
}

func (h *histories) find(rules uint64, list readgate.ID) (_ []readgate.Change, found bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	history, found := h.lists[list]
	return history, found && h.rules == rules
}

func (h *histories) keep(rules uint64, list readgate.ID, history []readgate.Change) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.lists == nil || h.rules != rules || h.versions > maxRemembered {
		h.rules, h.lists, h.versions = rules, map[readgate.ID][]readgate.Change{}, 0
	}
	h.lists[list], h.versions = history, h.versions+1+len(history)
}

// recallOwn returns what a session has written to a declared shard, and the position at which it last did so.
func (c *comparer) recallOwn(ctx context.Context, d *merge.Declaration, s *judge.Subject) (own merge.Own, wrote readgate.Position, _ error) {
	view, last := c.Facts.View, s.LastWrite()
	if last == nil {
		last = new(event.Holding)
	}
	own = d.Recall(last.Own, last.Wrote <= view.Reset)
	if !d.IsList() || view.Progress <= view.Reset || d.Recalls(last.Own) || c.Intent.ScopeUnder(c.Facts.Rules) != readgate.ScopeSession {
		return own, last.Wrote, nil
	}
	history, err := c.historyOf(ctx, s.ID)
	var writes []int
	for i, change := range history {
		if change.Session == c.Intent.Session && max(view.Reset, view.Inherited) < change.Version && change.Version <= view.Progress && len(writes) < maxReplayed {
			writes = append(writes, i)
		}
	}
	if err != nil || writes == nil {
		return own, last.Wrote, err
	}
	replayed := d.Recall("", false)
	for _, i := range slices.Backward(writes) {
		if replayed, err = c.replayWrite(ctx, d, s.ID, replayed, history[i:]); err != nil {
			break
		}
	}
	if _, refused := errors.AsType[merge.Refusal](err); refused { // the session is no worse off than without its history
		return own, last.Wrote, nil
	}
	return replayed, history[writes[0]].Version, err
}

// historyOf returns a list's versions, newest first.
func (c *comparer) historyOf(ctx context.Context, list readgate.ID) ([]readgate.Change, error) {
	history, found := c.node.histories.find(c.Facts.Rules.Version, list)
	if found {
		return history, nil
	}
	c.BeforeWaiting()
	history, err := c.node.Partitions.History(ctx, list, c.node.Partitions.Directory.Stamp().Position, maxLookedBack)
	if err == nil {
		c.node.histories.keep(c.Facts.Rules.Version, list, history)
	}
	return history, err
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
