package delta

import "hash/crc32"

// A Checksum is the CRC-32C of some content, or 0 if that is not known.
type Checksum uint32

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ChecksumOf returns the checksum of some content.
func ChecksumOf(content []byte) Checksum { return Checksum(crc32.Checksum(content, castagnoli)) }

// minDerivedBytes is the size from which deriving a checksum after an overwrite is quicker than reading the content.
const minDerivedBytes = 32 << 10

// after returns the checksum of content with a splice, given that of content, or 0. It reads nothing that
// follows the splice, and what comes before it only if the length changes.
func (sum Checksum) after(content []byte, s Splice) Checksum {
	switch {
	case sum == 0:
		return 0
	case s.From == len(content):
		return Checksum(crc32.Update(uint32(sum), castagnoli, s.Text))
	case len(content) < minDerivedBytes:
		return 0
	}
	// A CRC is linear: it changes by the CRC of the change, moved past the bytes that follow.
	var before uint32
	if s.To-s.From != len(s.Text) {
		before = uint32(ChecksumOf(content[:s.From]))
	}
	change := crc32.Update(before, castagnoli, content[s.From:s.To]) ^ crc32.Update(before, castagnoli, s.Text)
	const xToThe8 = 1 << (31 - 8)
	for rest, power := len(content)-s.To, uint32(xToThe8); rest > 0; rest, power = rest>>1, multiply(power, power) {
		if rest&1 != 0 {
			change = multiply(change, power)
		}
	}
	return sum ^ Checksum(change)
}

// multiply returns the product of two polynomials modulo the CRC's. The highest bit stands for 1.
func multiply(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= b & -(a >> 31)
		b = b>>1 ^ crc32.Castagnoli&-(b&1)
	}
	return product
}
