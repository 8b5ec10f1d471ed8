package delta

import "hash/crc32"

// A Checksum is the CRC-32C of some content, or 0 if that is not known.
type Checksum uint32

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ChecksumOf returns the checksum of some content.
func ChecksumOf(content []byte) Checksum { return Checksum(crc32.Checksum(content, castagnoli)) }

// minDerivedBytes is the size from which deriving a checksum is quicker than reading content that is not in the processor's cache.
const minDerivedBytes = 1 << 10

// after returns the checksum of content with a splice, given that of content, or 0. It reads nothing that comes
// before the splice, and what follows it only if the length changes. Those bytes then have to be moved anyway.
func (sum Checksum) after(content []byte, s Splice) Checksum {
	rest, growth := content[s.To:], len(s.Text)-(s.To-s.From)
	switch {
	case sum == 0:
		return 0
	case s.From == len(content):
		return Checksum(crc32.Update(uint32(sum), castagnoli, s.Text))
	case len(content) < minDerivedBytes:
		return 0
	}
	// A CRC is linear: that of two texts is the second's, plus the first's moved past the second.
	dropped, inserted := moved(uint32(ChecksumOf(content[s.From:s.To])), len(rest)), moved(uint32(ChecksumOf(s.Text)), len(rest))
	var ofRest uint32
	if growth != 0 { // or it cancels out
		ofRest = uint32(ChecksumOf(rest))
	}
	return Checksum(moved(uint32(sum)^dropped^ofRest, growth) ^ inserted ^ ofRest)
}

// moved returns a CRC as it counts with some more bytes after it, or fewer.
func moved(crc uint32, bytes int) uint32 {
	table := &forward
	if bytes < 0 {
		table, bytes = &backward, -bytes
	}
	for digit := 0; bytes > 0; digit, bytes = digit+1, bytes>>8 {
		crc = multiply(crc, table[digit][byte(bytes)])
	}
	return crc
}

// These are polynomials. x times inverseOfX is the CRC's polynomial plus 1.
const one, x, inverseOfX = 1 << 31, 1 << 30, (crc32.Castagnoli<<1 | 1) & (1<<32 - 1)

var forward, backward = powersOf(x), powersOf(inverseOfX)

// powersOf returns what moving by a byte multiplies with, to the power of each digit of a number in base 256.
func powersOf(bit uint32) (table [4][256]uint32) {
	step := uint32(one)
	for range 8 {
		step = multiply(step, bit)
	}
	for digit := range table {
		power := uint32(one)
		for n := range table[digit] {
			table[digit][n], power = power, multiply(power, step)
		}
		step = power
	}
	return table
}

// multiply returns the product of two polynomials modulo the CRC's. The highest bit stands for 1.
func multiply(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= b & -(a >> 31)
		b = b>>1 ^ crc32.Castagnoli&-(b&1)
	}
	return product
}
