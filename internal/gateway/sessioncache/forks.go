package sessioncache

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/record"
	"readgate/internal/core/session"
)

// A fork is what sessions share if they begin with the same copies, as the children of one parent do.
type fork struct {
	copies  event.PlainCopies
	pack    *session.Pack
	checked atomic.Pointer[check] // or nil

	all   *forks
	hash  uint64 // of the copies
	users int    // the entries that have it, guarded by all
}

// A check says which of a pack's reads may have been written between their AsOf and a position.
type check struct {
	doubtful []event.ShardHash
	through  readgate.Position
}

// forks has those that entries use, by a hash of their copies. Each is charged once, for as long as any entry has it.
type forks struct {
	mu     sync.Mutex
	byHash map[uint64]*fork
	charge *atomic.Int64
}

// of returns the fork with some copies, or nil if they cannot be packed.
func (all *forks) of(copies event.PlainCopies) *fork {
	hash := xxh3.Hash(copies)
	all.mu.Lock()
	f := all.byHash[hash]
	if all.mu.Unlock(); f != nil && bytes.Equal(f.copies, copies) {
		//sim:probe forks shared a pack
		return f
	}
	if pack := session.PackOf(copies); pack != nil {
		return &fork{copies: bytes.Clone(copies), pack: pack, all: all, hash: hash}
	}
	return nil
}

// addUser counts one more, or with -1 one less. It may be called on nil.
func (f *fork) addUser(change int) {
	if f == nil {
		return
	}
	all, size := f.all, int64(len(f.copies)+f.pack.MemoryBytes())
	all.mu.Lock()
	defer all.mu.Unlock()
	if f.users == 0 {
		all.byHash[f.hash] = f
		all.charge.Add(size)
	}
	if f.users += change; f.users == 0 {
		if all.charge.Add(-size); all.byHash[f.hash] == f {
			delete(all.byHash, f.hash)
		}
	}
}

// setFork takes the fork that the session is about to begin with, or nil.
func (e *entry) setFork(f *fork) {
	f.addUser(1)
	e.fork.addUser(-1)
	e.fork, e.forked = f, false
}

// ExpectFork is told of the copies with which a session is about to begin. It packs and checks them, unless it has for another.
func (c *Cache) ExpectFork(id readgate.ID, copies event.PlainCopies) {
	if f := c.forkOf(copies); f != nil {
		c.table.with(id, false, func(e *entry) { e.setFork(f) })
	}
}

// forkOf is forks.of, and checks the pack if it can.
func (c *Cache) forkOf(copies event.PlainCopies) *fork {
	f := c.forks.of(copies)
	if f == nil {
		return nil
	}
	w := &c.follower
	if w.need(); f.checked.Load() == nil {
		w.RLock()
		f.checked.CompareAndSwap(nil, w.checkOlder(&session.Packed{Pack: f.pack}, func(readgate.ID) {}))
		w.RUnlock()
	}
	return f
}

// isPackOf reports whether a session has the fork's pack. It may be called on nil.
func (f *fork) isPackOf(state *session.Compact) bool {
	return f != nil && state.Packed() != nil && state.Packed().Pack == f.pack
}

// baseline returns the one that the record of commits has made of the fork's event.
func (f *fork) baseline(h *event.Header, at readgate.Position) *record.Baseline {
	return &record.Baseline{At: at, Born: h.Time, Pack: f.pack.ID, PackBytes: len(f.copies)}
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
