package sequencer

import (
	"slices"

	"readgate/internal/net/wire"
)

// Decoded is the operations of one submission. It can be used again, and then makes little garbage.
type Decoded struct {
	Ops []Op // whose events' bodies point into the encoding

	reads   []Read
	commits []Commit
}

// Decode takes the operations that are encoded one after the other in buf, up to any that is malformed.
func (d *Decoded) Decode(buf []byte) {
	d.Ops, d.reads, d.commits = d.Ops[:0], d.reads[:0], d.commits[:0]
	for c := wire.Reader(buf); len(c.Buffer()) > 0; {
		// This follows Op.Fields, which would allocate each read and commit.
		op := extend(&d.Ops)
		op.Read, op.Commit = nil, nil
		var present bool
		if c.Bool(&present); present {
			op.Read = extend(&d.reads)
			op.Read.Fields(&c)
		}
		if c.Bool(&present); present {
			op.Commit = extend(&d.commits)
			op.Commit.Fields(&c)
		}
		wire.Slice(&c, &op.Events)
		if c.Buffer() == nil {
			d.Ops = d.Ops[:len(d.Ops)-1]
		}
	}
}

// extend adds an element that keeps what it last held, and so the memory of its slices.
func extend[T any](all *[]T) *T {
	*all = slices.Grow(*all, 1)[:len(*all)+1]
	return &(*all)[len(*all)-1]
}
