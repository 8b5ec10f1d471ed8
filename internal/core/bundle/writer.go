package bundle

import (
	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A Writer makes entries, and keeps its memory from one to the next.
type Writer struct {
	entry Entry
	open  *Ruled // the last of its bundles
	bytes int    // of the others
}

// Open starts an entry.
func (w *Writer) Open(partitions int, sentSets []event.SentSet) {
	*w = Writer{entry: Entry{Partitions: partitions, SentSets: sentSets, Bundles: w.entry.Bundles[:0]}}
}

// Begin starts the rulings on a bundle, which follow a position. One with no name is carried, and is made one with any such before it.
func (w *Writer) Begin(name *Name, after readgate.Position) {
	if w.dropFruitless(); name == nil && w.open != nil && w.open.Name == nil {
		return
	}
	w.bytes = w.Bytes()
	all := &w.entry.Bundles
	if len(*all) < cap(*all) {
		*all = (*all)[:len(*all)+1]
	} else {
		*all = append(*all, Ruled{})
	}
	r := &(*all)[len(*all)-1]
	*r = Ruled{Name: name, Carried: r.Carried[:0], After: after, Through: after, rulings: r.rulings[:0], writes: r.writes[:0]}
	w.open = r
}

// dropFruitless takes back the last bundle if it is stored and nothing in it was placed, so that no replica waits for it.
func (w *Writer) dropFruitless() {
	if r := w.open; r != nil && r.Name != nil && r.After == r.Through {
		w.open, w.entry.Bundles = nil, w.entry.Bundles[:len(w.entry.Bundles)-1]
	}
}

// Rule adds the ruling on a stored bundle's next payload.
func (w *Writer) Rule(ruling *Ruling) {
	r := w.open
	c := wire.Writer(r.rulings)
	ruling.fields(&c, r.Through)
	if r.rulings = c.Buffer(); ruling.Placed {
		r.Through++
	}
}

// Carry adds a payload and its ruling to a carried bundle. Events that are not placed are left out,
// so a commit that is sent back takes no room in the log.
func (w *Writer) Carry(ruling *Ruling, kept Payload) {
	if !ruling.Placed {
		return
	}
	if len(ruling.Stale) > 0 {
		kept.dropAllButLast()
	}
	if ruling.Version != 0 {
		kept.Guess = 0
	}
	c := wire.Writer(w.open.Carried)
	kept.Fields(&c)
	w.open.Carried = c.Buffer()
	w.Rule(ruling)
}

// Wrote notes a write of an operation that is being placed.
func (w *Writer) Wrote(tag Tag, at readgate.Position) {
	c := wire.Writer(w.open.writes)
	(&write{tag, at}).fields(&c, w.open.After)
	w.open.writes = c.Buffer()
}

// AddArrears gives the entry its Arrears.
func (w *Writer) AddArrears(piece []byte) { w.entry.Arrears = piece }

// Bytes returns the size of the entry's bundles.
func (w *Writer) Bytes() int {
	if w.open == nil {
		return w.bytes
	}
	return w.bytes + w.open.Bytes()
}

// Close returns the entry's encoding.
func (w *Writer) Close(header event.Header) []byte {
	const headerBytes, bytesPerPart = 64, 64
	w.dropFruitless()
	e := &w.entry
	e.Header = header
	room := headerBytes + len(header.Map) + len(e.Arrears) + bytesPerPart*(len(e.Bundles)+len(e.SentSets)) + w.Bytes()
	return wire.Append(append(make([]byte, 0, room), prefix...), e)
}
