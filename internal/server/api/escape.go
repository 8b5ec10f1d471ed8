package api

import (
	"slices"

	"github.com/goccy/go-json/jsontext"
)

// AppendEscaped adds valid UTF-8 to the JSON string that out has begun.
func AppendEscaped(out, text []byte) []byte {
	// The library writes both quotes. The first takes the place of our last byte, which is then put back.
	end, last := len(out)-1, out[len(out)-1]
	out, _ = jsontext.AppendQuote(slices.Grow(out[:end], len(text)+len(text)/8+64), text)
	out[end] = last
	return out[:len(out)-1]
}
