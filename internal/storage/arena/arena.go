// Package arena keeps the latest known version of many shards whole, in memory that Go's collector
// does not see. It is a cache: what it lacks or drops costs time, and it never says which version is current.
//
// A lookup waits for memory twice, for a line of the table and for the head of a chunk, and allocates nothing.
//
// # Invariants
//
//  1. A chunk is reused only once the table has dropped it and its last reader has released it. Time frees nothing.
//  2. A reader's bytes never change. So a delta is applied in place only if the chunk has no reader, or the delta only appends.
//  3. A reader has its own copy of a version's description. The chunk's is guarded by the lock of the line that lists it.
//  4. Nobody who holds a line's lock takes the lock of the space.
package arena

import (
	"hash/maphash"
	"sync/atomic"

	"readgate"
	"readgate/internal/base/assert"
	"readgate/internal/storage/delta"
)

// An Arena is safe for concurrent use.
type Arena struct {
	table table
	// types saves a lookup from allocating its content type.
	types [64]atomic.Pointer[string]
	space
	// pinnedBytes is the size of the chunks that have readers.
	pinnedBytes atomic.Int64
}

// New returns an arena that takes at most so much memory, and only as it needs it. If poison
// is set it overwrites what is freed, so that a test notices a reader that has released too soon.
func New(budgetBytes int64, poison bool) (*Arena, error) {
	a := &Arena{table: newTable(budgetBytes)}
	return a, a.init(budgetBytes-a.table.bytes(), poison)
}

// A Body is one version of a shard. The zero value is that of a shard which never existed.
// Whoever is given one must release it, and must not use a copy of it afterwards.
type Body struct {
	readgate.Document
	AsOf              readgate.Position // the latest at which it is known to be current
	Depth, DeltaBytes int               // of its chain
	Checksum          delta.Checksum
	WallMillis        int64 // when it was made, or 0 if that is not known

	arena *Arena
	chunk *chunk // nil if the content is in Go's heap
}

// Release gives back the content's memory, and leaves the description. Doing so twice is harmless.
func (b *Body) Release() {
	if c := b.chunk; c != nil {
		b.arena.unpin(c)
	}
	b.Content, b.chunk = nil, nil
}

// Share returns the same version for another reader.
func (b *Body) Share() Body {
	if b.chunk != nil {
		b.arena.pin(b.chunk)
	}
	return *b
}

// maxPinnedShare is the part of the arena, as a divisor, that clients may hold up.
const maxPinnedShare = 4

// CheapToKeep reports whether the body is in the arena, and readers hold little of that.
func (b *Body) CheapToKeep() bool {
	return b.chunk != nil && b.arena.pinnedBytes.Load() <= b.arena.limitBytes.Load()/maxPinnedShare
}

// Lend prepares the body for a client, which may keep it for as long as it likes. Unless that is cheap, it is detached.
func (b *Body) Lend() {
	if b.chunk != nil && !b.CheapToKeep() {
		//sim:probe body copied for a client
		b.Detach()
	}
}

// Detach moves the content to Go's heap. The body then needs no release.
func (b *Body) Detach() {
	if b.chunk != nil {
		content := append([]byte{}, b.Content...)
		b.Release()
		b.Content = content
	}
}

// PinnedBytes returns the memory that readers hold.
func (a *Arena) PinnedBytes() int64 { return a.pinnedBytes.Load() }

func (a *Arena) pin(c *chunk) {
	if c.holders.Add(reader) < 2*reader {
		a.pinnedBytes.Add(c.bytes())
	}
}

func (a *Arena) unpin(c *chunk) {
	bytes := c.bytes()
	left := c.holders.Add(-reader)
	assert.That(left >= 0, "a body is released once")
	if left < reader {
		a.pinnedBytes.Add(-bytes)
	}
	if left == 0 {
		a.free(c)
	}
}

// Get returns the version of a shard that the arena has. It counts as a use.
func (a *Arena) Get(shard readgate.ID) (b Body, ok bool) {
	line, slot, c := a.lock(shard)
	defer line.Unlock()
	if slot == nil {
		return Body{}, false
	}
	if c.uses.Load() < maxUses {
		c.uses.Add(1)
	}
	return a.read(c), true
}

// read requires the lock of the chunk's line.
func (a *Arena) read(c *chunk) Body {
	a.pin(c)
	return Body{
		Document: readgate.Document{Version: c.version, Exists: c.exists, ContentType: a.Intern(c.contentType()), Content: c.room()[:c.size:c.size]},
		AsOf:     c.asOf, Depth: int(c.depth), DeltaBytes: int(c.deltaBytes), Checksum: c.checksum, WallMillis: c.wallMillis,
		arena: a, chunk: c,
	}
}

