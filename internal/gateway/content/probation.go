package content

import (
	"encoding/binary"
	"math"
	"sync"

	"readgate"
	"readgate/internal/storage/arena"
)

// A probation has the shards of other nodes that have missed the cache only once. Most are not read here again for minutes,
// so the oldest give their memory to the newest. One that misses again stays, and earns the others more room too.
type probation struct {
	mu          sync.Mutex
	queue       []probationer
	bytes       int64
	earnedBytes int64
	// dropped has tags of the shards that have left.
	dropped [1 << 18]uint16
}

type probationer struct {
	shard readgate.ID
	bytes int64
}

// probationShare is the part of the arena, as a divisor, that probationers have at first.
const probationShare = 64

func (p *probation) slotOf(shard readgate.ID) (slot *uint16, tag uint16) {
	return &p.dropped[binary.LittleEndian.Uint32(shard[8:])%uint32(len(p.dropped))], binary.LittleEndian.Uint16(shard[12:]) | 1
}

// admit makes room for a shard of which the arena has no version.
func (p *probation) admit(bodies *arena.Arena, shard readgate.ID, bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if slot, tag := p.slotOf(shard); *slot == tag {
		p.earnedBytes = min(p.earnedBytes+bytes/4, bodies.LimitBytes())
		return
	}
	bytes += 256
	for p.bytes += bytes; p.bytes > bodies.LimitBytes()/probationShare+p.earnedBytes && len(p.queue) > 0; p.queue = p.queue[1:] {
		oldest := p.queue[0]
		slot, tag := p.slotOf(oldest.shard)
		*slot, p.bytes = tag, p.bytes-oldest.bytes
		bodies.Drop(oldest.shard, math.MaxInt64)
	}
	p.queue = append(p.queue, probationer{shard, bytes})
}
