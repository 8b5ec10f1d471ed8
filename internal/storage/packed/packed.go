// Package packed shrinks a blob with a Huffman code of its bytes. Text loses two fifths, at a cost that the disks and the network repay.
// Matching repeated passages would gain a tenth more, and take five times as long; see journal/disk.md.
//
// A packed blob is always shorter than its content, whose size its version has. So it needs no mark, and only cluster version 9 has any.
// It is a row of blocks. Each is a length and then either that block of the content, or something shorter: a block of package huff0.
package packed

import (
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"

	"readgate/internal/net/wire"
)

// ErrMalformed means that some bytes are not a packed blob of that size.
var ErrMalformed = errors.New("a packed blob does not unpack")

const (
	// minBytes is the size from which a blob fills whole pages, so that packing it saves some.
	minBytes   = 8 << 10
	blockBytes = 128 << 10
	// Packing must save one part in two to the power of savesLog.
	savesLog = 3
)

var (
	encoders = sync.Pool{New: func() any { return &huff0.Scratch{Reuse: huff0.ReusePolicyNone, WantLogLess: savesLog} }}
	decoders = sync.Pool{New: func() any { return new(huff0.Scratch) }}
)

// Append appends some content to buf, packed. It reports false if that is not worthwhile, which it judges early.
func Append(buf, content []byte) (_ []byte, ok bool) {
	if len(content) < minBytes {
		return buf, false
	}
	encoder := encoders.Get().(*huff0.Scratch)
	defer encoders.Put(encoder)
	c, done := wire.Writer(buf), 0
	for block := range slices.Chunk(content, blockBytes) {
		done += len(block)
		if coded, _, err := huff0.Compress4X(block, encoder); err == nil && len(coded) < len(block) {
			block = coded
		}
		if c.Bytes(&block); len(c.Buffer())-len(buf) > done-done>>savesLog {
			return buf, false
		}
	}
	return c.Buffer(), true
}

// Unpack fills content, which has the size that was packed.
func Unpack(content, packed []byte) error {
	decoder := decoders.Get().(*huff0.Scratch)
	defer decoders.Put(decoder)
	c := wire.Reader(packed)
	for block := range slices.Chunk(content, blockBytes) {
		var coded []byte
		if c.Bytes(&coded); len(coded) == len(block) {
			copy(block, coded)
			continue
		}
		_, streams, err := huff0.ReadTable(coded, decoder)
		if err != nil {
			return ErrMalformed
		}
		if filled, err := decoder.Decoder().Decompress4X(block[:0], streams); err != nil || len(filled) != len(block) {
			return ErrMalformed
		}
	}
	if c.Finish() != nil {
		return ErrMalformed
	}
	return nil
}
