package holder

import (
	"context"
	"errors"
	"slices"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/consensus/feed"
)

// retryAfter lies between two tries to reach the members.
const retryAfter = 5 * time.Millisecond

// follow keeps the ledger up with the log, and the disk clear of what has expired, until ctx ends.
func (h *Holder) follow(ctx context.Context) {
	log := h.Feeds.PushedFeed(h.Tick)
	for l := h.awaitLedger(ctx); l != nil; l = h.awaitLedger(ctx) {
		stretch, err := log.Rulings(ctx, l.reached.Get(), l.groups...)
		if errors.Is(err, feed.ErrCut) {
			//sim:probe holder behind the cut
			h.ledger.Store(newLedger(l.groups, l.floor, h.CacheBytes))
		}
		if err != nil {
			wait.For(ctx, retryAfter)
			continue
		}
		h.extend(l, stretch.Entries)
	}
}

func (h *Holder) extend(l *ledger, entries []feed.Entry) {
	expired := l.expiredBefore()
	if l.extend(entries, h.store.JustSynced) {
		signal(h.doubted)
	}
	if l.expiredBefore() > expired {
		h.store.Expire(l.expiredBefore())
	}
}

// awaitLedger returns a ledger that suits the map, once the node needs one, or nil if ctx has ended.
// A change of the node's groups starts a new one, and so does a loss, which may have taken back entries of the old.
func (h *Holder) awaitLedger(ctx context.Context) *ledger {
	for ctx.Err() == nil {
		changed := h.Directory.Changed()
		if m := h.Directory.Map(); m != nil {
			l, groups := h.ledger.Load(), m.GroupsOf(h.Self.ID)
			switch needed := len(groups) > 0 || !h.store.Empty(); {
			case needed && l != nil && slices.Equal(l.groups, groups) && l.floor == m.LostBefore():
				return l
			case needed:
				h.ledger.Store(newLedger(groups, m.LostBefore(), h.CacheBytes))
				continue
			case l != nil:
				h.ledger.Store(nil)
				continue // a bundle may have come just before that
			}
		}
		select {
		case <-changed:
		case <-h.stray:
		case <-ctx.Done():
		}
	}
	return nil
}
