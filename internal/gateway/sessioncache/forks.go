package sessioncache

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
)

// A fork is what sessions share if they begin with the same copies, as the children of one parent do.
type fork struct {
	copies  event.PlainCopies
	pack    *session.Pack
	checked atomic.Pointer[check] // or nil
}

// bytes returns about its memory. It may be called on nil.
func (f *fork) bytes() int {
	if f == nil {
		return 0
	}
	return len(f.copies) + f.pack.MemoryBytes()
}

// A check says which of a pack's reads may have been written between their AsOf and a position.
type check struct {
	doubtful []event.ShardHash
	through  readgate.Position
}

// forks keeps those that have been used lately, by a hash of their copies.
type forks struct {
	mu           sync.Mutex
	newer, older map[uint64]*fork
	// newerBytes may come to half of maxBytes.
	newerBytes, maxBytes int64
}

// of returns the fork with some copies, or nil if they cannot be packed.
func (all *forks) of(copies event.PlainCopies) *fork {
	hash := xxh3.Hash(copies)
	all.mu.Lock()
	f, isNewer := all.newer[hash]
	if !isNewer {
		f = all.older[hash]
	}
	all.mu.Unlock()
	if f == nil || !bytes.Equal(f.copies, copies) {
		if f = (&fork{copies: bytes.Clone(copies), pack: session.PackOf(copies)}); f.pack == nil {
			return nil
		}
	} else if isNewer {
		//sim:probe forks shared a pack
		return f
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	size := int64(f.bytes())
	if all.newerBytes += size; all.newer == nil || all.newerBytes > all.maxBytes/2 {
		all.newer, all.older, all.newerBytes = map[uint64]*fork{}, all.newer, size
	}
	all.newer[hash] = f
	return f
}

// ExpectFork is told of the copies with which a session is about to begin. It packs and checks them, unless it has for another.
func (c *Cache) ExpectFork(id readgate.ID, copies event.PlainCopies) {
	f := c.forks.of(copies)
	if f == nil {
		return
	}
	w := &c.follower
	if w.need(); f.checked.Load() == nil {
		w.RLock()
		f.checked.CompareAndSwap(nil, w.checkOlder(&session.Packed{Pack: f.pack}, func(readgate.ID) {}))
		w.RUnlock()
	}
	c.table.with(id, false, func(e *entry) { e.fork = f })
}

// packFor returns the fork's pack, if that has some copies. It may be called on nil.
func (f *fork) packFor(h *event.Handoff) *session.Pack {
	if f == nil || h == nil || !h.IsBaseline || !bytes.Equal(f.copies, h.Plain) {
		return nil
	}
	return f.pack
}

// apply takes out the doubtful reads of a session that has that pack, and reports whether there is a check. It may be called on nil.
func (c *check) apply(state *session.Compact) bool {
	if c != nil {
		//sim:plant old-pack-keeps-stale-reads insert c = &check{through: c.through}
		state.Check(slices.Values(c.doubtful), c.through)
	}
	return c != nil
}
