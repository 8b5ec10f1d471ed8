package gateway

// Under rule 10, a session's own creates and deletes do not make its listings stale, since its agent knows
// of them. Replicas know a writer only by its session's name, and a launcher may reset that name and give
// it to a new agent. A fork, a join or a replay can then bring the new agent a listing from before the
// reset. What the earlier agent did to that folder is unknown to the new one, and must not be excused. A
// session's Inherited position marks this: only the name's changes after it count as the agent's own.

import (
	"context"
	"slices"

	"readgate"
	"readgate/internal/base/parallel"
	"readgate/internal/replica"
)

// findInherited returns the position up to which an earlier agent with the session's name may have
// made some listings stale, or 0. It takes every change up to atLeast into account.
func (k *keyed) findInherited(ctx context.Context, listings []readgate.Read, atLeast readgate.Position) (readgate.Position, error) {
	type listing struct {
		readgate.Read
		head *replica.Head
	}
	if len(listings) == 0 {
		return 0, nil
	}
	changed := make([]*listing, len(listings))
	for i, read := range listings {
		changed[i] = &listing{Read: read}
	}
	k.beforeWaiting()
	err := parallel.Each(changed, func(l *listing) (err error) {
		if l.IsSearch() { // no one record says who has written in a folder
			l.head = &replica.Head{Version: atLeast, By: k.name}
			return nil
		}
		l.head, err = k.g.Partitions.Head(ctx, l.Subject, stranger, atLeast)
		return err
	})
	if err != nil {
		return 0, err
	}
	// Another name's change is never excused, so it does not matter what came before one.
	changed = slices.DeleteFunc(changed, func(l *listing) bool { return l.head.By != k.name || l.head.Version <= l.Version })
	if len(changed) == 0 {
		return 0, nil
	}
	view, err := k.g.latestView(ctx, k.session) // only a replica knows the cutoff
	if err != nil {
		return 0, err
	}
	// A session that was empty and idle at the cutoff has been forgotten, and its resets with it.
	began := max(view.Reset, view.Inherited, view.Cutoff)
	var inherited readgate.Position
	for _, l := range changed {
		if l.Version < began {
			inherited = max(inherited, min(l.head.Version, began))
		}
	}
	return inherited, nil
}
