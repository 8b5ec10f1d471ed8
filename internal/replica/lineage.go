package replica

import (
	"hash/maphash"
	"slices"

	"readgate"
	"readgate/internal/base/prefetch"
)

// lineageWrites is how many writes of a partition its lineage has.
const lineageWrites = 1024

// A lineage says who made a partition's latest writes, and what each replaced. Rule 12 needs that for all writes since a commit
// arrived. The history has it too, but with large content may be trimmed before a slow upload ends. A lineage is only in memory.
type lineage struct {
	writes []descent
	oldest int // once it is full
}

// A descent is one write in a lineage.
type descent struct {
	shard           readgate.ID
	version, before readgate.Position
	author          uint64 // the hash of its session's name
	existed         bool   // the version before had content
}

var authorSeed = maphash.MakeSeed()

func (l *lineage) add(d descent) {
	if len(l.writes) < lineageWrites {
		l.writes = append(l.writes, d)
		return
	}
	l.writes[l.oldest], l.oldest = d, (l.oldest+1)%lineageWrites
}

// expect prefetches what add will touch.
func (l *lineage) expect() {
	if len(l.writes) == lineageWrites {
		prefetch.Object(&l.writes[l.oldest])
	}
}

// find returns nil if the lineage does not have the write.
func (l *lineage) find(shard readgate.ID, version readgate.Position) *descent {
	if i := slices.IndexFunc(l.writes, func(d descent) bool { return d.version == version && d.shard == shard }); i >= 0 {
		return &l.writes[i]
	}
	return nil
}

// lookBehind goes on from the last of a head's OwnWrites, which are newest first. It reports whether it came to their beginning.
func (l *lineage) lookBehind(shard readgate.ID, asking Asker, h *Head) bool {
	asker := maphash.String(authorSeed, asking.Session)
	for own := l.find(shard, h.OwnWrites[len(h.OwnWrites)-1]); own != nil; {
		earlier := l.find(shard, own.before)
		if own.before <= asking.Arrival || earlier != nil && earlier.author != asker {
			h.Before, h.Existed = own.before, own.existed
			return true
		}
		h.OwnWrites, own = append(h.OwnWrites, own.before), earlier
	}
	return false
}
