package api

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const wordBytes = 8

// AppendEscaped adds valid UTF-8 to a JSON string that is open.
//
// The JSON library looks at one byte at a time, which was over a fifth of all that a read
// of 15 KB cost. This copies a word at a time, and takes back whatever follows a byte
// that needs an escape. journal/mcp.md has the figures.
func AppendEscaped(out, text []byte) []byte {
	out = slices.Grow(out, len(text)+len(text)/8)
	for len(text) >= wordBytes {
		word := binary.LittleEndian.Uint64(text)
		out = binary.LittleEndian.AppendUint64(out, word)
		marks := markEscapes(word)
		if marks == 0 {
			text = text[wordBytes:]
			continue
		}
		plain := bits.TrailingZeros64(marks) / 8
		out, text = appendByte(out[:len(out)-wordBytes+plain], text[plain]), text[plain+1:]
	}
	for _, b := range text {
		out = appendByte(out, b)
	}
	return out
}

// markEscapes sets the high bit of each byte that is a control character, a quote or a
// backslash. A subtraction's borrow may mark later bytes wrongly, but never an earlier one.
func markEscapes(word uint64) uint64 {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	return ((word - ' '*ones) | ((word ^ '"'*ones) - ones) | ((word ^ '\\'*ones) - ones)) &^ word & highBits
}

func appendByte(out []byte, b byte) []byte {
	const hex = "0123456789abcdef"
	switch {
	case b == '\n':
		return append(out, '\\', 'n')
	case b == '"', b == '\\':
		return append(out, '\\', b)
	case b == '\r':
		return append(out, '\\', 'r')
	case b == '\t':
		return append(out, '\\', 't')
	case b < ' ':
		return append(out, '\\', 'u', '0', '0', hex[b>>4], hex[b&0xf])
	}
	return append(out, b)
}
