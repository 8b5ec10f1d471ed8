package mcpapi

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// appendEscaped adds valid UTF-8 to a JSON string that is open.
//
// The JSON library looks at one byte at a time, which was over a fifth of all that a read
// of 15 KB cost. This looks at eight. journal/mcp.md has the figures.
func appendEscaped(out, text []byte) []byte {
	const hex = "0123456789abcdef"
	out = slices.Grow(out, len(text)+len(text)/8)
	for {
		n := plainBytes(text)
		out = append(out, text[:n]...)
		if n == len(text) {
			return out
		}
		switch b := text[n]; b {
		case '"', '\\':
			out = append(out, '\\', b)
		case '\n':
			out = append(out, '\\', 'n')
		case '\r':
			out = append(out, '\\', 'r')
		case '\t':
			out = append(out, '\\', 't')
		default:
			out = append(out, '\\', 'u', '0', '0', hex[b>>4], hex[b&0xf])
		}
		text = text[n+1:]
	}
}

// plainBytes returns how many bytes at the start of text need no escape.
func plainBytes(text []byte) int {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	n := 0
	for ; n+8 <= len(text); n += 8 {
		// Each subtraction sets the high bit of an ASCII byte that is a control character, a quote
		// or a backslash. Its borrow may mark later bytes wrongly, but never an earlier one.
		w := binary.LittleEndian.Uint64(text[n:])
		marks := ((w - ' '*ones) | ((w ^ '"'*ones) - ones) | ((w ^ '\\'*ones) - ones)) &^ w & highBits
		if marks != 0 {
			return n + bits.TrailingZeros64(marks)/8
		}
	}
	for n < len(text) && text[n] >= ' ' && text[n] != '"' && text[n] != '\\' {
		n++
	}
	return n
}
