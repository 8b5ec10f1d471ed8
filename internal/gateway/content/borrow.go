package content

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"readgate"
	"readgate/internal/replica"
)

// The bodies of this node's own replicas are in the system's page cache already. A second
// copy in ours spares a read a few microseconds, but the fresh memory for it can cost
// forty, and most versions are replaced before they have been read a few times. So such a
// version is cached only once it has been asked for often. Until then each request reads
// it into a buffer that it borrows, and that is mostly still in the processor's cache.
// What is not in the page cache is dear to read, so it is loaded and cached like a remote body.
//
// A document in a borrowed buffer belongs to one request. Neither it nor a version made
// from it ever enters the cache, so there are no references to count.

// missesToCache is how often a version is read from a replica before it is cached.
const missesToCache = 4

// A buffer is the memory for one version. It grows to the size of the largest small one, admission.SmallBytes.
type buffer struct {
	parts replica.Room
	made  []byte // of those
}

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// borrow makes a version from this node's replica for one request, or returns nil.
func (c *Cache) borrow(request replica.ContentRequest) *Document {
	borrowed := buffers.Get().(*buffer)
	doc := c.buildHere(nil, request, borrowed)
	if doc == nil || doc.withheld != nil {
		buffers.Put(borrowed)
		return doc
	}
	doc.buffer = borrowed
	return doc
}

// Release gives back the document's buffer, if it has borrowed one. Its body is then gone.
func (d *Document) Release() {
	if d != nil && d.buffer != nil {
		buffers.Put(d.buffer)
		*d = Document{}
	}
}

// WantsSuccessor reports whether to cache the version that a commit has written over base.
func (c *Cache) WantsSuccessor(shard readgate.ID, base *Document) bool {
	if base.Version == 0 {
		_, remote := c.partitions.Source(shard)
		return remote
	}
	return base.buffer == nil
}

// misses counts how often recent versions were not in the cache. A slot has a version's
// low bits, and in its lowest byte the count. Shards that share a slot reset each other's
// counts, which lets only the frequent through, and a race loses a count at worst.
type misses [1 << 16]atomic.Uint32

// frequent counts a miss, and reports whether that version has now had enough of them.
func (m *misses) frequent(shard readgate.ID, version readgate.Position) bool {
	slot, tag := &m[binary.LittleEndian.Uint16(shard[8:])], uint32(version)<<8
	seen := slot.Load()
	if seen&^0xff != tag {
		seen = tag
	}
	if seen-tag >= missesToCache {
		return true
	}
	slot.Store(seen + 1)
	return false
}
