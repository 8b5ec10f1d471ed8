package record

import (
	"encoding/binary"
	"time"

	"readgate"
	"readgate/internal/net/wire"
)

// A long session's read set changes little from one commit to the next. So from version 9 on an entry may give only its difference
// from an earlier one of the session, its baseline. That is always a whole set, so any is made from two entries.
//
//	difference  the baseline's position, differenceMark, the size of the encoded set, and a delta from the baseline's

// differenceMark stands where a whole set has the flags of its first read.
const differenceMark = 127

// A Difference stands for an encoded read set.
type Difference struct {
	Baseline readgate.Position
	Bytes    int
	Delta    []byte
}

// AppendTo adds the difference to a body that ends with its summary.
func (d *Difference) AppendTo(buf []byte) []byte {
	buf = append(binary.AppendUvarint(buf, uint64(d.Baseline)), differenceMark)
	return append(binary.AppendUvarint(buf, uint64(d.Bytes)), d.Delta...)
}

// DifferenceIn returns the one that an entry of KindReadSet has, unless that is a whole set.
func DifferenceIn(body []byte) (d Difference, is bool) {
	var mark uint8
	c := wire.Reader(body)
	wire.Int(&c, &d.Baseline)
	if wire.Int(&c, &mark); mark != differenceMark {
		return Difference{}, false
	}
	wire.Int(&c, &d.Bytes)
	d.Delta = c.Buffer()
	return d, d.Bytes > 0 && d.Bytes <= 2*MaxReadSetBytes
}

// ReadSetAt returns the body of a partition's read set at a position, or nil, and the size of the sheet that it has read for that.
// The body is good until the shelf is next used.
func ReadSetAt(shelf Shelf, partition int, at readgate.Position) (body []byte, sheetBytes int) {
	sheet, _ := shelf.Sheet(partition, ReadSets, at-1)
	return sheet.BodyAt(at), len(sheet)
}

// BodyAt returns that of the sheet's first entry at a position, or nil.
func (s Sheet) BodyAt(at readgate.Position) []byte {
	for r := (sheetReader{rest: s}); r.Position < at && r.next(); {
		if r.Position == at {
			return r.Body
		}
	}
	return nil
}

// MaxBaselineAge is how much sooner than its commit a read set can leave the record, since it goes with its baseline.
const MaxBaselineAge = 10 * time.Minute

// A Baseline is what a gateway remembers of the last whole read set that it has logged for a session. It is never changed.
type Baseline struct {
	At readgate.Position
	// Born is a log time from before that, and Newest is as in BeginSet.
	Born time.Duration
	// Pack is the ID of the pack that it has, or 0; see PackedSet. It then has PackBytes in place of Newest and Encoded.
	Pack      uint64
	PackBytes int
	Newest    readgate.Position
	Encoded   []byte
	// SpentBytes is the size of all the differences from it so far.
	SpentBytes int
}
