package replica

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A squeezer compresses the first parts of large sessions, which halves them. The zero value is ready, and takes no memory until it is used.
//
// The database's own compression gains a third, and only on the disk. This also counts for the budget, the batches and a rebuild.
type squeezer struct {
	once    sync.Once
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

func (z *squeezer) begin() {
	// These options are valid, and nothing else can fail.
	z.encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(drainers), zstd.WithWindowSize(64<<10), zstd.WithEncoderCRC(false))
	z.decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(drainers))
}

func (z *squeezer) squeeze(plain []byte) []byte {
	z.once.Do(z.begin)
	return z.encoder.EncodeAll(plain, make([]byte, 0, len(plain)*2/3))
}

func (z *squeezer) expand(squeezed []byte) ([]byte, error) {
	z.once.Do(z.begin)
	return z.decoder.DecodeAll(squeezed, nil)
}
