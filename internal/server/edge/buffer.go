package edge

import (
	"math/bits"
	"sync"
)

// buffers[i] holds slices with a capacity of 1<<i bytes.
var buffers [bits.UintSize]sync.Pool

// A buffer holds a request's body in pooled memory. The zero value has none.
type buffer struct{ held *[]byte }

// roomFor returns the capacity of a buffer that has grown to n bytes.
func roomFor(n int) int { return 1 << bits.Len(uint(n-1)) }

// bytes returns the content, which is valid until grow or release. It is nil if the buffer has no memory.
func (b *buffer) bytes() []byte {
	if b.held == nil {
		return nil
	}
	return *b.held
}

// extend adds the n bytes that have been put after the content.
func (b *buffer) extend(n int) { *b.held = (*b.held)[:len(*b.held)+n] }

// grow moves the content to memory that has room for n bytes.
func (b *buffer) grow(n int) {
	size := roomFor(n)
	larger, ok := buffers[bits.TrailingZeros(uint(size))].Get().(*[]byte)
	if !ok {
		larger = new(make([]byte, 0, size))
	}
	*larger = append(*larger, b.bytes()...)
	b.release()
	b.held = larger
}

func (b *buffer) release() {
	if b.held != nil {
		*b.held = (*b.held)[:0]
		buffers[bits.TrailingZeros(uint(cap(*b.held)))].Put(b.held)
		b.held = nil
	}
}