// Intern returns a content type as a string, mostly without an allocation.
func (a *Arena) Intern(contentType []byte) string {
	slot := &a.types[maphash.Bytes(a.table.seed, contentType)%uint64(len(a.types))]
	known := slot.Load()
	if known == nil || *known != string(contentType) {
		known = new(string(contentType))
		slot.Store(known)
	}
	return *known
}

// InUse reports whether a shard is here, and has been read lately.
func (a *Arena) InUse(shard readgate.ID) bool {
	line, slot, c := a.lock(shard)
	defer line.Unlock()
	return slot != nil && c.uses.Load() > 0
}

// Confirm notes a position at which a version was current.
func (a *Arena) Confirm(shard readgate.ID, version, at readgate.Position) {
	line, slot, c := a.lock(shard)
	defer line.Unlock()
	if slot != nil && c.version == version {
		c.asOf = max(c.asOf, at)
	}
}

// An Urgency says what may be done to find memory.
type Urgency bool

// The urgencies.
const (
	IfSpare   Urgency = false // use only what is free
	Displaces Urgency = true  // drop the shards that have not been read lately
)

// Allot gives b content of some size, for the caller to fill and then to Keep or release. It reports whether it
// found the memory. The content's type should have been set, since a long one that is set later costs a copy.
func (a *Arena) Allot(b *Body, size int, urgency Urgency) bool {
	head := max(minHeadBytes, roundUp(chunkBytes+len(b.ContentType), granule))
	c := a.allocate(roundUp(head+size+size/growthShare, granule), urgency)
	if c == nil {
		return false
	}
	a.pin(c)
	c.head = uint8(head / granule)
	b.Content, b.arena, b.chunk = c.room()[:size:size], a, c
	return true
}

// Keep makes a body from Allot the arena's version of a shard, unless it has one as late. The caller still has to release it.
func (a *Arena) Keep(shard readgate.ID, b *Body) {
	c := b.chunk
	switch {
	case c == nil:
		return
	case !c.fits(b.ContentType, len(b.Content)):
		a.Put(shard, *b, Displaces)
		return
	}
	c.shard = shard
	c.describe(b, len(b.Content))
	a.list(c)
	if a.closing(c) {
		a.Drop(shard, b.Version+1)
	}
}

// Put keeps a copy of a version, if it finds the memory.
func (a *Arena) Put(shard readgate.ID, b Body, urgency Urgency) (found bool) {
	content := b.Content
	if found = a.Allot(&b, len(content), urgency); found {
		copy(b.Content, content)
		a.Keep(shard, &b)
		b.Release()
	}
	return found
}

// Drop forgets the arena's version of a shard, if it is before a position.
func (a *Arena) Drop(shard readgate.ID, before readgate.Position) {
	line, slot, c := a.lock(shard)
	unused := slot != nil && c.version < before && c.unlist(slot)
	if line.Unlock(); unused {
		a.free(c)
	}
}

// Advance applies a delta, if the arena has the version that it was made from, and reports whether it did. next describes the result.
func (a *Arena) Advance(shard readgate.ID, base readgate.Position, d []byte, next Body) (applied bool) {
	patch, err := delta.Parse(d)
	next.Checksum = patch.Checksum
	line, slot, c := a.lock(shard)
	if slot == nil || c.version != base || err != nil {
		line.Unlock()
		return false
	}
	//sim:plant patched-under-a-reader true 1
	if undisturbed := c.holders.Load() == listed || patch.Appends(int(c.size)); undisturbed && c.suits(next.ContentType, patch.Size) {
		if err = patch.InPlace(c.room()[:c.size], c.checksum); err == nil {
			c.describe(&next, patch.Size)
		}
		unused := err != nil && c.unlist(slot) // a read will meet the same error
		if line.Unlock(); unused {
			a.free(c)
		}
		return err == nil
	}
	//sim:probe body advanced in a copy
	old := a.read(c)
	line.Unlock()
	defer old.Release()
	if a.Allot(&next, patch.Size, Displaces) {
		if applied = delta.Apply(next.Content, old.Content, d) == nil; applied {
			a.Keep(shard, &next)
		}
		next.Release()
	}
	return applied
}

func roundUp(n, unit int) int { return (n + unit - 1) / unit * unit }
