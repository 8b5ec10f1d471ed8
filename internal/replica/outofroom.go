package replica

// Tombstones cannot be dropped, so commits would in the end fill any disk, and a node whose disk is full exits.
// While the other replicas have room that costs only the node. Otherwise the node asks all gateways to refuse
// agents' commits, which leaves the operator a cluster in which to add space or retire epochs.

import (
	"context"
	"slices"
	"sync"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// A node repeats its plea for as long as it holds, so none has to be withdrawn.
const pleadEvery, pleaLasts = time.Second, 5 * time.Second

// A plea comes from a node that is out of room. Needed is set if some partition has no majority without it.
type plea struct {
	From   cluster.NodeID
	Needed bool

	heard time.Time
}

func (p *plea) Fields(c *wire.Codec) {
	wire.Int(c, &p.From)
	c.Bool(&p.Needed)
}

type pleaAnswer struct{ HasRoom bool }

func (a *pleaAnswer) Fields(c *wire.Codec) { c.Bool(&a.HasRoom) }

// OutOfRoom returns a node that the cluster cannot do without, and whose disk is about to fill, if there is one.
func (s *Store) OutOfRoom() (cluster.NodeID, bool) {
	if p := s.plea.Load(); p != nil && time.Since(p.heard) < pleaLasts {
		return p.From, true
	}
	return cluster.NoNode, false
}

func (s *Store) hearPlea(_ context.Context, p *plea) (*pleaAnswer, error) {
	if p.Needed {
		s.plea.Store(&plea{From: p.From, heard: time.Now()})
	}
	return &pleaAnswer{HasRoom: !s.stager.Exhausted()}, nil
}

// plead tells all nodes whenever this one is out of room, until ctx ends. Each round's answers decide the next plea.
func (s *Store) plead(ctx context.Context) {
	for needed := false; wait.For(ctx, pleadEvery); {
		m := s.Directory.Map()
		if m == nil || !s.stager.Exhausted() {
			needed = false
			continue
		}
		roomy := s.pleadTo(ctx, m.Nodes, plea{From: s.Self.ID, Needed: needed})
		needed = slices.ContainsFunc(m.Partitions, func(p cluster.Partition) bool {
			others := slices.DeleteFunc(slices.Clone(p.Replicas), func(id cluster.NodeID) bool { return !slices.Contains(roomy, id) })
			return slices.Contains(p.Replicas, s.Self.ID) && len(others) <= len(p.Replicas)/2
		})
	}
}

// pleadTo returns those of the nodes that answer that they have room.
func (s *Store) pleadTo(ctx context.Context, nodes []cluster.Node, p plea) (roomy []cluster.NodeID) {
	hasRoom := make([]bool, len(nodes))
	var calls sync.WaitGroup
	for i := range nodes {
		calls.Go(func() {
			var a pleaAnswer
			hasRoom[i] = s.RPC.Call(ctx, pleadEvery, nodes[i].Address, rpc.Plea, new(p), &a) == nil && a.HasRoom
		})
	}
	calls.Wait()
	for i := range nodes {
		if hasRoom[i] {
			roomy = append(roomy, nodes[i].ID)
		}
	}
	return roomy
}
