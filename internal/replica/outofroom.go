package replica

// Tombstones cannot be dropped, and every read is stored, so agents would in the end fill any disk. A node whose disk is full waits.
// While the other replicas have room that costs only the node. Otherwise the node asks all gateways to refuse agents' commits,
// and later their reads, which leaves the operator a cluster in which to add space, purge or retire epochs.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
	"readgate/internal/replica/staging"
)

const (
	// A node repeats its plea for as long as it holds, so none has to be withdrawn.
	pleadEvery, pleaLasts = time.Second, 5 * time.Second
	// tightLookEvery is how often it looks at a disk that is nearly out of room.
	tightLookEvery = 100 * time.Millisecond
)

// A plea comes from a node that is out of room. Needed is set if the members, or some partition, have no majority without it,
// as far as it can tell: it may only be cut off from nodes that have room.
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

// A Shortage is the cluster's lack of room for one kind of work.
type Shortage struct {
	node  *Config
	kind  rpc.Kind
	since cluster.Version
	lacks func(vfs.DiskUsage) bool
	plea  atomic.Pointer[plea] // the last that was heard from a node that is needed

	lastPleas sync.Map // for each node, the time.Time of its last plea
}

func (s *Shortage) init(node *Config, kind rpc.Kind, since cluster.Version, lacks func(vfs.DiskUsage) bool) {
	s.node, s.kind, s.since, s.lacks = node, kind, since, lacks
	rpc.OnCall(node.RPC, kind, s.hear)
}

// On returns a node that the cluster cannot do without, and whose disk has no room for such work, if there is one.
func (s *Shortage) On() (cluster.NodeID, bool) {
	if p := s.plea.Load(); p != nil && time.Since(p.heard) < pleaLasts {
		return p.From, true
	}
	return cluster.NoNode, false
}

func (s *Shortage) look() (tight, lacks bool) {
	disk, err := s.node.Env.FS.GetDiskUsage(s.node.Env.Dir)
	return err == nil && staging.Tight(disk), err == nil && s.lacks(disk)
}

func (s *Shortage) hear(_ context.Context, p *plea) (*pleaAnswer, error) {
	_, lacks := s.look()
	if s.lastPleas.Store(p.From, time.Now()); p.Needed && s.agrees(p.From, lacks) {
		s.plea.Store(&plea{From: p.From, heard: time.Now()})
	}
	return &pleaAnswer{HasRoom: !lacks}, nil
}

// agrees reports whether this node too finds another needed. It takes those to have room that the leader hears, and that have not pleaded lately.
func (s *Shortage) agrees(needed cluster.NodeID, lacks bool) bool {
	m, silent := s.node.Directory.Map(), s.node.Peer.Silent()
	if m == nil {
		return true
	}
	var roomy []cluster.NodeID
	for i := range m.Nodes {
		id := m.Nodes[i].ID
		last, _ := s.lastPleas.Load(id)
		at, pleaded := last.(time.Time)
		if short := pleaded && time.Since(at) < pleaLasts || lacks && id == s.node.Self.ID; !short && !slices.Contains(silent, id) {
			roomy = append(roomy, id)
		}
	}
	return isNeeded(m, needed, roomy)
}

// plead tells all nodes whenever this one is out of room, until ctx ends. Each round's answers decide the next plea.
// A node whose disk has stalled says nothing: it counts as silent, and its map may be from long ago.
func (s *Shortage) plead(ctx context.Context) {
	needed := false
	for pause := tightLookEvery; wait.For(ctx, pause); {
		m, was := s.node.Directory.Map(), needed
		tight, lacks := s.look()
		switch needed, pause = false, pleadEvery; {
		case m == nil || s.node.Directory.Version() < s.since || s.node.Peer.Stalled() > 0:
		case lacks:
			roomy := s.pleadTo(ctx, m.Nodes, plea{From: s.node.Self.ID, Needed: was})
			if needed = isNeeded(m, s.node.Self.ID, roomy); needed && !was {
				pause = 0
			}
		case tight:
			pause = tightLookEvery
		}
	}
}

// isNeeded reports whether a node is among some members or replicas of which no majority has room.
func isNeeded(m *cluster.Map, self cluster.NodeID, roomy []cluster.NodeID) bool {
	neededBy := func(all []cluster.NodeID) bool {
		others := slices.DeleteFunc(slices.Clone(all), func(id cluster.NodeID) bool { return !slices.Contains(roomy, id) })
		return slices.Contains(all, self) && len(others) <= len(all)/2
	}
	var members []cluster.NodeID
	for i := range m.Nodes {
		if m.Nodes[i].MemberID != 0 {
			members = append(members, m.Nodes[i].ID)
		}
	}
	return neededBy(members) || slices.ContainsFunc(m.Partitions, func(p cluster.Partition) bool { return neededBy(p.Replicas) })
}

// pleadTo returns those of the nodes that answer that they have room.
func (s *Shortage) pleadTo(ctx context.Context, nodes []cluster.Node, p plea) (roomy []cluster.NodeID) {
	hasRoom := make([]bool, len(nodes))
	var calls sync.WaitGroup
	for i := range nodes {
		calls.Go(func() {
			var a pleaAnswer
			hasRoom[i] = s.node.RPC.Call(ctx, pleadEvery, nodes[i].Address, s.kind, new(p), &a) == nil && a.HasRoom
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
