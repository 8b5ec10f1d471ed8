package gateway

import (
	"slices"
	"sync"

	"readgate/internal/gateway/admission"
)

// Content is composed in pooled memory, which needs no clearing and is mostly in the processor's cache.
// Small content has its own pool, or in time every buffer would have the size of the largest shard.
var smallBuffers, largeBuffers sync.Pool

func poolFor(size int) *sync.Pool {
	if size <= admission.SmallBytes {
		return &smallBuffers
	}
	return &largeBuffers
}

// A buffer is memory from those pools. The zero value has none.
type buffer struct{ held *[]byte }

// copyOf returns a copy of some content, with the capacity for so many more bytes. It is good until the next call, or release.
func (b *buffer) copyOf(content []byte, more int) []byte {
	if b.held == nil {
		if b.held, _ = poolFor(len(content) + more).Get().(*[]byte); b.held == nil {
			b.held = new([]byte)
		}
	}
	*b.held = append(slices.Grow((*b.held)[:0], max(1, len(content)+more)), content...)
	return *b.held
}

func (b *buffer) release() {
	if b.held != nil {
		poolFor(len(*b.held)).Put(b.held)
		b.held = nil
	}
}
