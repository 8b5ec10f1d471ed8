package former

import (
	"cmp"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// recentWrites lists the latest writes of shards in their order, with who made each.
// Its invariant: it has every one after the horizon.
type recentWrites struct {
	blocks    []*writeBlock // oldest first, and none is empty
	maxBlocks int
	horizon   readgate.Position
}

// A writeBlock is some consecutive writes. Blocks are used again, so a full list allocates nothing.
type writeBlock struct {
	writes []recentWrite
	names  []byte
}

type recentWrite struct {
	shard readgate.ID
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

func (b *writeBlock) last() readgate.Position { return b.writes[len(b.writes)-1].at }

func (b *writeBlock) full() bool {
	return len(b.writes) == writesPerBlock || len(b.names) >= nameBytesPerBlock
}

// add notes an event of KindRevision.
func (r *recentWrites) add(e *event.Event) {
	if len(r.blocks) == 0 || r.blocks[len(r.blocks)-1].full() {
		r.blocks = append(r.blocks, r.emptyBlock())
	}
	b := r.blocks[len(r.blocks)-1]
	b.writes = append(b.writes, recentWrite{e.Owner, e.Position, len(b.names)})
	b.names = append(b.names, event.RevisionNames(e.Body)...)
}

func (r *recentWrites) emptyBlock() *writeBlock {
	if len(r.blocks) < r.maxBlocks {
		return &writeBlock{writes: make([]recentWrite, 0, writesPerBlock)}
	}
	b := r.blocks[0]
	r.horizon, r.blocks = b.last(), slices.Delete(r.blocks, 0, 1)
	b.writes, b.names = b.writes[:0], b.names[:0]
	return b
}

// after calls visit for the listed writes after a position, in order, until it returns false.
func (r *recentWrites) after(position readgate.Position, visit func(*writeBlock, *recentWrite) bool) {
	first, _ := slices.BinarySearchFunc(r.blocks, position+1, func(b *writeBlock, at readgate.Position) int { return cmp.Compare(b.last(), at) })
	for _, b := range r.blocks[first:] {
		i, _ := slices.BinarySearchFunc(b.writes, position+1, func(w recentWrite, at readgate.Position) int { return cmp.Compare(w.at, at) })
		for ; i < len(b.writes); i++ {
			if !visit(b, &b.writes[i]) {
				return
			}
		}
	}
}

// names returns the name of a shard and of the session that made one of its versions, if that is listed.
func (r *recentWrites) names(id readgate.ID, version readgate.Position) (shard, session string, found bool) {
	r.after(version-1, func(b *writeBlock, w *recentWrite) bool {
		if found = w.shard == id && w.at == version; found {
			names := wire.Reader(b.names[w.names:])
			names.String(&shard)
			names.String(&session)
		}
		return !found && w.at == version
	})
	return shard, session, found
}
