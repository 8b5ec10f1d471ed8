package tombstone

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

// A page holds sorted marks in Elias and Fano's code, which is within a bit a mark of the least possible:
//
//	lows      the low bits of each mark, of a width that is fixed for the run
//	highs     from the next 64-bit word: for each mark, a 0 for each step that its other bits have risen, and a 1
//	trailer   the first mark's high bits (8 bytes), the count (2), spills (1), nothing (1), and a CRC-32C (4)
//
// The checksum covers the run's ID and the page's number too, so a page is good only in its own place.
type page [pageBytes]byte

const (
	pageBytes    = 4096
	trailerBytes = 16
	trailer      = pageBytes - trailerBytes
	// pageBits is the room for marks, less what may be lost between the lows and the highs.
	pageBits = 8*trailer - 64
	// maxLowBits lets one 64-bit load take any mark's low bits.
	maxLowBits = 56
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

// fits reports whether a page has room for so many marks, from first to last.
func fits(count int, first, last Mark, lowBits uint) bool {
	return uint64(count)*uint64(lowBits+1)+uint64(last>>lowBits-first>>lowBits) <= pageBits
}

func highsAt(count int, lowBits uint) uint { return (uint(count)*lowBits + 63) &^ 63 }

// encode fills the page with marks that fit. It spills if the next page begins with one for which this had no room.
func (p *page) encode(marks Marks, lowBits uint, spills bool) {
	clear(p[:])
	highs := highsAt(len(marks), lowBits)
	for i, m := range marks {
		at := uint(i) * lowBits
		le.PutUint64(p[at/8:], le.Uint64(p[at/8:])|uint64(m)&(1<<lowBits-1)<<(at%8))
	}
	for i, m := range marks {
		at := highs + uint(i) + uint(m>>lowBits-marks[0]>>lowBits)
		p[at/8] |= 1 << (at % 8)
	}
	if len(marks) > 0 {
		le.PutUint64(p[trailer:], uint64(marks[0]>>lowBits))
	}
	if le.PutUint16(p[trailer+8:], uint16(len(marks))); spills {
		p[trailer+10] = 1
	}
}

func (p *page) sum(run uint64, number int64) uint32 {
	return crc32.Update(uint32(run^run>>32)+uint32(number), castagnoli, p[:pageBytes-4])
}

func (p *page) seal(run uint64, number int64) { le.PutUint32(p[pageBytes-4:], p.sum(run, number)) }

func (p *page) intact(run uint64, number int64) bool {
	return le.Uint32(p[pageBytes-4:]) == p.sum(run, number)
}

// decode appends those of an intact page's marks that are in a range. It reports whether the next page
// may have more that belong on this one or before it.
func (p *page) decode(into Marks, lowBits uint, within Range) (_ Marks, spills bool) {
	count, base := int(le.Uint16(p[trailer+8:])), le.Uint64(p[trailer:])
	i := 0
	for at, passed := highsAt(count, lowBits)/8, uint64(0); i < count && at < trailer; at, passed = at+8, passed+64 {
		word := le.Uint64(p[at:])
		if after := i + bits.OnesCount64(word); base+passed+64-uint64(after) < uint64(within.First>>lowBits) {
			i = after
			continue
		}
		for ; word != 0; word, i = word&(word-1), i+1 {
			high, low := base+passed+uint64(bits.TrailingZeros64(word))-uint64(i), uint(i)*lowBits
			switch m := Mark(high<<lowBits | le.Uint64(p[low/8:])>>(low%8)&(1<<lowBits-1)); {
			case m > within.Last:
				return into, false
			case m >= within.First:
				into = append(into, m)
			}
		}
	}
	return into, p[trailer+10] != 0
}
