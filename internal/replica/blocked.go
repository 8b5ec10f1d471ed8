package replica

import (
	"slices"

	"readgate"
)

// blockedAt reports whether the replicas have reached a bundle that every holder denies having, and the position before its entry.
func (s *Store) blockedAt() (readgate.Position, bool) {
	if u := s.Peer.Feeds().Unreached(); u == nil || !u.Lost {
		return 0, false
	}
	var positions []readgate.Position
	for _, r := range s.replicas() {
		positions = append(positions, r.position())
	}
	if len(positions) == 0 {
		return 0, false
	}
	return slices.Min(positions), true
}
