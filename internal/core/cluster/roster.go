package cluster

import (
	"maps"
	"slices"

	"readgate/internal/net/wire"
)

// A HostID names the key with which a host has joined. It is 0 for a node that has no key.
type HostID uint64

// A Tenure is a fencing token for a node's number. A process that may not be the only one
// with that number takes a tenure above all that it knows, and passes it on to the next
// process on its host. A peer that has granted a tenure refuses all earlier ones.
type Tenure uint64

// Tenures holds the latest tenure that has been granted for each of some nodes.
// It is never changed, so it can be shared.
type Tenures map[NodeID]Tenure

// Merged returns the later of two tenures for each node, and whether any is other's.
func (t Tenures) Merged(other Tenures) (merged Tenures, news bool) {
	merged = t
	for id, tenure := range other {
		if tenure <= t[id] {
			continue
		}
		if !news {
			merged, news = make(Tenures, len(t)+1), true
			maps.Copy(merged, t)
		}
		merged[id] = tenure
	}
	return merged, news
}

// Fields implements wire.Message.
func (t *Tenures) Fields(c *wire.Codec) {
	ids := slices.Sorted(maps.Keys(*t))
	wire.Ints(c, &ids)
	if c.Reading() && len(ids) > 0 {
		*t = Tenures{}
	}
	for _, id := range ids {
		tenure := (*t)[id]
		if wire.Int(c, &tenure); c.Reading() {
			(*t)[id] = tenure
		}
	}
}

// A Roster says who may no longer speak for a node. It only grows, so any two can be merged.
// It is never changed, so it can be shared.
type Roster struct {
	Tenures Tenures
	// Replaced and Removed are those of a committed map.
	Replaced []HostID
	Removed  []NodeID
}

// Roster returns the map's.
func (m *Map) Roster() Roster { return Roster{m.Tenures, m.Replaced, m.Removed} }

// Merged returns all that two rosters say, and whether any of it is only in other.
func (r Roster) Merged(other Roster) (merged Roster, news bool) {
	merged = Roster{Replaced: union(r.Replaced, other.Replaced), Removed: union(r.Removed, other.Removed)}
	merged.Tenures, news = r.Tenures.Merged(other.Tenures)
	return merged, news || len(merged.Replaced) > len(r.Replaced) || len(merged.Removed) > len(r.Removed)
}

// IsZero reports whether the roster says nothing.
func (r Roster) IsZero() bool { return len(r.Tenures)+len(r.Replaced)+len(r.Removed) == 0 }

// Fields implements wire.Message.
func (r *Roster) Fields(c *wire.Codec) {
	r.Tenures.Fields(c)
	wire.Ints(c, &r.Replaced)
	wire.Ints(c, &r.Removed)
}

func union[T comparable](set, more []T) []T {
	for _, v := range more {
		if !slices.Contains(set, v) {
			set = append(slices.Clip(set), v)
		}
	}
	return set
}
