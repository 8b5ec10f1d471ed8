package transport

import "sync/atomic"

// Traffic counts what a node has sent to its peers, by purpose. A frame's purpose
// is its first byte. Purpose 0 is the transport's own beats.
type Traffic [256]Counts

// Counts are the traffic of one purpose.
type Counts struct {
	Frames, Bytes atomic.Int64
	// Writes are the socket writes, which cost far more than their bytes do. Frames
	// that leave together are charged to the first, since it made the write necessary.
	Writes atomic.Int64
}

// add counts frames that left together in some number of writes, or a beat if there are none.
func (t *Traffic) add(frames [][]byte, writes int64) {
	if len(frames) == 0 {
		frames = [][]byte{nil}
	}
	t.of(frames[0]).Writes.Add(writes)
	for _, frame := range frames {
		counts := t.of(frame)
		counts.Frames.Add(1)
		counts.Bytes.Add(int64(headerBytes + len(frame)))
	}
}

func (t *Traffic) of(frame []byte) *Counts {
	if len(frame) == 0 {
		return &t[0]
	}
	return &t[frame[0]]
}
