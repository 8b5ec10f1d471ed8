package placement

import (
	"cmp"
	"slices"
)

// keepers returns the nodes that should share the partitions: those that stay and have no work apart, up to Map.MaxKeepers.
//
// If there are more, each zone gives as many as the others, or each column if there are no zones.
// Those that hold partitions come first, so a node that joins takes nobody's place.
func (p *plan) keepers() []*member {
	// A member that stands in for a lost one keeps its partitions while any node is missing.
	short := slices.ContainsFunc(p.members, func(m *member) bool { return !m.live && !m.emptying() })
	keepers := filter(p.members, func(m *member) bool {
		return m.staying() && (!m.chosen() || !p.large || short && m.replicas > 0) && !p.HoldsApart(m.ID)
	})
	if len(keepers) <= p.MaxKeepers() {
		return keepers
	}
	type side struct {
		zone   string
		column int
	}
	slices.SortStableFunc(keepers, func(a, b *member) int { return first(a.replicas > 0, b.replicas > 0) })
	given, turn := map[side]int{}, map[*member]int{}
	for _, m := range keepers {
		s := side{zone: m.Zone}
		if m.Zone == "" {
			s.column = p.Column(m.ID)
		}
		turn[m] = given[s]
		given[s]++
	}
	slices.SortStableFunc(keepers, func(a, b *member) int { return cmp.Compare(turn[a], turn[b]) })
	return keepers[:p.MaxKeepers()]
}
