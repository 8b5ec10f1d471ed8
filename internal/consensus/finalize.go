package consensus

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// A Finalization asks the leader to put a later version in the map. It names the processes that have said that they
// can speak it. So it is void once a node has joined or restarted, however long it has been delayed.
type Finalization struct {
	Version cluster.Version
	Able    []uint64 // incarnations
}

// Fields implements wire.Message.
func (f *Finalization) Fields(c *wire.Codec) {
	wire.Int(c, &f.Version)
	wire.Ints(c, &f.Able)
}

func (o *leaderState) onFinalization(f *Finalization) error {
	m := cmp.Or(o.next, o.current)
	unasked := func(n cluster.Node) bool {
		r, reports := o.reports[n.ID]
		return !slices.Contains(f.Able, n.Incarnation) || reports && r.Node.Incarnation != n.Incarnation
	}
	if f.Version <= m.Version || slices.ContainsFunc(m.Nodes, unasked) {
		return nil
	}
	//sim:probe upgrade finalized
	o.amend().Version = f.Version
	maps.DeleteFunc(o.reports, func(_ cluster.NodeID, r received) bool { return o.tooOld(r.Report) }) // they were about to join
	return nil
}

// tooOld reports whether a process cannot speak the cluster's version. It gets no place in the map, and stops once it hears that version.
func (o *leaderState) tooOld(r *cluster.Report) bool {
	return max(r.Node.Version, cluster.OldestVersion) < cmp.Or(o.next, o.current).Version
}

// ProposeFinalization sends the leader a finalization. Only the map tells whether it took effect.
// It fails if the right in ctx has ended; see WithRight.
func (p *Peer) ProposeFinalization(ctx context.Context, f Finalization) error {
	return askForChange(ctx, p, rpc.Finalize, &f)
}
