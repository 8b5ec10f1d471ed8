package replica

import (
	"slices"

	"readgate"
	"readgate/internal/core/cluster"
)

// Lacking returns the partitions that the map gives this node, and of which it does
// not have a saved copy with every event and blob up to a position. It takes no lock.
func (s *Store) Lacking(at readgate.Position) []int {
	return s.heldWhere(func(_ *cluster.Partition, r *replica) bool { return r == nil || r.saved.Load() == 0 || !r.whole(at) })
}

// Sourceless returns those of them that it has no copy of, and no other node to copy from.
func (s *Store) Sourceless() []int {
	return s.heldWhere(func(p *cluster.Partition, r *replica) bool {
		return r == nil && slices.Equal(p.Replicas, []cluster.NodeID{s.Self.ID})
	})
}

// heldWhere returns the partitions that the map gives this node and that pass a test. The replica may be nil.
func (s *Store) heldWhere(test func(*cluster.Partition, *replica) bool) (numbers []int) {
	m, live := s.Directory.Map(), s.live.Load()
	if m == nil {
		return nil
	}
	for number := range m.Partitions {
		if p := &m.Partitions[number]; p.Holds(s.Self.ID) && test(p, live[number]) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}
