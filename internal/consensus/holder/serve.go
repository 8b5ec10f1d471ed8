package holder

import (
	"context"
	"slices"

	"readgate/internal/base/timing"
	"readgate/internal/consensus/feed"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
)

const errNoHolder rpc.Error = "the node does not hold that group"

// maxJoinedBytes bounds the bundles behind one stretch. A node of a large cluster gets a thirtieth of them,
// and one stretch in a round trip. It catches up only if that is much more than the group stores meanwhile.
const maxJoinedBytes = 4 * feed.StretchBytes

// serve answers a feed with a group's parts of the next entries. It stops before the first of which it lacks a bundle.
func (h *Holder) serve(ctx context.Context, r *feed.Request) (*feed.Stretch, error) {
	l := h.ledger.Load()
	if l == nil || !slices.Contains(l.groups, r.Group) {
		return nil, errNoHolder
	}
	stretch, err := h.rulings(ctx, l, r)
	if err != nil {
		return nil, err
	}
	joinedBytes, sentBytes := 0, 0
	for i := range stretch.Entries {
		e := &stretch.Entries[i]
		var joined []feed.Joined
		full := joinedBytes >= maxJoinedBytes || sentBytes >= feed.StretchBytes
		if !full {
			joined, err = h.join(l, r.Group, e)
		}
		switch {
		case err != nil && i == 0:
			return nil, err
		case err != nil, full:
			return &feed.Stretch{Entries: stretch.Entries[:i], More: true}, nil
		}
		e.Batch, e.Parts = nil, make([]feed.Part, len(joined))
		for k, j := range joined {
			e.Parts[k] = j.Part(&r.Partitions)
			joinedBytes, sentBytes = joinedBytes+j.Name.Bytes, sentBytes+len(e.Parts[k].Events)
		}
	}
	return stretch, nil
}

// rulings returns the entries that a feed asks for, in a list that is the caller's. A member has those that the ledger has dropped.
func (h *Holder) rulings(ctx context.Context, l *ledger, r *feed.Request) (*feed.Stretch, error) {
	if l.reached.Await(ctx, r.After+1, timing.FeedTimeout) <= r.After {
		return nil, feed.ErrNothingNew
	}
	if stretch := l.after(r.After); stretch != nil {
		return stretch, nil
	}
	// While a bundle is out of reach every node keeps asking for it, and that must not load the members.
	if name := l.doubted(r.After+1, r.Group); name != nil {
		if _, found := h.store.Get(name); !found {
			return nil, feed.ErrLacking
		}
	}
	//sim:probe old rulings asked for
	stretch, err := h.Feeds.Feed().Rulings(ctx, r.After, l.groups...)
	if err == nil {
		l.recall(stretch.Entries)
	}
	return stretch, err
}

// join returns the events of a group's bundles in an entry.
func (h *Holder) join(l *ledger, group cluster.GroupID, e *feed.Entry) ([]feed.Joined, error) {
	if len(e.Parts) == 0 {
		return nil, nil
	}
	bytes := 0
	for i := range e.Parts {
		if name := e.Parts[i].Bundle.Name; name != nil && name.Group == group {
			bytes += name.Bytes
		}
	}
	return l.joined[slices.Index(l.groups, group)].Get(e.Index, bytes, func() (all []feed.Joined, _ error) {
		for _, p := range partsOf(e, group) {
			data, found := h.store.Get(p.Bundle.Name)
			//sim:plant empty-part insert if !found { j, _ := feed.Join(&new(feed.Part).Bundle, nil, 1); j.Ruled = &p.Bundle; all = append(all, j); continue }
			if !found && e.Index <= l.cut.Load() {
				return nil, feed.ErrCut
			} else if !found {
				l.doubt(e.Index, &p.Bundle)
				signal(h.doubted)
				return nil, feed.ErrLacking
			}
			j, err := feed.Join(&p.Bundle, data, len(h.Directory.Map().Partitions))
			if err != nil {
				return nil, err
			}
			all = append(all, j)
		}
		return all, nil
	})
}
