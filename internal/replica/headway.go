package replica

import (
	"sync"
	"time"

	"readgate/internal/core/cluster"
)

// stuckAfter is how long the moves to a node may all stand still before it says so.
const stuckAfter = 10 * time.Second

// headway tells moves that are slow from moves that are stuck, as they are on a node that cannot reach its peers.
type headway struct {
	mu    sync.Mutex
	last  time.Time // when a move got further, or none was waiting
	stuck bool      // from then until one has come to its end
	// reached is how many bytes of each move's copy have ever come. One that keeps starting again gets no further.
	reached [cluster.MaxPartitions]int64
}

func (h *headway) advance() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.last = time.Now()
}

func (h *headway) copied(partition int, bytes int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if bytes > h.reached[partition] {
		h.reached[partition], h.last = bytes, time.Now()
	}
}

// review reports whether a node is stuck, given the partitions that it has whole.
func (h *headway) review(m *cluster.Map, self cluster.NodeID, whole cluster.PartitionSet) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	waiting := false
	for i := range m.Partitions {
		switch {
		case m.Partitions[i].Incoming != self:
			h.reached[i] = 0
		case whole.Has(i):
			h.stuck, h.last = false, time.Now()
		default:
			waiting = true
		}
	}
	if !waiting || h.last.IsZero() {
		h.last = time.Now()
	}
	h.stuck = h.stuck || time.Since(h.last) > stuckAfter
	return h.stuck
}
