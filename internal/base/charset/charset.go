// Package charset keeps a shard's Content-Type true to its bytes when text arrives as
// JSON, which is always UTF-8, and turns content in another charset into such text.
package charset

import (
	"bytes"
	"encoding/binary"
	"mime"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/ianaindex"
)

const utf8Parameter = "; charset=utf-8"

// of returns the charset that a type names, in lower case, or "" if it names none.
func of(contentType string) string {
	switch {
	case strings.HasSuffix(contentType, utf8Parameter):
		return "utf-8"
	case !strings.Contains(contentType, ";"):
		return ""
	}
	_, parameters, _ := mime.ParseMediaType(contentType) // parameters that cannot be read name none
	return strings.ToLower(parameters["charset"])
}

// Foreign reports whether a type names a charset other than UTF-8.
func Foreign(contentType string) bool {
	name := of(contentType)
	return name != "" && name != "utf-8" && name != "utf8"
}

// Decode returns content as UTF-8 text, and reports false if it is not text. Content that
// is not in the charset that its type names is taken for UTF-8. The result may be content itself.
func Decode(contentType string, content []byte) (text []byte, ok bool) {
	if Foreign(contentType) {
		if text, ok := decodeFrom(of(contentType), content); ok {
			return text, true
		}
	}
	return content, utf8.Valid(content)
}

func decodeFrom(name string, content []byte) (text []byte, ok bool) {
	encoding, _ := ianaindex.IANA.Encoding(name)
	if encoding == nil {
		encoding, _ = htmlindex.Get(name) // it knows the unregistered names, such as cp1252
	}
	if encoding == nil {
		return nil, false
	}
	// A decoder puts U+FFFD in the place of what it cannot read.
	text, err := encoding.NewDecoder().Bytes(content)
	return text, err == nil && !bytes.Contains(text, []byte("\ufffd"))
}

// Label returns the type under which clients read UTF-8 content as it was meant. Many take
// text without a charset for Latin-1. A type that cannot mislead them is returned as it is.
func Label(contentType string, content []byte) string {
	if !Foreign(contentType) && (of(contentType) != "" || isASCII(content) || isJSON(contentType) || !utf8.Valid(content)) {
		return contentType
	}
	mediaType, parameters, err := mime.ParseMediaType(contentType)
	if err != nil {
		mediaType, _, _ = strings.Cut(contentType, ";")
		return mediaType + utf8Parameter
	}
	delete(parameters, "charset")
	return mime.FormatMediaType(mediaType, parameters) + utf8Parameter
}

// isJSON reports whether a type is JSON's, which is UTF-8 by definition.
func isJSON(contentType string) bool {
	return contentType == "application/json" || strings.HasSuffix(contentType, "+json")
}

func isASCII(content []byte) bool {
	var bits uint64
	for ; len(content) >= 8; content = content[8:] {
		bits |= binary.LittleEndian.Uint64(content)
	}
	for _, b := range content {
		bits |= uint64(b)
	}
	return bits&0x8080808080808080 == 0
}
