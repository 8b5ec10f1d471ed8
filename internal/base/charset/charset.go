// Package charset keeps a shard's Content-Type true to its bytes when text arrives as
// JSON, which is always UTF-8, and turns content in another charset into such text.
package charset

import (
	"bytes"
	"encoding/binary"
	"mime"
	"slices"
	"strings"
	"unicode/utf8"

	vectored "github.com/segmentio/asm/utf8"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/encoding/unicode"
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

// Decode returns content as UTF-8 text, and reports false if it is not text, or if its charset
// is in doubt. The result may be content itself.
//
// Content that cannot be read in the charset that its type names is taken for UTF-8 only if it has
// a character that shows this. Much UTF-16, UTF-32, UTF-7 and ISO-2022 is valid as ASCII.
func Decode(contentType string, content []byte) (text []byte, ok bool) {
	if !Foreign(contentType) || bytes.HasPrefix(content, []byte("\ufeff")) {
		return content, vectored.Valid(content) // ten times as fast, unless it is ASCII
	}
	if text, ok := decodeFrom(of(contentType), content); ok {
		return text, true
	}
	return content, looksUTF8(content) && !isASCII(content)
}

// DecodeUnlabelled is Decode for content whose own type names no other charset, by a type that is
// claimed for it. Content that shows itself to be UTF-8 stays so, and ASCII must read the same either way.
func DecodeUnlabelled(claimedType string, content []byte) (text []byte, ok bool) {
	if looksUTF8(content) && !isASCII(content) {
		return content, true
	}
	text, ok = Decode(claimedType, content)
	return text, ok && (!looksUTF8(content) || bytes.Equal(text, content))
}

// looksUTF8 reports whether content is valid UTF-8, without the zero bytes that would suggest a wider charset.
func looksUTF8(content []byte) bool { return utf8.Valid(content) && bytes.IndexByte(content, 0) < 0 }

// named returns the charset with a name, or nil.
func named(name string) encoding.Encoding {
	if name == "ascii" {
		name = "us-ascii" // browsers take it for Windows-1252, which would garble UTF-8
	}
	found, _ := ianaindex.IANA.Encoding(name)
	if found == nil {
		found, _ = htmlindex.Get(name) // it knows the unregistered names, such as cp1252
	}
	return found
}

// encodingOf returns the charset in which to read some content that has a label, or nil if that is in doubt.
func encodingOf(name string, content []byte) encoding.Encoding {
	from := named(name)
	switch marked := Marked(content); {
	case marked == "utf-16" && content[0] == 0xff:
		return unicode.UTF16(unicode.LittleEndian, unicode.ExpectBOM)
	case marked == "utf-16":
		return unicode.UTF16(unicode.BigEndian, unicode.ExpectBOM)
	case marked != "", from == nil, len(content) > 0 && isUTF16(from) && !strings.HasSuffix(name, "16le") && !strings.HasSuffix(name, "16be"):
		return nil // the standards disagree on the order of bytes where neither the name nor a mark gives it
	}
	return from
}

func decodeFrom(name string, content []byte) (text []byte, ok bool) {
	from := encodingOf(name, content)
	if from == nil {
		return nil, false
	}
	text, err := from.NewDecoder().Bytes(content)
	if err != nil || !bytes.Contains(text, []byte("\ufffd")) {
		return text, err == nil
	}
	// A decoder puts U+FFFD in the place of what it cannot read, but the text may have had one.
	again, err := from.NewEncoder().Bytes(text)
	return text, err == nil && bytes.Equal(again, content)
}

// Encode returns a changed text in the charset from which Decode has read some content. It reports false if that lacks one of its characters.
func Encode(contentType string, content, text []byte) (encoded []byte, ok bool) {
	if _, decoded := decodeFrom(of(contentType), content); !Foreign(contentType) || !decoded || bytes.HasPrefix(content, []byte("\ufeff")) {
		return text, true
	}
	encoded, err := encodingOf(of(contentType), content).NewEncoder().Bytes(text)
	return encoded, err == nil
}

// Salvage is Decode for a search, which must not pass over a text for one bad byte or an unknown charset.
// What cannot be read becomes U+FFFD. It reports false only for content in no known charset that has a zero byte.
func Salvage(contentType string, content []byte) (text []byte, ok bool) {
	if text, ok := Decode(contentType, content); ok {
		return text, true
	}
	if from := encodingOf(of(contentType), content); from != nil && (Marked(content) != "" || Foreign(contentType)) {
		text, err := from.NewDecoder().Bytes(content)
		return text, err == nil
	}
	if bytes.IndexByte(content, 0) >= 0 {
		return nil, false
	}
	return bytes.ToValidUTF8(content, []byte("\ufffd")), true
}

func isUTF16(e encoding.Encoding) bool {
	name, _ := ianaindex.IANA.Name(e)
	webName, _ := htmlindex.Name(e)
	return strings.HasPrefix(name, "UTF-16") || strings.HasPrefix(webName, "utf-16")
}

// Marked returns the charset that content's byte-order mark gives, if that is UTF-16 or UTF-32.
func Marked(content []byte) string {
	begins := func(mark string) bool { return bytes.HasPrefix(content, []byte(mark)) }
	switch {
	case begins("\xff\xfe\x00\x00"), begins("\x00\x00\xfe\xff"):
		return "utf-32"
	case begins("\xff\xfe"), begins("\xfe\xff"):
		return "utf-16"
	}
	return ""
}

// Guess returns a type that was made from a file's name or first bytes, with the charset that its
// content has, or with none if that cannot be told.
func Guess(contentType string, content []byte) string {
	if !isUnlabelledWideText(contentType, content) && (of(contentType) != "utf-8" || utf8.Valid(content)) {
		return contentType
	}
	if marked := Marked(content); marked != "" {
		return unlabelled(contentType) + "; charset=" + marked
	}
	return unlabelled(contentType)
}

// isUnlabelledWideText reports whether content is text with the mark of UTF-16 or UTF-32, under a type that
// names no charset, as JSON's and YAML's do not. Binary data may begin with UTF-16's two bytes too.
func isUnlabelledWideText(contentType string, content []byte) bool {
	marked := Marked(content)
	if marked == "" || of(contentType) != "" || !strings.HasPrefix(contentType, "application/") || contentType == "application/octet-stream" {
		return false
	}
	text, ok := decodeFrom(marked, content)
	return marked == "utf-32" || ok && looksUTF8(text)
}

// Refit returns a shard's type for new content that came without one. Its charset changes only if the content shows another.
func Refit(contentType string, content []byte) string {
	var fits bool
	switch name, marked := of(contentType), Marked(content); {
	case name == "utf-8":
		fits = vectored.Valid(content)
	case name == "" && !strings.HasPrefix(contentType, "text/"):
		needsNone := isJSON(contentType) || contentType == "application/octet-stream" || isASCII(content) || isBinary(contentType) || !looksUTF8(content)
		fits = needsNone && !isUnlabelledWideText(contentType, content)
	case marked != "", name == "utf-16", name == "utf-32": // these names say that a mark gives the byte order
		fits = name == marked
	case isWide(name): // UTF-16 without a mark has zero bytes, or else controls: the high bytes of one alphabet
		fits = hasControls(content)
	case !vectored.Valid(content):
		fits = name == "" || Foreign(contentType)
	case isASCII(content):
		fits = true
	default:
		fits = name != "" && !Foreign(contentType)
	}
	if fits {
		return contentType
	}
	return Guess(unlabelled(contentType)+utf8Parameter, content)
}

// Correct returns the type that came with some content, unless its charset would misread what is plainly UTF-8. A client sends
// that when it puts new text under the type that it fetched. A few characters of a charset with several bytes each may pass for UTF-8.
func Correct(contentType string, content []byte) string {
	const plainBytes = 8
	if !Foreign(contentType) || !looksUTF8(content) {
		return contentType
	}
	name := of(contentType)
	misread := len(content) >= plainBytes && isWide(name) && !hasControls(content)
	if _, oneByteEach := named(name).(*charmap.Charmap); oneByteEach {
		text, _ := Decode(contentType, content)
		misread = !isASCII(content) && !bytes.Equal(text, content)
	}
	if misread {
		return unlabelled(contentType) + utf8Parameter
	}
	return contentType
}

func isWide(name string) bool {
	return strings.HasPrefix(name, "utf-16") || strings.HasPrefix(name, "utf-32")
}

// hasControls reports whether content has a byte that no text in a narrow charset has.
func hasControls(content []byte) bool {
	return slices.ContainsFunc(content, func(b byte) bool { return b < ' ' && b != '\t' && b != '\n' && b != '\r' })
}

// unlabelled returns a type without its charset.
func unlabelled(contentType string) string {
	mediaType, parameters, err := mime.ParseMediaType(contentType)
	if err != nil {
		mediaType, _, _ = strings.Cut(contentType, ";")
		return mediaType
	}
	delete(parameters, "charset")
	return mime.FormatMediaType(mediaType, parameters)
}

// isJSON reports whether a type is JSON's, which is UTF-8 by definition.
func isJSON(contentType string) bool {
	return contentType == "application/json" || strings.HasSuffix(contentType, "+json")
}

// isBinary reports whether a type is of a format that has no charset, though a file of it may happen to be valid UTF-8.
// Under a type that is not known, such content is taken for text.
func isBinary(contentType string) bool {
	mediaType, _, _ := strings.Cut(contentType, ";")
	family, format, _ := strings.Cut(strings.ToLower(strings.TrimSpace(mediaType)), "/")
	switch format[strings.LastIndexAny(format, "+.-")+1:] { // as in svg+xml, vnd.google.protobuf and x-tar
	case "xml", "json", "mpegurl":
		return false
	case "pdf", "protobuf", "proto", "msgpack", "cbor", "bson", "avro", "parquet", "bittorrent", "wasm", "zip", "gzip", "zstd", "tar":
		return family != "text"
	}
	return family == "image" || family == "audio" || family == "video" || family == "font"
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
