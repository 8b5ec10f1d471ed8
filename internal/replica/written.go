package replica

import (
	"encoding/binary"
	"sync/atomic"

	"readgate"
)

// lastWrites has, for each of many buckets of shards, where the last write to one
// of them was applied. Asking it takes no lock and one trip to memory.
type lastWrites []atomic.Uint64

func newLastWrites(memoryBytes int64) lastWrites { return make(lastWrites, max(1, memoryBytes/4096)) }

func (w lastWrites) of(shard readgate.ID) *atomic.Uint64 {
	return &w[binary.LittleEndian.Uint64(shard[8:])%uint64(len(w))]
}

// MayHaveMoved is a cheap guess at whether LocalHead would show a write after a position.
func (s *Store) MayHaveMoved(shard readgate.ID, since readgate.Position) bool {
	return s.lastWrites.of(shard).Load() > uint64(since)
}
