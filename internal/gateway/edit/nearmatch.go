package edit

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// An edit's old text must occur exactly. When it does not, the cause is mostly a difference
// that a language model cannot see, so it sends the same edit again. This file finds the passage
// that was meant, and says how it differs. The edit is never applied there: that would be a guess.
//
// Both texts are folded, which removes some kinds of difference, and the one is searched for in
// the other. That takes linear time, where a search by edit distance would be quadratic.

// differences is a set of the ways in which two texts can differ and still look alike.
type differences uint8

const (
	lineEndings differences = 1 << iota
	whiteSpace
	invisibles
	unicodeForms
	punctuation
	letterCase

	allDifferences = letterCase<<1 - 1
)

// differenceNames is in the order of the constants.
var differenceNames = [...]string{
	"line endings (CRLF and LF)", "white space", "invisible characters", "Unicode forms or accents", "the style of quotes or dashes", "letter case",
}

// maxQuotedBytes bounds how much of a passage a message quotes.
const maxQuotedBytes = 240

// describeNearMatch says where content nearly has old, and how the two differ. It returns
// nothing if there is no such place, or if finding it takes half the time that the request
// has left. The closer kinds of match are looked for first.
func describeNearMatch(ctx context.Context, content, old []byte) string {
	f := new(folder)
	if deadline, ok := ctx.Deadline(); ok {
		f.until = deadline.Add(-time.Until(deadline) / 2)
	}
	for _, ignored := range []differences{lineEndings, lineEndings | whiteSpace, allDifferences} {
		wanted := f.fold(old, ignored)
		at := bytes.Index(f.fold(content, ignored), wanted)
		if at < 0 || len(wanted) == 0 || f.late {
			continue
		}
		start, end := f.unfold(content, ignored, at, at+len(wanted))
		start, end = withSpaceAround(content, start, end, old)
		passage := content[start:end]
		names := f.nameDifferences(passage, old)
		if f.late {
			break
		}
		return fmt.Sprintf("but the text at line %d differs from it only in %s: %s",
			1+bytes.Count(content[:start], []byte("\n")), names, quoteDifference(passage, old))
	}
	return ""
}

// A span is the place of one character in a text.
type span struct{ start, end int }

// A folder folds texts until a time, if it has one. Once it is late its results are cut short, and mean nothing.
type folder struct {
	until time.Time
	bytes int // folded since it looked at the clock
	late  bool

	decomposed, out []byte // room for one character
}

func (f *folder) spend(bytes int) {
	const bytesPerLook = 64 << 10
	if f.bytes += bytes; f.bytes >= bytesPerLook && !f.until.IsZero() {
		f.bytes, f.late = 0, !time.Now().Before(f.until)
	}
}

// folded yields each character of text with what it folds to, which may be nothing.
func (f *folder) folded(text []byte, ignored differences) iter.Seq2[span, []byte] {
	return func(yield func(span, []byte) bool) {
		for start := 0; start < len(text) && !f.late; {
			first, size := utf8.DecodeRune(text[start:])
			character := text[start : start+size]
			if size > 1 && ignored&unicodeForms != 0 && !unicode.IsSpace(first) {
				// A few ligatures stand for whole phrases, and would make the text eleven times as long.
				f.decomposed = norm.NFKD.Append(f.decomposed[:0], character...)
				if len(f.decomposed) <= 3*size {
					character = f.decomposed
				}
			}
			f.out = f.out[:0]
			for _, r := range string(character) {
				f.out = appendFolded(f.out, r, ignored)
			}
			if !yield(span{start, start + size}, f.out) {
				return
			}
			start += size
			f.spend(size)
		}
	}
}

func appendFolded(out []byte, r rune, ignored differences) []byte {
	var kind differences
	var plain string
	switch {
	case r == '\r':
		kind = lineEndings
	case unicode.IsSpace(r):
		kind = whiteSpace
	case r == '"' || r == '\'':
		kind, plain = punctuation, "'"
	case r < utf8.RuneSelf: // it is none of the rest, whose tables are slower
	case unicode.In(r, unicode.Cf, unicode.Variation_Selector):
		kind = invisibles
	case unicode.Is(unicode.Mn, r):
		kind = unicodeForms
	case unicode.Is(unicode.Quotation_Mark, r):
		kind, plain = punctuation, "'"
	case unicode.Is(unicode.Dash, r):
		kind, plain = punctuation, "-"
	}
	switch {
	case ignored&kind != 0:
		return append(out, plain...)
	case ignored&letterCase != 0:
		r = unicode.ToLower(unicode.ToUpper(r))
	}
	return utf8.AppendRune(out, r)
}

