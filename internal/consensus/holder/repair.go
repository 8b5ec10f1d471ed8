package holder

import (
	"context"
	"slices"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/consensus/protocol"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
)

const (
	// repairAfter is how long a bundle that the log has named may still be on its way from its relay.
	repairAfter = 20 * time.Millisecond
	// maxRepairPause is the longest between two tries for bundles that nobody has given.
	maxRepairPause = 320 * time.Millisecond
	// One call fetches about fetchBytes, and at most fetchBundles.
	fetchBytes, fetchBundles = 2 << 20, 1024
)

// lend needs no ledger, so a node that has just started, or is cut off from the members, is of use at once.
func (h *Holder) lend(_ context.Context, names *protocol.Wanted) (*protocol.Lent, error) {
	var found protocol.Lent
	for _, name := range *names {
		if data, ok := h.store.Get(&name); ok {
			found = append(found, protocol.Copy{Name: name, Bundle: data})
		}
	}
	return &found, nil
}

// repair settles the ledger's doubts, until ctx ends.
func (h *Holder) repair(ctx context.Context) {
	for pause := repairAfter; wait.For(ctx, pause); {
		l := h.ledger.Load()
		if l == nil || !l.doubtful() {
			select {
			case <-h.doubted:
			case <-ctx.Done():
			}
			pause = repairAfter
			continue
		}
		lacking := slices.DeleteFunc(l.overdue(), func(d *doubt) bool { return ctx.Err() != nil || h.finds(d) })
		if pause = min(2*pause, maxRepairPause); h.fetch(ctx, l, lacking) {
			pause = repairAfter
		}
	}
}

// finds reports whether the disk has a bundle, or is about to.
func (h *Holder) finds(d *doubt) bool {
	if h.store.Syncing(&d.name) {
		return true
	}
	if h.store.Sound(&d.name) {
		d.settled.Store(true)
	}
	return d.settled.Load()
}

// fetch asks the other holders for some bundles, and reports whether it got them all.
// One copy is enough, since the log has the checksum.
func (h *Holder) fetch(ctx context.Context, l *ledger, lacking []*doubt) (all bool) {
	all = true
	for _, group := range l.groups {
		left := slices.DeleteFunc(slices.Clone(lacking), func(d *doubt) bool { return d.name.Group != group })
		for _, n := range h.Feeds.Holders(group) {
			if n.ID != h.Self.ID {
				left = h.fetchFrom(ctx, n, left)
			}
		}
		all = all && len(left) == 0
	}
	return all
}

// fetchFrom stores the bundles that one node gives, and returns the others.
func (h *Holder) fetchFrom(ctx context.Context, n *cluster.Node, lacking []*doubt) (left []*doubt) {
	for len(lacking) > 0 {
		var names protocol.Wanted
		for bytes := 0; len(names) < min(len(lacking), fetchBundles) && bytes < fetchBytes; bytes += names[len(names)-1].Bytes {
			names = append(names, lacking[len(names)].name)
		}
		var copies protocol.Lent
		if h.RPC.CallWatched(ctx, n.Address, rpc.Bundles, &names, &copies) != nil {
			break
		}
		for _, d := range lacking[:len(names)] {
			if len(copies) == 0 || copies[0].Name != d.name || !copies[0].Whole() {
				left = append(left, d)
				continue
			}
			//sim:probe bundle fetched
			h.store.Mend(&d.name, copies[0].Bundle, func() { d.settled.Store(true) })
			copies = copies[1:]
		}
		lacking = lacking[len(names):]
	}
	return append(left, lacking...)
}
