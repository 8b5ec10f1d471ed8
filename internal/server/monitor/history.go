package monitor

import (
	"slices"
	"sync"
	"time"

	"readgate/internal/net/wire"
)

// A history's records are kept encoded, in chunks that together take 16 MiB at most, and that the
// garbage collector need not scan. That is about 130,000 rejections, or 400,000 uses of sessions.
const (
	chunkBytes = 64 << 10
	maxChunks  = 256
	// No record takes more than this: it has its names, and a few numbers for each.
	maxEncodedBytes = 8 << 10
)

// A history is the latest records of one kind that a node has made.
type history struct {
	mu sync.Mutex
	// chunks is oldest first. Bytes are only ever added to the last one, so a search
	// can go through a copy of this slice without the lock.
	chunks []chunk
	since  time.Time // from which none is missing
}

type chunk struct {
	encoded  []byte
	began    time.Time
	abridged int // its rejections with causes left out
}

// room returns the chunk for the next record. It requires h.mu.
func (h *history) room(now time.Time) *chunk {
	if len(h.chunks) == 0 || len(h.chunks[len(h.chunks)-1].encoded) > chunkBytes-maxEncodedBytes {
		h.chunks = append(h.chunks, chunk{encoded: make([]byte, 0, chunkBytes), began: now})
	}
	if len(h.chunks) > maxChunks {
		h.chunks = slices.Delete(h.chunks, 0, 1)
		h.since = h.chunks[0].began
	}
	return &h.chunks[len(h.chunks)-1]
}

func (h *history) copy() (_ []chunk, since time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.chunks), h.since
}

// each decodes the records into one place, oldest first, and calls visit after each.
func (h *history) each(into wire.Message, visit func()) (since time.Time) {
	chunks, since := h.copy()
	for _, chunk := range chunks {
		for c := wire.Reader(chunk.encoded); len(c.Buffer()) > 0; visit() {
			into.Fields(&c)
		}
	}
	return since
}
