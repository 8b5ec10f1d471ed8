package hosts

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
	// ErrShunned refuses a key that only the kept bars list. It stops no host; see shuns.
	ErrShunned rpc.Error = "the peer's file seeds.barred says that this host has been replaced or removed, and no leader has confirmed that yet"
)

// Bars returns why connections with a key are refused, or "".
func (r *Register) Bars(key transport.Key) string {
	node, host := cluster.NodeID(key.Node), cluster.HostID(key.Host)
	kept := r.kept.Load() // first, as it is dropped only after the roster has grown
	reason := r.Barring(node, host)
	if reason == "" && r.listedIn(kept, node, host) {
		reason = ErrShunned
	}
	return string(reason)
}

// KnownBars returns the other hosts' keys and the other nodes' numbers that are no longer admitted.
func (r *Register) KnownBars() cluster.Roster {
	kept := r.kept.Load() // first, as it is dropped only after the roster has grown
	roster := *r.roster.Load()
	if kept != nil {
		roster, _ = roster.Merged(*kept)
	}
	return cluster.Roster{
		Replaced: slices.DeleteFunc(slices.Clone(roster.Replaced), func(host cluster.HostID) bool { return host == r.self.Host }),
		Removed:  slices.DeleteFunc(slices.Clone(roster.Removed), func(id cluster.NodeID) bool { return id == r.self.ID }),
	}
}

// shuns reports whether to ignore a host that only the kept bars list. They may be of a history
// that was given up, so they never enter the roster, and the host does not stop for them.
func (r *Register) shuns(s Speaker) bool {
	kept := r.kept.Load()
	// A Raft message names no key, so it must come from where another message has been admitted.
	return r.listedIn(kept, s.Node, s.Host) || kept != nil && s.Host == 0 && len(kept.Replaced) > 0 && r.admitted[s.Node].Address != s.Address
}

// listedIn reports whether the kept bars, if any, list a host. Any goroutine may call it.
func (r *Register) listedIn(kept *cluster.Roster, node cluster.NodeID, host cluster.HostID) bool {
	if kept == nil || !slices.Contains(kept.Removed, node) && !slices.Contains(kept.Replaced, host) {
		return false
	}
	r.shunned.Do(func() {
		r.logger.Warn("ignoring a host that seeds.barred lists; if its replacement or removal was given up, "+
			"and this node goes on waiting, stop this node and delete that file", "peer", node)
	})
	return true
}

// KeepsBars reports whether the register still goes by the kept bars.
func (r *Register) KeepsBars() bool { return r.kept.Load() != nil }

// DropKeptBars leaves it to the roster to say who is barred.
func (r *Register) DropKeptBars() { r.kept.Store(nil) }

// Barring returns why a host may not speak for a node, or "".
func (r *Register) Barring(node cluster.NodeID, host cluster.HostID) rpc.Error {
	switch roster := r.roster.Load(); {
	case slices.Contains(roster.Removed, node):
		return ErrRemoved
	case slices.Contains(roster.Replaced, host), host.Predates(r.recordedKey(node)):
		return ErrReplaced
	}
	return ""
}

// recordedKey returns the key that a committed map has for a node, or 0. A host that was lost
// before it ran format 6 is on no list of the replaced, and is known only by its earlier key.
func (r *Register) recordedKey(node cluster.NodeID) cluster.HostID {
	if seat := r.roster.Load().Seat(node); seat != nil {
		return seat.Host
	}
	if known := r.directory.Map(); known != nil && known.Node(node) != nil {
		return known.Node(node).Host
	}
	return 0
}
