package sequencer

import (
	"sort"

	"readgate"
	"readgate/internal/core/bundle"
	"readgate/internal/core/event"
)

// recentWrites lists the latest writes of shards in their order, with who made each.
// Its invariant: it has every one after the horizon.
type recentWrites struct {
	blocks    []writeBlock // oldest first, and none is empty
	maxBlocks int
	horizon   readgate.Position
	needless  readgate.Position // as in a window
	hashed    *hashedWrites     // nil until the first write
}

// A writeBlock is some consecutive writes. Blocks are used again, so a full list allocates nothing.
type writeBlock struct {
	first, last readgate.Position
	before      uint32 // how many writes came before its first, as hashedWrites counts
	writes      []recentWrite
	names       []byte
}

type recentWrite struct {
	shard bundle.Tag
	at    readgate.Position
	names int // where the names of its shard and its session begin
}

const (
	writesPerBlock    = 512
	nameBytesPerBlock = 32 << 10
)

func newRecentWrites(size int, horizon readgate.Position) recentWrites {
	return recentWrites{maxBlocks: max(2, size/writesPerBlock), horizon: horizon}
}

// after returns the index of its first write after a position, which is before its last. Writes come at about even distances, so a
// guess is close, where a binary search would wait for memory seven times.
func (b *writeBlock) after(position readgate.Position) int {
	if position < b.first {
		return 0
	}
	i := int(float64(len(b.writes)-1) * float64(position-b.first) / float64(b.last-b.first))
	for i > 0 && b.writes[i-1].at > position {
		i--
	}
	for b.writes[i].at <= position {
		i++
	}
	return i
}

func (b *writeBlock) full() bool {
	return len(b.writes) == writesPerBlock || len(b.names) >= nameBytesPerBlock
}

// add notes a revision.
func (r *recentWrites) add(m *mark, at readgate.Position) {
	if r.hashed == nil {
		r.hashed = new(hashedWrites)
	}
	if len(r.blocks) == 0 || r.blocks[len(r.blocks)-1].full() {
		r.blocks = append(r.blocks, r.emptyBlock(at))
		r.blocks[len(r.blocks)-1].before = r.hashed.count
	}
	r.hashed.add(event.HashOfHead(m.owner.Head))
	b := &r.blocks[len(r.blocks)-1]
	b.last = at
	b.writes, b.names = append(b.writes, recentWrite{m.owner, at, len(b.names)}), append(b.names, m.names...)
}

func (r *recentWrites) emptyBlock(first readgate.Position) writeBlock {
	if len(r.blocks) < 2 || len(r.blocks) < r.maxBlocks && r.blocks[0].last > r.needless {
		return writeBlock{first: first, writes: make([]recentWrite, 0, writesPerBlock)}
	}
	b := r.blocks[0]
	r.horizon, r.blocks = max(r.horizon, b.last), r.blocks[1:]
	return writeBlock{first: first, writes: b.writes[:0], names: b.names[:0]}
}

// blockAfter returns the index of the first block that has a write after a position, or else the number of blocks.
func (r *recentWrites) blockAfter(position readgate.Position) int {
	return sort.Search(len(r.blocks), func(n int) bool { return r.blocks[n].last > position })
}

// countAfter returns the number of listed writes after a position.
func (r *recentWrites) countAfter(position readgate.Position) uint32 {
	n := r.blockAfter(position)
	if n == len(r.blocks) {
		return 0
	}
	return r.hashed.count - r.blocks[n].before - uint32(r.blocks[n].after(position))
}

// after calls visit for the listed writes after a position, in order, until it returns false.
func (r *recentWrites) after(position readgate.Position, visit func(*writeBlock, *recentWrite) bool) {
	for n := r.blockAfter(position); n < len(r.blocks); n++ {
		b := &r.blocks[n]
		for i := b.after(position); i < len(b.writes); i++ {
			if !visit(b, &b.writes[i]) {
				return
			}
		}
	}
}

// names returns those of a shard and of the session that made one of its versions, as in a mark, or nil if that is not listed.
func (r *recentWrites) names(shard bundle.Tag, version readgate.Position) (names []byte) {
	r.after(version-1, func(b *writeBlock, w *recentWrite) bool {
		if w.shard == shard && w.at == version {
			names = event.RevisionNames(b.names[w.names:])
		}
		return names == nil && w.at == version
	})
	return names
}