// fold takes ASCII through a table, which is eight times as quick. Each such character folds to one byte, or to none.
func (f *folder) fold(text []byte, ignored differences) []byte {
	var table [utf8.RuneSelf]struct{ folded, length byte }
	for b := range table {
		if f.out = appendFolded(f.out[:0], rune(b), ignored); len(f.out) > 0 {
			table[b].folded, table[b].length = f.out[0], 1
		}
	}
	all := make([]byte, 0, len(text))
	for len(text) > 0 && !f.late {
		n, end := 0, len(all)
		for all = slices.Grow(all, len(text))[:end+len(text)]; n < len(text) && text[n] < utf8.RuneSelf; n++ {
			all[end] = table[text[n]].folded
			end += int(table[text[n]].length)
		}
		f.spend(n)
		all, text = all[:end], text[n:]
		for n = 0; n < len(text) && text[n] >= utf8.RuneSelf; {
			n++
		}
		for _, piece := range f.folded(text[:n], ignored) {
			all = append(all, piece...)
		}
		text = text[n:]
	}
	return all
}

// unfold returns the part of text that became the bytes from..to of its folded form.
func (f *folder) unfold(text []byte, ignored differences, from, to int) (start, end int) {
	length := 0
	for character, piece := range f.folded(text, ignored) {
		if length <= from {
			start = character.start
		}
		r, _ := utf8.DecodeRune(text[character.start:])
		if length >= to && !unicode.Is(unicode.Mn, r) { // an accent belongs to the letter before it
			break
		}
		length, end = length+len(piece), character.end
	}
	return start, end
}

// withSpaceAround widens a passage by the white space that stands where old begins or ends
// with some, since folding may have dropped it. It takes no more line breaks than old has.
func withSpaceAround(content []byte, start, end int, old []byte) (int, int) {
	const spaces = " \t\r\n"
	passage := content[start:end]
	start, end = end-len(bytes.TrimLeft(passage, spaces)), start+len(bytes.TrimRight(passage, spaces))
	if start > end { // it is all white space
		start, end = end, start
	}
	before := old[:len(old)-len(bytes.TrimLeft(old, spaces))]
	after := old[len(bytes.TrimRight(old, spaces)):]
	for range bytes.Count(before, []byte("\n")) {
		start = len(bytes.TrimSuffix(bytes.TrimSuffix(bytes.TrimRight(content[:start], " \t"), []byte("\n")), []byte("\r")))
	}
	if bytes.HasPrefix(before, []byte(" ")) || bytes.HasPrefix(before, []byte("\t")) {
		start = len(bytes.TrimRight(content[:start], " \t"))
	}
	for range bytes.Count(after, []byte("\n")) {
		end = len(content) - len(bytes.TrimPrefix(bytes.TrimLeft(content[end:], " \t\r"), []byte("\n")))
	}
	if bytes.HasSuffix(after, []byte(" ")) || bytes.HasSuffix(after, []byte("\t")) {
		end = len(content) - len(bytes.TrimLeft(content[end:], " \t"))
	}
	return start, end
}

// nameDifferences names each kind without whose folding the two texts would still differ.
func (f *folder) nameDifferences(passage, old []byte) string {
	var names []string
	for i, name := range differenceNames {
		others := allDifferences &^ (1 << i)
		if !bytes.Equal(f.fold(passage, others), f.fold(old, others)) {
			names = append(names, name)
		}
	}
	if names == nil {
		return "characters that look alike"
	}
	return strings.Join(names, " and ")
}

// quoteDifference quotes the passage, or if that is long, both texts where they first differ.
func quoteDifference(passage, old []byte) string {
	if len(passage) <= maxQuotedBytes {
		return "the shard has " + quoteVisibly(passage)
	}
	same := 0
	for same < min(len(passage), len(old)) && passage[same] == old[same] {
		same++
	}
	around := func(text []byte) string {
		const contextBytes = 40
		return quoteVisibly(bytes.ToValidUTF8(text[max(same-contextBytes, 0):min(same+contextBytes, len(text))], nil))
	}
	return fmt.Sprintf("where they first differ, the shard has %s and the edit has %s", around(passage), around(old))
}

// quoteVisibly escapes what cannot be seen, and also accents that are characters of their own.
func quoteVisibly(text []byte) string {
	var quoted strings.Builder
	for _, r := range fmt.Sprintf("%q", text) {
		if unicode.Is(unicode.Mn, r) {
			fmt.Fprintf(&quoted, `\u%04x`, r)
		} else {
			quoted.WriteRune(r)
		}
	}
	return quoted.String()
}
