package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// Errors of an operator's commands about one node.
const (
	errNotLeader rpc.Error = "this node does not lead"
	// ErrNoSuchNode means that the map has no node with that ID.
	ErrNoSuchNode rpc.Error = "the cluster has no such node"
	// ErrTooFew means that the nodes left would be fewer than the replicas.
	ErrTooFew rpc.Error = "too few nodes would be left for the replicas; join another first"
	// ErrNodeIsUp means that the leader hears from the node.
	ErrNodeIsUp rpc.Error = "it is up, and passes its versions on"
	// ErrNoMember means that the node is no member of the sequencer.
	ErrNoMember rpc.Error = "only a member of the sequencer can lead"
	// ErrNotPreferred means that the lead would leave the node again by itself.
	ErrNotPreferred rpc.Error = "it is drained, outside --leader-zone or a stand-in, and another member is not"
)

// A verb is what an operator wants done with a node.
type verb uint8

const (
	remove verb = iota
	drain
	lead
	giveUpVersions
	affirm // the settings, and so no node
)

// A command names the state that it is for, so that one which is delayed or repeated cannot undo a later one.
type command struct {
	nodeRequest
	verb     verb
	drains   uint64        // what the node's Drains is to become
	term     uint64        // whose leader is to hand over
	affirmed time.Duration // what the map's Affirmed is to become
	repeats  bool          // it is a drain that asks for what was so, and is void once that has changed
}

func (r *command) Fields(c *wire.Codec) {
	r.nodeRequest.Fields(c)
	wire.Int(c, &r.verb)
	wire.Int(c, &r.drains)
	wire.Int(c, &r.term)
	if c.Added(1, r.affirmed != 0) {
		wire.Int(c, &r.affirmed)
	}
	if c.Added(2, r.repeats) {
		c.Bool(&r.repeats)
	}
}

// canDrain reports whether a node is still as a drain has found it.
func (r *command) canDrain(n *cluster.Node) bool {
	return r.drains > n.Drains && (!r.repeats || r.drains == n.Drains+2)
}

func (o *leaderState) onCommand(r *command) error {
	m := cmp.Or(o.next, o.current)
	n := m.Node(r.node)
	switch {
	case r.verb == affirm:
		if r.affirmed > m.Affirmed {
			o.amend().Affirmed = r.affirmed
		}
	case n == nil:
		return ErrNoSuchNode
	case r.verb == remove:
		if !canDoWithout(m, n) {
			return ErrTooFew
		}
		n = o.amend().Node(r.node)
		n.Leaving, n.WrittenOff = true, o.next.Epoch
	case r.verb == giveUpVersions:
		if placement.Live(o.healthOf(n.ID)) {
			return ErrNodeIsUp
		}
		o.amend().Node(r.node).VersionsGivenUp = true
	case r.verb == drain && r.canDrain(n):
		o.amend().Node(r.node).Drains = r.drains
	case r.verb == lead && r.term == o.term && n.MemberID != 0 && o.well(n.MemberID):
		o.passLead(n.MemberID, "an operator has asked")
	}
	return nil
}

// canDoWithout reports whether enough nodes would be left. Those that are drained take over no work.
func canDoWithout(m *cluster.Map, leaving *cluster.Node) bool {
	works := leaving.MemberID != 0 || len(m.GroupsOf(leaving.ID)) > 0 ||
		slices.ContainsFunc(m.Partitions, func(p cluster.Partition) bool { return p.Holds(leaving.ID) })
	left := slices.DeleteFunc(slices.Clone(m.Nodes), func(n cluster.Node) bool { return n.Leaving || n.ID == leaving.ID || works && n.Drained() })
	return len(left) >= m.Settings.Replicas
}

// command sends the leader what next makes of each map, until that is nil.
func (p *Peer) command(ctx context.Context, next func(*cluster.Map) (*command, error)) error {
	for {
		m, err := p.Directory.Serving(ctx)
		if err != nil {
			return err
		}
		c, err := next(m)
		if c == nil {
			return err
		}
		if err := cmp.Or(askForChange(ctx, p, rpc.Command, c), ctx.Err()); err != nil {
			return err
		}
		time.Sleep(timing.ReportTicks * timing.RaftTick)
	}
}

// Remove marks a node as leaving. The cluster then moves what it holds, and forgets it.
// For one that is down the map notes that it may not have heard of this, also if it was leaving already.
func (p *Peer) Remove(ctx context.Context, id cluster.NodeID) error {
	err := p.command(ctx, func(m *cluster.Map) (*command, error) {
		lost := id != p.Self.ID && slices.Contains(p.Silent(), id)
		if n := m.Node(id); n != nil && n.Leaving && (!lost || n.WrittenOff != 0) || slices.Contains(m.Removed, id) {
			return nil, nil
		}
		return &command{nodeRequest: nodeRequest{id}, verb: remove}, nil
	})
	for _, n := range p.Directory.Map().AllNodes() {
		if errors.Is(err, ErrTooFew) && n.Drained() && !n.Leaving && n.ID != id {
			err = fmt.Errorf("%w, or run readgate cluster drain %d --undo", err, n.ID)
		}
	}
	return err
}

// GiveUpVersions has replicas stop waiting for the old versions that only a node which is down may have, unless it returns.
func (p *Peer) GiveUpVersions(ctx context.Context, id cluster.NodeID) error {
	return p.command(ctx, func(m *cluster.Map) (*command, error) {
		if n := m.Node(id); n != nil && n.VersionsGivenUp || slices.Contains(m.Removed, id) {
			return nil, nil
		}
		return &command{nodeRequest: nodeRequest{id}, verb: giveUpVersions}, nil
	})
}

// SetDrained marks a node as drained, or takes that back. It asks the leader even if its own map, which may be old, says so already.
func (p *Peer) SetDrained(ctx context.Context, id cluster.NodeID, drained bool) error {
	c := &command{nodeRequest: nodeRequest{id}, verb: drain}
	return p.command(ctx, func(m *cluster.Map) (*command, error) {
		n := m.Node(id)
		if n == nil {
			return nil, ErrNoSuchNode
		}
		switch {
		case c.canDrain(n): // it is on its way
		case n.Drained() != drained:
			c.drains, c.repeats = n.Drains+1, false
		case c.drains == 0:
			c.drains, c.repeats = n.Drains+2, p.Directory.Version() >= affirmVersion
		default:
			return nil, nil
		}
		return c, nil
	})
}

// MoveLead returns once a member leads. The leader waits until that one can take over at once.
func (p *Peer) MoveLead(ctx context.Context, id cluster.NodeID) error {
	return p.command(ctx, func(m *cluster.Map) (*command, error) {
		leader, _ := p.Directory.Leader()
		switch n := m.Node(id); {
		case n == nil:
			return nil, ErrNoSuchNode
		case leader.Node == id:
			return nil, nil
		case n.MemberID == 0:
			return nil, ErrNoMember
		case slices.ContainsFunc(m.Nodes, func(other cluster.Node) bool {
			return other.MemberID != 0 && m.LeadRank(other.ID) < m.LeadRank(id) && !slices.Contains(p.Silent(), other.ID)
		}):
			return nil, ErrNotPreferred
		}
		return &command{nodeRequest: nodeRequest{id}, verb: lead, term: leader.Term}, nil
	})
}
