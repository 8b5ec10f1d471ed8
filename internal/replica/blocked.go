package replica

import (
	"slices"

	"readgate"
)

// blockedAt reports whether the node's replicas are stuck at a bundle that every holder has lost.
// It also returns their earliest and latest positions. The earliest is just before that bundle's
// entry. After a restart some replicas may be further on, since each begins at its own checkpoint.
func (s *Store) blockedAt() (first, last readgate.Position, blocked bool) {
	if u := s.Peer.Feeds().Unreached(); u == nil || !u.Lost {
		return 0, 0, false
	}
	var positions []readgate.Position
	for _, r := range s.replicas() {
		positions = append(positions, r.position())
	}
	if len(positions) == 0 {
		return 0, 0, false
	}
	return slices.Min(positions), slices.Max(positions), true
}
