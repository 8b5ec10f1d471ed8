package merge

import "bytes"

// A parsed text takes about 100 bytes for each line or item, however short that is, and some work on JSON grows with its depth.
// So a text past these limits is not parsed. Lines can still be appended to such a log, and otherwise it is judged by its version.
const maxItems, maxDepth = 100_000, 64

const errTooLarge Refusal = "the document has over 100,000 lines or items, or is nested over 64 levels deep; fetch it again, and write from that"

// usualItemBytes is the length of the shortest line or item that takes no more than four times its size.
const usualItemBytes = 25

// Weight returns the text's length, or that of a usual text which would cost as much. It does not parse it.
func (t *Text) Weight() int {
	t.weighing.Do(func() {
		items := t.countLines()
		if first := bytes.TrimLeft(t.content, byteOrderMark+" \t\r\n"); t.Kind != Log && len(first) > 0 && (first[0] == '{' || first[0] == '[') {
			values, _ := t.measureJSON()
			items = max(items, values)
		}
		t.weight = max(len(t.content), min(items, maxItems)*usualItemBytes)
	})
	return t.weight
}

func (t *Text) countLines() int {
	return bytes.Count(bytes.TrimSuffix(t.content, []byte("\n")), []byte("\n")) + 1
}

// measureJSON returns about how many values would be kept apart, and the greatest depth. Those within a list's entries are not.
func (t *Text) measureJSON() (items, deepest int) {
	depth, counted, inString := 0, maxDepth, false
	for i := 0; i < len(t.content); i++ {
		switch c := t.content[i]; {
		case c == '"':
			inString = !inString
		case inString && c == '\\':
			i++
		case inString:
		case c == '{' || c == '[':
			if depth++; t.Kind != Numbers && depth == 1 && c == '[' {
				counted = 1
			} else if t.Kind != Numbers && depth == 1 {
				counted = 2 // the items of its arrays
			}
			if deepest = max(deepest, depth); depth <= counted {
				items++
			}
		case c == '}' || c == ']':
			depth--
		case c == ',' && depth <= counted:
			items++
		}
	}
	return items, deepest
}

// anyTooLarge takes texts that may be nil.
func anyTooLarge(texts ...*Text) bool {
	for _, t := range texts {
		if t != nil && t.parsed().tooLarge {
			return true
		}
	}
	return false
}
