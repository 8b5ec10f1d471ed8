package cluster

import (
	"slices"

	"readgate/internal/net/wire"
)

// A HostID names the key with which a host has joined. It is 0 for a node that has no key.
// It is odd if the key was made before format 6, when no map recorded keys, and otherwise even.
type HostID uint64

// Predates reports whether a key is known to have been made before another.
func (h HostID) Predates(other HostID) bool { return h%2 == 1 && other%2 == 0 && other != 0 }

// A Tenure is a fencing token for a node's number. A process that may not be the only one
// with that number takes a tenure above all that it knows, and passes it on to the next
// process on its host. A peer that has granted a tenure refuses all earlier ones.
type Tenure uint64

// A Grant is the latest tenure that a node is known to have had.
type Grant struct {
	Node   NodeID
	Tenure Tenure
}

// Fields implements wire.Message.
func (g *Grant) Fields(c *wire.Codec) {
	wire.Int(c, &g.Node)
	wire.Int(c, &g.Tenure)
}

// A Seat is the host on which a map has a member.
type Seat struct {
	Node    NodeID
	Host    HostID
	Address string
}

// Fields implements wire.Message.
func (s *Seat) Fields(c *wire.Codec) {
	wire.Int(c, &s.Node)
	wire.Int(c, &s.Host)
	c.String(&s.Address)
}

// A Roster says who speaks for a node, and who no longer may. It only moves forward, so any two can be merged.
// It is never changed, so it can be shared.
type Roster struct {
	// Grants has one for each node that has been a voter, and has not been removed. The newest is last.
	Grants []Grant
	// Losses lists those that any node has used. Fields leaves them out, since format 6 had none.
	Losses []LossID
	// The rest is from a committed map. Formed keeps the cluster from being founded again.
	Replaced []HostID
	Removed  []NodeID
	Formed   bool
	// Seats are those of the map of Epoch, for a node that has restarted and so has no map.
	Epoch uint64
	Seats []Seat
}

// Roster returns the map's. A voter has a seat though the map has taken its member ID away.
func (m *Map) Roster(votes func(NodeID) bool) Roster {
	r := Roster{Replaced: m.Replaced, Removed: m.Removed, Formed: true, Epoch: m.Epoch}
	for _, n := range m.Nodes {
		if n.MemberID != 0 || votes(n.ID) {
			r.Seats = append(r.Seats, Seat{n.ID, n.Host, n.Address})
		}
	}
	return r
}

// Seat returns a node's seat, or nil.
func (r Roster) Seat(node NodeID) *Seat {
	if i := slices.IndexFunc(r.Seats, func(s Seat) bool { return s.Node == node }); i >= 0 {
		return &r.Seats[i]
	}
	return nil
}

// Stranger reports whether a node's seat is at another address, or has another key.
func (r Roster) Stranger(node NodeID, host HostID, address string) bool {
	seat := r.Seat(node)
	return seat != nil && (seat.Address != address || seat.Host != 0 && host != 0 && seat.Host != host)
}

// Granted returns a node's latest tenure, or 0.
func (r Roster) Granted(node NodeID) Tenure {
	for _, g := range r.Grants {
		if g.Node == node {
			return g.Tenure
		}
	}
	return 0
}

// Merged returns all that two rosters say, and whether any of it is only in other.
func (r Roster) Merged(other Roster) (merged Roster, news bool) {
	merged = Roster{r.Grants, union(r.Losses, other.Losses), union(r.Replaced, other.Replaced), union(r.Removed, other.Removed), r.Formed || other.Formed, r.Epoch, r.Seats}
	if other.Epoch > r.Epoch {
		merged.Epoch, merged.Seats, news = other.Epoch, other.Seats, true
	}
	removed := func(g Grant) bool { return slices.Contains(merged.Removed, g.Node) }
	for _, g := range other.Grants {
		if g.Tenure > merged.Granted(g.Node) && !removed(g) {
			earlier := func(e Grant) bool { return e.Node == g.Node }
			merged.Grants, news = append(slices.DeleteFunc(slices.Clone(merged.Grants), earlier), g), true
		}
	}
	if len(merged.Removed) > len(r.Removed) {
		merged.Grants, news = slices.DeleteFunc(slices.Clone(merged.Grants), removed), true
	}
	return merged, news || len(merged.Losses) > len(r.Losses) || len(merged.Replaced) > len(r.Replaced) || merged.Formed != r.Formed
}

// IsZero reports whether the roster says nothing.
func (r Roster) IsZero() bool {
	return len(r.Grants)+len(r.Losses)+len(r.Replaced)+len(r.Removed) == 0 && !r.Formed
}

// Fields implements wire.Message.
func (r *Roster) Fields(c *wire.Codec) {
	wire.Slice(c, &r.Grants)
	wire.Ints(c, &r.Replaced)
	wire.Ints(c, &r.Removed)
	c.Bool(&r.Formed)
	wire.Int(c, &r.Epoch)
	wire.Slice(c, &r.Seats)
}

func union[T comparable](set, more []T) []T {
	for _, v := range more {
		if !slices.Contains(set, v) {
			set = append(slices.Clip(set), v)
		}
	}
	return set
}
