package api

import (
	"slices"

	"github.com/goccy/go-json/jsontext"
)

// AppendEscaped adds valid UTF-8 to the JSON string that out has begun.
func AppendEscaped(out, text []byte) []byte {
	out, _ = AppendChecked(out, text)
	return out
}

// AppendChecked is AppendEscaped, and reports whether the text was valid UTF-8.
func AppendChecked(out, text []byte) (_ []byte, valid bool) {
	// The library writes both quotes. The first takes the place of our last byte, which is then put back.
	end, last := len(out)-1, out[len(out)-1]
	out, err := jsontext.AppendQuote(slices.Grow(out[:end], len(text)+len(text)/8+64), text)
	out[end] = last
	return out[:len(out)-1], err == nil
}
