package consensus

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
)

// If most of a group's disks are lost, the log may name a bundle that no holder has. A node whose replicas have reached
// that entry is blocked: the log is of no more use to it. There are two ways on.
//
//   - Another replica of its partition may have applied the entry in time. The leader then cuts the log behind that one,
//     and the blocked one copies it. Nothing is lost, so this needs no operator.
//   - If none has, an operator can give up the log from that entry on. That is a loss, like a vouch's; see loss.go.
//
// Skipping only the bundle would lose less. But a partition that has applied it would then show half of a commit.

// Errors of GiveUpBundles.
const (
	// ErrNoneLost means that every partition has a replica which is not known to be blocked.
	ErrNoneLost rpc.Error = "no partition is held up by a bundle that every holder has denied having"
	// ErrUneven means that no loss would leave every partition a replica.
	ErrUneven rpc.Error = "the partitions have not all stopped at the same entry"
)

// blocked reports whether a node's latest report says that it is blocked.
func (o *leaderState) blocked(id cluster.NodeID) bool {
	r, ok := o.reports[id]
	return ok && r.Blocked
}

// raiseBlocked has those of a partition's replicas that are blocked count as having saved as much as the best that they can copy.
func (o *leaderState) raiseBlocked(replicas []cluster.NodeID, saved []uint64) {
	if !slices.ContainsFunc(replicas, o.blocked) {
		return
	}
	var best uint64
	for i, id := range replicas {
		if o.healthOf(id).Silent <= timing.LiveWithin {
			best = max(best, saved[i])
		}
	}
	for i, id := range replicas {
		if o.blocked(id) && saved[i] > 0 {
			saved[i] = max(saved[i], best)
		}
	}
}

// noteGiveUp takes in a change of the map, which may be the quarantine that ends a give-up.
func (a *applied) noteGiveUp(before *cluster.Map) {
	if before != nil && !before.Covers(nil) && a.cluster.Covers(nil) {
		a.resumed = a.index
	}
}

// lastCommonStop returns the latest position at which every partition has a blocked replica.
// Before version 8 a node counts only if all its replicas are there: one that is past a loss then keeps the whole node from running.
func lastCommonStop(m *cluster.Map, health map[cluster.NodeID]cluster.Health) (readgate.Position, error) {
	var common []readgate.Position
	needed := false
	for number, p := range m.Partitions {
		var stops []readgate.Position
		blocked, goesOn := false, false
		for _, id := range p.Replicas {
			switch r := health[id].Report; {
			case r == nil, health[id].Silent > timing.LiveWithin, !r.Stored.Has(number):
			case r.Blocked && !m.Lost(r.BlockedAt+1): // or its feed has yet to see that the entry was given up
				if blocked = true; !health[id].BehindCut && (r.Furthest == r.BlockedAt || r.Stopped.Has(number)) {
					stops = append(stops, r.BlockedAt)
				}
			default:
				goesOn = true
			}
		}
		if needed = needed || blocked && !goesOn; number > 0 {
			stops = slices.DeleteFunc(stops, func(at readgate.Position) bool { return !slices.Contains(common, at) })
		}
		common = stops
	}
	switch {
	case !needed:
		return 0, ErrNoneLost
	case len(common) == 0:
		return 0, ErrUneven
	}
	return slices.Max(common), nil
}

// onGiveUp puts the loss in the map. The quarantine follows in the next term, since gateways look for a loss only when they change leaders.
func (o *leaderState) onGiveUp(floor readgate.Position) error {
	if m := cmp.Or(o.next, o.current); m.Settings.Floor != floor || !m.Covers(nil) {
		return nil // it has been done, or is under way
	}
	after, err := lastCommonStop(o.current, o.health())
	if err == nil {
		//sim:probe bundles given up
		o.Logger.Warn("an operator has given up the log from a bundle that no holder has", "after", after)
		o.amend().Losses = append(o.amend().Losses, cluster.Loss{ID: cluster.LossID(rand.Uint64() | 1), After: after, GivenUp: true})
	}
	return err
}

// GiveUpBundles returns once the cluster is bound to go on from before a bundle that is lost.
func (p *Peer) GiveUpBundles(ctx context.Context) error {
	m, err := p.Directory.Serving(ctx)
	if err != nil {
		return err
	}
	for step := (RestoreStep{giveUpBundles, m.Settings.Floor}); m.Settings.Floor == step.floor && m.Covers(nil); m = p.Directory.Map() {
		if err := cmp.Or(askForChange(ctx, p, rpc.Advance, &step), ctx.Err()); err != nil {
			return err
		}
		time.Sleep(timing.RaftTick)
	}
	return nil
}
