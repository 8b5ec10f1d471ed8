package former

import (
	"encoding/binary"
	"math"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A submission is operations, one after the other. Most are a Read with its one event. Those are
// flat: their fields have fixed places, so the leader uses them where they lie and builds no
// objects for them. Any other is coded by Op.Fields, whose first byte is 0 or 1.
const (
	flatTag = 2

	subjectAt, asOfAt, versionAt, ownerAt, bodyBytesAt, bodyAt = 1, 17, 25, 33, 49, 51
)

// AppendTo adds the operation to a submission.
func (o *Op) AppendTo(c *wire.Codec) {
	if o.Read == nil || o.Commit != nil || len(o.Events) != 1 || o.Events[0].Kind != event.KindRead || len(o.Events[0].Body) > math.MaxUint16 {
		o.Fields(c)
		return
	}
	e, order := &o.Events[0], binary.LittleEndian
	buf := append(append(c.Buffer(), flatTag), o.Read.Subject[:]...)
	buf = order.AppendUint64(order.AppendUint64(buf, uint64(o.Read.AsOf)), uint64(o.Read.Version))
	buf = order.AppendUint16(append(buf, e.Owner[:]...), uint16(len(e.Body)))
	*c = wire.Writer(append(buf, e.Body...))
}

// flatEnd returns the length of the flat read at the start of buf.
func flatEnd(buf []byte) int { return bodyAt + int(binary.LittleEndian.Uint16(buf[bodyBytesAt:])) }

// Decoded is the operations of one submission. It can be used again, and then makes little garbage.
type Decoded struct {
	encoded []byte
	places  []place
	others  []Op // those that are not flat
	commits []Commit

	// These hold the flat read that Op last returned.
	op     Op
	read   Read
	events [1]event.Event
}

// A place is an operation's offset in Decoded.encoded if it is flat, and otherwise its index in Decoded.others.
type place struct {
	flat bool
	at   uint32
}

// Decode takes the operations of a submission, up to any that is malformed. They point into buf.
func (d *Decoded) Decode(buf []byte) {
	d.encoded, d.places, d.others, d.commits = buf, d.places[:0], d.others[:0], d.commits[:0]
	d.op = Op{Read: &d.read, Events: d.events[:]}
	for rest := buf; len(rest) > 0; {
		next := place{flat: true, at: uint32(len(buf) - len(rest))}
		switch {
		case rest[0] != flatTag:
			next = place{at: uint32(len(d.others))}
			if rest = d.decodeOther(rest); rest == nil {
				return
			}
		case len(rest) < bodyAt || len(rest) < flatEnd(rest):
			return
		default:
			rest = rest[flatEnd(rest):]
		}
		d.places = append(d.places, next)
	}
}

// decodeOther follows Op.Fields, which would allocate each commit. It returns the rest of buf, or nil if that is malformed.
func (d *Decoded) decodeOther(buf []byte) []byte {
	c, op := wire.Reader(buf), extend(&d.others)
	wire.Optional(&c, &op.Read)
	var present bool
	op.Commit = nil
	if c.Bool(&present); present {
		op.Commit = extend(&d.commits)
		op.Commit.Fields(&c)
	}
	wire.Slice(&c, &op.Events)
	return c.Buffer()
}

// Len returns the number of operations.
func (d *Decoded) Len() int { return len(d.places) }

// Op returns an operation. It is good until the next call.
func (d *Decoded) Op(i int) *Op {
	p := d.places[i]
	if !p.flat {
		return &d.others[p.at]
	}
	buf, order, e := d.encoded[p.at:], binary.LittleEndian, &d.events[0]
	d.read.Subject = readgate.ID(buf[subjectAt:])
	d.read.AsOf, d.read.Version = readgate.Position(order.Uint64(buf[asOfAt:])), readgate.Position(order.Uint64(buf[versionAt:]))
	e.Kind, e.Owner, e.Body = event.KindRead, readgate.ID(buf[ownerAt:]), buf[bodyAt:flatEnd(buf)]
	return &d.op
}

// extend adds an element that keeps what it last held, and so the memory of its slices.
func extend[T any](all *[]T) *T {
	*all = slices.Grow(*all, 1)[:len(*all)+1]
	return &(*all)[len(*all)-1]
}
