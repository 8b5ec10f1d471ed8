package bundle

import (
	"readgate"
	"readgate/internal/net/wire"
)

// Rulings reads those of a bundle, one for each of its operations. That takes no payload.
type Rulings struct {
	Ruling
	// At is the position of the last operation that was placed.
	At   readgate.Position
	list wire.Codec
}

// Rulings returns a reader that stands before the first.
func (r *Ruled) Rulings() Rulings { return Rulings{At: r.After, list: wire.Reader(r.rulings)} }

// Next reads the next ruling, and reports whether it placed its operation.
func (r *Rulings) Next() bool {
	if r.fields(&r.list, r.At); r.Placed {
		r.At++
	}
	return r.Placed
}

// Finish returns an error unless exactly all the rulings have been read.
func (r *Rulings) Finish() error { return r.list.Finish() }
