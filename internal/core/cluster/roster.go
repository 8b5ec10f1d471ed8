package cluster

import (
	"slices"

	"readgate/internal/net/wire"
)

// A HostID names the key with which a host has joined. It is 0 for a node that has no key.
type HostID uint64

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

// A Roster says who may no longer speak for a node. It only grows, so any two can be merged.
// It is never changed, so it can be shared.
type Roster struct {
	// Grants has one for each node that has been a voter, and has not been removed.
	Grants []Grant
	// The rest is from a committed map. Formed is kept for a founder whose disk is too old to know.
	Replaced []HostID
	Removed  []NodeID
	Formed   bool
}

// Roster returns the map's.
func (m *Map) Roster() Roster {
	return Roster{Replaced: m.Replaced, Removed: m.Removed, Formed: m.Formed}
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
	merged = Roster{r.Grants, union(r.Replaced, other.Replaced), union(r.Removed, other.Removed), r.Formed || other.Formed}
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
	return merged, news || len(merged.Replaced) > len(r.Replaced) || merged.Formed != r.Formed
}

// IsZero reports whether the roster says nothing.
func (r Roster) IsZero() bool { return len(r.Grants)+len(r.Replaced)+len(r.Removed) == 0 && !r.Formed }

// Fields implements wire.Message.
func (r *Roster) Fields(c *wire.Codec) {
	wire.Slice(c, &r.Grants)
	wire.Ints(c, &r.Replaced)
	wire.Ints(c, &r.Removed)
	c.Bool(&r.Formed)
}

func union[T comparable](set, more []T) []T {
	for _, v := range more {
		if !slices.Contains(set, v) {
			set = append(slices.Clip(set), v)
		}
	}
	return set
}
