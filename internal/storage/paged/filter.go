package paged

import (
	"encoding/binary"
	"sync/atomic"
)

// A filter is a Bloom filter of hashes. Each has one bit in each of the eight words of one block,
// so a question waits for memory once. With two bytes for each hash, it is wrong once in 800.
type filter []byte

const blockBytes, filterBytesPerHash = 32, 2

func newFilter(hashes int) filter {
	blocks := hashes*filterBytesPerHash/blockBytes + 1
	// So many that it can be folded down to a few blocks.
	unit := 1
	for unit*32 < blocks {
		unit *= 2
	}
	return make(filter, (blocks+unit-1)/unit*unit*blockBytes)
}

// A probe is a hash, and its bits in a block.
type probe struct {
	hash uint32
	bits [blockBytes / 8]uint64
}

func probeOf(hash uint32) (p probe) {
	p.hash = hash
	mixed := uint64(hash) * 0x9e3779b97f4a7c15
	mixed = (mixed ^ mixed>>29) * 0xbf58476d1ce4e5b9
	for i := range p.bits {
		p.bits[i], mixed = 1<<(mixed>>59)|1<<(32+mixed>>54&31), mixed<<10
	}
	return p
}

func (f filter) block(p *probe) *[blockBytes]byte {
	return (*[blockBytes]byte)(f[uint64(p.hash)*uint64(len(f)/blockBytes)>>32*blockBytes:])
}

func (f filter) add(p probe) {
	block := f.block(&p)
	for i, bits := range p.bits {
		binary.LittleEndian.PutUint64(block[8*i:], binary.LittleEndian.Uint64(block[8*i:])|bits)
	}
}

func (f filter) has(p *probe) bool {
	b, order := f.block(p), binary.LittleEndian
	return p.bits[0]&^order.Uint64(b[0:])|p.bits[1]&^order.Uint64(b[8:])|p.bits[2]&^order.Uint64(b[16:])|p.bits[3]&^order.Uint64(b[24:]) == 0
}

func (f filter) foldable() bool { return len(f)%(2*blockBytes) == 0 }

// folded returns a filter of half the size that has all the same hashes.
func (f filter) folded() filter {
	half := make(filter, len(f)/2)
	for i := range half {
		at := i/blockBytes*2*blockBytes + i%blockBytes
		half[i] = f[at] | f[at+blockBytes]
	}
	return half
}

// A Budget is the memory that some tables' filters share. Past it they are made smaller, and so wrong more often.
type Budget struct {
	Bytes        int64
	used, tables atomic.Int64
}

// exceededBy reports whether a table whose filters take some bytes is one of those to give way.
func (b *Budget) exceededBy(bytes int64) bool {
	return b.used.Load() > b.Bytes && bytes*b.tables.Load() > b.Bytes
}
