package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"readgate/internal/net/wire"
)

// A hello names the oldest version that its sender's build can speak. Each frame names its own version; see package rpc.
const (
	// WireVersion is what this build's hellos name. A node that still speaks an earlier version refuses them.
	WireVersion = 9
	// OldestHello is what the hellos of the earliest build that can speak WireVersion name.
	OldestHello = 8
)

const (
	// A frame's header is its length and its CRC-32C, both big-endian.
	headerBytes = 8
	// beat is a header that no frame follows. It only shows that its sender is there.
	beat = "\xff\xff\xff\xff\x00\x00\x00\x00"
	// Frames that are queued together leave in writes of this size.
	bufferBytes = 64 << 10
	// MaxLentBytes is the size past which a frame is read into memory of its own.
	MaxLentBytes  = 512 << 10
	maxHelloBytes = 16 << 10
	helloMagic    = "readgate"
)

var (
	errCorrupt  = errors.New("corrupt frame")
	errStranger = errors.New("not a peer")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A framing cuts a stream into frames. TLS checks every byte already, so under
// it the checksum is left at zero.
type framing struct{ checksums bool }

func (f framing) checksum(frame []byte) uint32 {
	if !f.checksums {
		return 0
	}
	return crc32.Checksum(frame, castagnoli)
}

// write sends frames in as few writes as w's buffer allows, or a beat if there are none.
func (f framing) write(w *bufio.Writer, frames ...[]byte) error {
	// w keeps its first error for Flush.
	if len(frames) == 0 {
		_, _ = w.WriteString(beat)
	}
	for _, frame := range frames {
		header := binary.BigEndian.AppendUint32(w.AvailableBuffer(), uint32(len(frame)))
		_, _ = w.Write(binary.BigEndian.AppendUint32(header, f.checksum(frame)))
		_, _ = w.Write(frame)
	}
	return w.Flush()
}

// awaitFrame skips beats, until a frame's header has arrived.
func awaitFrame(r *bufio.Reader) error {
	for {
		header, err := r.Peek(headerBytes)
		if err != nil || string(header) != beat {
			return err
		}
		_, _ = r.Discard(headerBytes) // cannot fail after Peek
	}
}

// rooms hold the frames that do not fit a connection's buffer.
var rooms = sync.Pool{New: func() any { return new([MaxLentBytes]byte) }}

// lend calls use with the next frame, whose memory may be used again afterwards.
func (f framing) lend(r *bufio.Reader, maxBytes uint32, use func(frame []byte)) error {
	header, err := r.Peek(headerBytes)
	if err != nil {
		return err
	}
	size, sum := binary.BigEndian.Uint32(header), binary.BigEndian.Uint32(header[4:])
	if size > maxBytes {
		return errCorrupt
	}
	_, _ = r.Discard(headerBytes) // cannot fail after Peek
	var frame []byte
	switch {
	case int(size) <= r.Size():
		frame, err = r.Peek(int(size))
		defer func() { _, _ = r.Discard(len(frame)) }()
	case size <= MaxLentBytes:
		room := rooms.Get().(*[MaxLentBytes]byte)
		defer rooms.Put(room)
		frame = room[:size]
		_, err = io.ReadFull(r, frame)
	default:
		frame = make([]byte, size)
		_, err = io.ReadFull(r, frame)
	}
	if err != nil {
		return err
	}
	if f.checksum(frame) != sum {
		return errCorrupt
	}
	use(frame)
	return nil
}

// read returns the next frame in a buffer of its own.
func (f framing) read(r *bufio.Reader, maxBytes uint32) (frame []byte, err error) {
	err = f.lend(r, maxBytes, func(lent []byte) { frame = Keep(lent) })
	return frame, err
}

// A hello is the first frame that each end of a connection sends. Its layout is
// the same in every WireVersion, so that a mismatch can be named.
type hello struct {
	magic     string
	version   int
	clusterID string
	address   string // where the sender listens
	lane      Lane
}

// Fields implements wire.Message.
func (h *hello) Fields(c *wire.Codec) {
	c.String(&h.magic)
	wire.Int(c, &h.version)
	c.String(&h.clusterID)
	c.String(&h.address)
	wire.Int(c, &h.lane)
}

// check says why the sender of theirs is no peer of the sender of h, if so. A later build's hello names the
// oldest version that it speaks, so that is taken by a node which speaks that version.
func (h *hello) check(theirs *hello, spoken int) error {
	switch {
	case theirs.magic != h.magic || theirs.lane >= laneCount:
		return fmt.Errorf("%w: it does not speak Readgate's protocol", errStranger)
	case theirs.version < OldestHello || theirs.version > max(h.version, spoken):
		return fmt.Errorf("%w: it has wire format %d, and this node has %d", errStranger, theirs.version, h.version)
	case theirs.clusterID != h.clusterID:
		return fmt.Errorf("%w: it is in cluster %q, and this node is in %q", errStranger, theirs.clusterID, h.clusterID)
	}
	return nil
}
