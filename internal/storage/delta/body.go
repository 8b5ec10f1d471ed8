package delta

import (
	"slices"
	"sync"

	"readgate/internal/net/wire"
)

// MaxPieces is the most pieces that a Body has.
const MaxPieces = 32

// A Body is content that is kept as a base and one list of edits to it, so that a
// small change neither copies the content nor makes garbage of it. It never changes.
type Body struct {
	base  []byte
	edits []byte // as in a delta
	size  int
}

// Whole returns content as a Body, and keeps it.
func Whole(content []byte) Body { return Body{base: content, size: len(content)} }

// Len returns the size of the content.
func (b Body) Len() int { return b.size }

// MemoryBytes returns the size of all that b keeps.
func (b Body) MemoryBytes() int { return cap(b.base) + cap(b.edits) }

// Flat returns the content, if b has it in one piece.
func (b Body) Flat() (content []byte, ok bool) { return b.base, b.edits == nil }

// AppendPieces appends slices of b that together are its content.
func (b Body) AppendPieces(pieces [][]byte) [][]byte {
	c := wire.Reader(b.edits)
	return patch(pieces, [][]byte{b.base}, &c)
}

// AppendTo appends the content.
func (b Body) AppendTo(content []byte) []byte {
	for _, p := range b.AppendPieces(make([][]byte, 0, MaxPieces)) {
		content = append(content, p...)
	}
	return content
}

// Joined returns the content in one piece. If b has several, it joins them in room.
func (b Body) Joined(room *[]byte) []byte {
	if content, flat := b.Flat(); flat {
		return content
	}
	*room = b.AppendTo(slices.Grow((*room)[:0], b.size))
	return *room
}

var scratch = sync.Pool{New: func() any { return new([]byte) }}

// Diff is Make with b as the base.
func (b Body) Diff(target []byte, maxBytes int) (d []byte, ok bool) {
	base, flat := b.Flat()
	if !flat {
		room := scratch.Get().(*[]byte)
		defer scratch.Put(room)
		*room = b.AppendTo((*room)[:0])
		base = *room
	}
	return Make(base, target, maxBytes)
}

// join makes a Body of pieces. Those that are slices of base are in its order, as patch leaves them.
func join(room *[]byte, base []byte, pieces [][]byte) Body {
	encoded, inserted := scratch.Get().(*[]byte), scratch.Get().(*[]byte)
	defer scratch.Put(encoded)
	defer scratch.Put(inserted)
	edits := wire.Writer((*encoded)[:0])
	e, done, shared, count := edit{insert: (*inserted)[:0]}, 0, 0, 0
	endEdit := func(at int) {
		e.dropBytes = uint32(at - done)
		e.Fields(&edits)
		e.insert, count = e.insert[:0], count+2
	}
	for _, p := range pieces {
		at, ok := offsetIn(base, p)
		if !ok {
			e.insert = append(e.insert, p...)
			continue
		}
		if at > done || len(e.insert) > 0 {
			endEdit(at)
			e.keepBytes = 0
		}
		e.keepBytes, done, shared = e.keepBytes+uint32(len(p)), at+len(p), shared+len(p)
	}
	endEdit(len(base))
	*encoded, *inserted = edits.Buffer(), e.insert
	if count <= MaxPieces && shared >= len(base)*3/4 {
		*room = append((*room)[:0], *encoded...)
		return Body{base: base, edits: *room, size: length(pieces)}
	}
	*room = slices.Grow((*room)[:0], length(pieces))
	for _, p := range pieces {
		*room = append(*room, p...)
	}
	return Whole(*room)
}

// offsetIn returns where in base a piece begins, if it is a slice of it.
func offsetIn(base, piece []byte) (at int, ok bool) {
	at = cap(base) - cap(piece)
	return at, len(piece) > 0 && at >= 0 && at < len(base) && &base[at] == &piece[0]
}
