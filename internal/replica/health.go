package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
)

// A node has looked in vain for a partition, or for tombstones, once it has failed to get them for vainAfter.
// One failure says little: its peers may be starting, or copying from each other.
const vainAfter = 10 * time.Second

// A search is a node's tries to get something from its peers.
type search struct{ failingSince atomic.Pointer[time.Time] }

func (s *search) note(failed bool) {
	if failed {
		s.failingSince.CompareAndSwap(nil, new(time.Now()))
	} else {
		s.failingSince.Store(nil)
	}
}

func (s *search) inVain() bool {
	since := s.failingSince.Load()
	return since != nil && time.Since(*since) > vainAfter
}

// searches are those for one partition. That for a copy fails only if every other replica says that it has none.
type searches struct{ copy, tombstones search }

// Lacking returns the partitions that the map gives this node, and of which it does not have
// a saved copy with all its tombstones, and every event and blob up to a position. It takes no lock.
//
// A checkpoint that the cut has passed is no saved copy. Its replica may be up to date, but could not start again from it.
func (s *Store) Lacking(at readgate.Position) []int {
	cut, _ := s.Directory.Cut()
	return s.heldWhere(func(_ *cluster.Partition, r *replica) bool {
		//sim:plant passed-checkpoint-counts false 3
		return r == nil || r.saved.Load() == 0 || r.saved.Load() < cut || !r.whole(at) || !r.tombstones.Whole()
	})
}

// Sourceless returns the partitions that the map gives this node, and of which neither it nor any other replica has a copy.
func (s *Store) Sourceless() []int {
	uncopied, m := s.uncopied(), s.Directory.Map()
	return slices.DeleteFunc(uncopied, func(number int) bool {
		return s.otherReplicas(&m.Partitions[number]) > 0 && !s.searches[number].copy.inVain()
	})
}

// Unmended counts the node's partitions that lack tombstones which no other replica can give, and
// returns those tombstones' epochs.
func (s *Store) Unmended() (partitions int, epochs []readgate.Epoch) {
	unmended := s.heldWhere(func(_ *cluster.Partition, r *replica) bool {
		if r == nil || !s.searches[r.number].tombstones.inVain() {
			return false
		}
		holes := r.tombstones.Holes()
		for _, hole := range holes {
			epochs = append(epochs, hole.Epoch)
		}
		return len(holes) > 0
	})
	slices.Sort(epochs)
	return len(unmended), slices.Compact(epochs)
}

func (s *Store) uncopied() []int {
	return s.heldWhere(func(_ *cluster.Partition, r *replica) bool { return r == nil })
}

func (s *Store) otherReplicas(p *cluster.Partition) int {
	if slices.Contains(p.Replicas, s.Self.ID) {
		return len(p.Replicas) - 1
	}
	return len(p.Replicas)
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
