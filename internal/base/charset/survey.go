package charset

import (
	"bytes"
	"slices"
	"unicode/utf8"
)

// A Survey remembers what has been seen of some content that only ever grows at its end, so that each question
// about it reads only what is new. The zero value has seen nothing.
type Survey struct {
	ascii, valid   int // the lengths that are known to be so
	counted, zeros int // zeros is the number of zero bytes in the first counted
}

// Spliced returns what is still known once a text has taken the place of some of the content, whose length was before and is now after.
func (s *Survey) Spliced(text []byte, before, after int) Survey {
	if s.ascii == before && isASCII(text) {
		return Survey{ascii: after, valid: after}
	}
	return Survey{}
}

func (s *Survey) isASCII(content []byte) bool {
	if isASCII(content[s.ascii:]) {
		s.ascii, s.valid = len(content), len(content)
	}
	return s.ascii == len(content)
}

func (s *Survey) isUTF8(content []byte) bool {
	if utf8.Valid(content[s.valid:]) {
		s.valid = len(content)
	}
	return s.valid == len(content)
}

// Garbles reports whether content whose type is not Foreign would be in no one charset once some
// UTF-8 is added to it. Bytes that are declared to be nothing but bytes take anything.
func (s *Survey) Garbles(contentType string, content []byte, added ...[]byte) bool {
	if contentType == "application/octet-stream" {
		return false
	}
	s.counted, s.zeros = len(content), s.zeros+bytes.Count(content[s.counted:], []byte{0})
	wide := Marked(content) != "" || 4*s.zeros > len(content) // as Latin text is in UTF-16
	return wide || slices.ContainsFunc(added, func(text []byte) bool { return !isASCII(text) }) && !s.isUTF8(content)
}

// Label returns the type under which clients read UTF-8 content as it was meant. Many take
// text without a charset for Latin-1. A type that cannot mislead them is returned as it is.
func (s *Survey) Label(contentType string, content []byte) string {
	if !Foreign(contentType) && (of(contentType) != "" || isJSON(contentType) || s.isASCII(content) || isBinary(contentType) || !s.isUTF8(content)) {
		return contentType
	}
	return unlabelled(contentType) + utf8Parameter
}
