package consensus

import (
	"slices"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
)

// A host that has been replaced, or a node that has been removed, has no way back. A committed map
// says so, and every node stores that and passes it on. Its heartbeats are refused, and so are
// connections with its key. It stops as soon as it is told.

// The reasons for which a node is barred.
const (
	// ErrReplaced stops a host whose number has gone to one with another key.
	ErrReplaced rpc.Error = "this host has been replaced: another has joined with its number, and its key is no longer admitted; " +
		"to use it again, delete its node.toml and run readgate cluster join"
	// ErrRemoved stops a node that an operator has removed.
	ErrRemoved rpc.Error = "this node has been removed from the cluster, and its number and key are no longer admitted; " +
		"to use its host again, empty its home and run readgate cluster join with a new number"
	// errShunned refuses a key that only the kept bars list. It stops no host; see shuns.
	errShunned rpc.Error = "the peer's file seeds.barred says that this host has been replaced or removed, and no leader has confirmed that yet"
)

// Bars implements transport.Guard.
func (p *Peer) Bars(key transport.Key) string {
	node, host := cluster.NodeID(key.Node), cluster.HostID(key.Host)
	kept := p.kept.Load() // first, as it is dropped only after the roster has grown
	reason := p.barring(node, host)
	if reason == "" && p.listedIn(kept, node, host) {
		reason = errShunned
	}
	return string(reason)
}

// Barred implements transport.Guard.
func (p *Peer) Barred(reason string) {
	if rpc.Error(reason) != errShunned {
		p.post(func() { p.dismiss(rpc.Error(reason)) })
	}
}

// KnownBars returns the other hosts' keys and the other nodes' numbers that are no longer admitted.
func (p *Peer) KnownBars() cluster.Roster {
	kept := p.kept.Load() // first, as it is dropped only after the roster has grown
	roster := *p.roster.Load()
	if kept != nil {
		roster, _ = roster.Merged(*kept)
	}
	return cluster.Roster{
		Replaced: slices.DeleteFunc(slices.Clone(roster.Replaced), func(host cluster.HostID) bool { return host == p.Self.Host }),
		Removed:  slices.DeleteFunc(slices.Clone(roster.Removed), func(id cluster.NodeID) bool { return id == p.Self.ID }),
	}
}

// shuns reports whether to ignore a host that only the kept bars list. They may be of a history
// that was given up, so they never enter the roster, and the host does not stop for them.
func (p *Peer) shuns(s speaker) bool {
	kept := p.kept.Load()
	// A Raft message names no key, so it must come from where another message has been admitted.
	return p.listedIn(kept, s.node, s.host) || kept != nil && s.host == 0 && len(kept.Replaced) > 0 && p.addresses[s.node].address != s.address
}

// listedIn reports whether the kept bars, if any, list a host. Any goroutine may call it.
func (p *Peer) listedIn(kept *cluster.Roster, node cluster.NodeID, host cluster.HostID) bool {
	if kept == nil || !slices.Contains(kept.Removed, node) && !slices.Contains(kept.Replaced, host) {
		return false
	}
	p.shunned.Do(func() {
		p.Logger.Warn("ignoring a host that seeds.barred lists; if its replacement or removal was given up, "+
			"and this node goes on waiting, stop this node and delete that file", "peer", node)
	})
	return true
}

// reviewKeptBars drops the kept bars once a leader commits. The roster then says who is barred.
func (p *Peer) reviewKeptBars() {
	if p.kept.Load() == nil {
		return
	}
	led := p.leaderState() != nil && p.logMoves()
	for _, e := range p.search.replies {
		led = led || e.follows
	}
	if led {
		p.kept.Store(nil)
	}
}

// barring returns why a host may not speak for a node, or "".
func (p *Peer) barring(node cluster.NodeID, host cluster.HostID) rpc.Error {
	switch roster := p.roster.Load(); {
	case slices.Contains(roster.Removed, node):
		return ErrRemoved
	case slices.Contains(roster.Replaced, host), host.Predates(p.recordedKey(node)):
		return ErrReplaced
	}
	return ""
}

// recordedKey returns the key that a committed map has for a node, or 0. A host that was lost
// before it ran format 6 is on no list of the replaced, and is known only by its earlier key.
func (p *Peer) recordedKey(node cluster.NodeID) cluster.HostID {
	if seat := p.roster.Load().Seat(node); seat != nil {
		return seat.Host
	}
	if known := p.Directory.Map(); known != nil && known.Node(node) != nil {
		return known.Node(node).Host
	}
	return 0
}

// enforceBars acts on a roster that has grown. What a barred host has said counts toward no proof.
func (p *Peer) enforceBars() {
	if reason := p.barring(p.Self.ID, p.Self.Host); reason != "" {
		p.dismiss(reason)
	}
	for id, e := range p.search.replies {
		if p.barring(id, e.host) != "" {
			delete(p.search.replies, id)
			p.rejoin.Miss(id)
		}
	}
}

// dismiss ends this process's part in the cluster. The removal of a node that was
// running is what its operator has asked for, and so is no failure.
func (p *Peer) dismiss(reason rpc.Error) {
	//sim:probe barred host dismissed
	if reason != ErrRemoved || !p.placed {
		p.Fatal(reason)
		return
	}
	p.leave.Do(func() {
		p.Logger.Info("this node has been removed from the cluster")
		close(p.left)
	})
}

// Left returns a channel that is closed if the node is removed while it runs. Its peers then refuse it.
func (p *Peer) Left() <-chan struct{} { return p.left }
