package arena

import (
	"sync/atomic"
	"unsafe"

	"readgate"
	"readgate/internal/storage/delta"
)

const (
	// granule is the unit of all places and sizes: a line of the processor's cache.
	granule = 64
	// minHeadBytes has room for a content type of 40 bytes.
	minHeadBytes = 2 * granule
	// growthShare is the part of its size, as a divisor, by which a body can grow in place.
	growthShare = 32
	// maxUses is how many passes of the hand a shard survives without a read.
	maxUses = 3
)

// The holders of a chunk are the sum of these.
const (
	listed = 1 // by the table
	reader = 2 // for each
)

// A chunk is the head of a stretch of the arena. Its content type follows it, and then its content.
type chunk struct {
	holders atomic.Int32
	line    atomic.Uint32 // one past the number of the line that lists it, or 0
	uses    atomic.Uint32

	// The lock of the space guards these. The size changes only while it is free.
	granules       uint32
	before         uint32 // the size of its neighbour, or 0 at the start of a region
	next, previous place  // in its free list
	isFree         bool

	head             uint8 // in granules
	exists           bool
	shard            readgate.ID
	version, asOf    readgate.Position
	wallMillis       int64
	size, deltaBytes uint32
	checksum         delta.Checksum
	depth, typeBytes uint16
}

const chunkBytes = int(unsafe.Sizeof(chunk{}))

func (c *chunk) bytes() int64 { return int64(c.granules) * granule }

func (c *chunk) memory() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(c)), c.bytes()) }

func (c *chunk) contentType() []byte { return c.memory()[chunkBytes:][:c.typeBytes] }

// room returns all the memory that the content may take.
func (c *chunk) room() []byte { return c.memory()[int(c.head)*granule:] }

func (c *chunk) fits(contentType string, size int) bool {
	return chunkBytes+len(contentType) <= int(c.head)*granule && size <= len(c.room())
}

// suits is fits, unless much of the chunk would be wasted.
func (c *chunk) suits(contentType string, size int) bool {
	return c.fits(contentType, size) && len(c.room()) <= size+size/4+4*granule
}

func (c *chunk) describe(b *Body, size int) {
	c.version, c.asOf, c.exists, c.size = b.Version, b.AsOf, b.Exists, uint32(size)
	c.depth, c.deltaBytes, c.checksum, c.wallMillis = uint16(b.Depth), uint32(b.DeltaBytes), b.Checksum, b.WallMillis
	c.typeBytes = uint16(copy(c.memory()[chunkBytes:], b.ContentType))
}

// unlist takes the chunk out of its slot, and reports whether the caller must free it. It requires the lock of its line.
func (c *chunk) unlist(slot *slot) (unused bool) {
	*slot = 0
	c.line.Store(0)
	//sim:plant freed-under-a-reader insert if c.holders.Load() > listed { c.poison() }
	return c.holders.Add(-listed) == 0
}

func (c *chunk) poison() {
	rest := c.memory()[chunkBytes:]
	rest[0] = 0xdb
	for n := 1; n < len(rest); n *= 2 {
		copy(rest[n:], rest[:n])
	}
}
