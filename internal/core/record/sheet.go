package record

import (
	"encoding/binary"

	"readgate"
	"readgate/internal/net/wire"
)

// A Track is one of the two sequences of entries that a partition keeps. Read sets
// are apart, so that a search need not read them, and large ones can be dropped first.
type Track uint8

// The tracks. Their numbers are part of the disk format.
const (
	Decisions Track = iota
	ReadSets
	Tracks
)

// A Kind says what an entry's body is.
type Kind uint8

// The kinds. Their numbers are part of the disk format.
const (
	KindCommit     Kind = iota // a summary
	KindReadSet                // the read set of the commit at its position, or the copies of a fork
	KindKey                    // a key's ID
	KindRetirement             // epochs, as wire.Ints codes them

	kindBits = 3
)

// An Entry is one fact of the record.
type Entry struct {
	Position   readgate.Position
	WallMillis int64
	Kind       Kind
	Body       []byte
}

// A Sheet is some entries of one track, in order, and is stored as one value. It has all entries of a position or none.
// An entry gives its position and time by their distance from those of the one before.
type Sheet []byte

// A SheetWriter makes a sheet. It never changes what it has written.
type SheetWriter struct {
	Sheet Sheet
	// These are of the last entry.
	Position   readgate.Position
	WallMillis int64
}

// Add adds an entry.
func (w *SheetWriter) Add(e Entry) {
	s := binary.AppendVarint(binary.AppendUvarint(w.Sheet, uint64(e.Position-w.Position)), e.WallMillis-w.WallMillis)
	w.Sheet = append(binary.AppendUvarint(s, uint64(len(e.Body))<<kindBits|uint64(e.Kind)), e.Body...)
	w.Position, w.WallMillis = e.Position, e.WallMillis
}

// Extend adds all of another sheet, whose last entry is at some position and time.
func (w *SheetWriter) Extend(s Sheet, end Horizon) {
	r := sheetReader{rest: s}
	r.next()
	w.Add(r.Entry)
	*w = SheetWriter{append(w.Sheet, r.rest...), end.Position, end.WallMillis}
}

// A sheetReader steps through a sheet.
type sheetReader struct {
	Entry
	rest      Sheet
	malformed bool
}

func (r *sheetReader) number() uint64 {
	if len(r.rest) > 0 && r.rest[0] < 0x80 {
		n := r.rest[0]
		r.rest = r.rest[1:]
		return uint64(n)
	}
	n, size := binary.Uvarint(r.rest)
	r.rest, r.malformed = r.rest[max(0, size):], r.malformed || size <= 0
	return n
}

// next reads the next entry, and reports whether there was one.
func (r *sheetReader) next() bool {
	if len(r.rest) == 0 {
		return false
	}
	step, millis, head := r.number(), r.number(), r.number()
	length := head >> kindBits
	if r.malformed = r.malformed || length > uint64(len(r.rest)); r.malformed {
		return false
	}
	r.Position += readgate.Position(step)
	r.WallMillis += int64(millis>>1) ^ -int64(millis&1)
	r.Kind, r.Body, r.rest = Kind(head&(1<<kindBits-1)), r.rest[:length:length], r.rest[length:]
	return true
}

// EncodeEpochs returns the body of an entry of KindRetirement.
func EncodeEpochs(epochs []readgate.Epoch) []byte {
	var c wire.Codec
	wire.Ints(&c, &epochs)
	return c.Buffer()
}
