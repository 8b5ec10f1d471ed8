package compose

// This file bounds a write's result before that has been made.

import (
	"strconv"
	"strings"
	"unicode/utf8"

	"readgate"
	"readgate/internal/base/charset"
)

// LeastLeft returns the least that a write's edits leave of a base of some size.
func LeastLeft(w *readgate.Write, size int) int {
	for _, e := range w.Edits {
		size -= len(e.Old)
	}
	return max(0, size)
}

// PlainlyAdded returns the bytes that a write adds if nothing is converted, and no number gets longer.
func PlainlyAdded(w *readgate.Write) int {
	added := len(w.Content)
	for _, e := range w.Edits {
		added += len(e.New) - len(e.Old)
	}
	return added
}

// MostAdded returns the most bytes that a write, other than a patch or an insert, can add to a base of some size.
func MostAdded(w Write, base *readgate.Document, size int) int {
	added := PlainlyAdded(w.Write)
	for _, e := range w.Edits {
		added += strings.Count(e.New, "\n") // each may become CRLF
	}
	if w.Add != nil {
		added += len(strconv.FormatInt(w.Add.Amount, 10)) + 1
	} else if w.ChangesBase() && (charset.Foreign(base.ContentType) || charset.Foreign(givenType(w, base))) {
		added += (utf8.UTFMax - 1) * size // it is converted to UTF-8
	}
	return added
}
