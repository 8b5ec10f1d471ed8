package part

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"readgate"
)

// decoder returns nil unless the text is one JSON value, in which no object has a key twice.
func (t *Text) decoder() *jsontext.Decoder {
	source := t.content[t.start:]
	t.isJSON = t.isJSON || !t.notJSON && jsontext.Value(source).IsValid()
	if t.notJSON = !t.isJSON; t.notJSON {
		return nil
	}
	return jsontext.NewDecoder(bytes.NewBuffer(source)) // which it reads in place
}

// keys enters the decoder's next value, and yields each key or index in it, with the decoder before that member's value.
// The caller reads all of that value, or none.
func keys(d *jsontext.Decoder) iter.Seq[string] {
	return func(yield func(string) bool) {
		open, _ := d.ReadToken() // the text is valid
		kind := open.Kind()
		for i := 0; (kind == '{' || kind == '[') && d.PeekKind() != '}' && d.PeekKind() != ']'; i++ {
			key := strconv.Itoa(i)
			if kind == '{' {
				name, _ := d.ReadToken()
				key = name.String()
			}
			if before := d.InputOffset(); !yield(key) || d.InputOffset() == before && d.SkipValue() != nil {
				return
			}
		}
	}
}

// MaxMembers bounds an outline, which for a long array would be four times the size of its shard.
const MaxMembers = 100_000

// members returns the pointer of each top-level member, if the text is a JSON object or array.
func (t *Text) members() (outline Answer, ok bool) {
	d, count := t.decoder(), 0
	if d == nil || d.PeekKind() != '{' && d.PeekKind() != '[' {
		return Answer{}, false
	}
	for key := range keys(d) {
		if count++; count > MaxMembers {
			return Answer{Status: TooManyMembers}, true
		}
		outline.Text = append(append(outline.Text, jsontext.Pointer("").AppendToken(key)...), '\n')
	}
	return outline, true
}

func (t *Text) value(pointer jsontext.Pointer) Answer {
	if _, known := t.values[pointer]; !known && !t.findValues(pointer) {
		return Answer{Status: NotJSON}
	}
	if s := t.values[pointer]; s.to > 0 {
		return t.show(s)
	}
	return t.show()
}

// findValues looks for a pointer and for the expected ones. It reports false if the text is no JSON.
func (t *Text) findValues(pointer jsontext.Pointer) bool {
	d := t.decoder()
	if d == nil {
		return false
	}
	t.values = map[jsontext.Pointer]span{pointer: {}}
	for _, question := range t.expected {
		if kind, text := question.Split(); kind == readgate.Pointer {
			t.values[jsontext.Pointer(text)] = span{}
		}
	}
	t.walk(d, slices.Collect(maps.Keys(t.values)), 0)
	return true
}

// walk reads the decoder's next value, and notes where some pointers end. Their first bytes, up to an offset, lead to that value.
func (t *Text) walk(d *jsontext.Decoder, pointers []jsontext.Pointer, offset int) {
	rest := t.content[t.start+int(d.InputOffset()):]
	from := len(t.content) - len(bytes.TrimLeft(rest, ":, \t\r\n"))
	byStep := map[jsontext.Pointer][]jsontext.Pointer{}
	for _, pointer := range pointers {
		if len(pointer) > offset {
			token, _, _ := strings.Cut(string(pointer[offset+1:]), "/")
			step := pointer[offset : offset+1+len(token)]
			byStep[step] = append(byStep[step], pointer)
		}
	}
	if kind := d.PeekKind(); len(byStep) > 0 && (kind == '{' || kind == '[') {
		for key := range keys(d) {
			if step := jsontext.Pointer("").AppendToken(key); byStep[step] != nil {
				t.walk(d, byStep[step], offset+len(step))
			}
		}
		_, _ = d.ReadToken() // its end; the text is valid
	} else {
		_, _ = d.ReadValue()
	}
	t.values[pointers[0][:offset]] = span{from, t.start + int(d.InputOffset())}
}

// enter moves the decoder to a member of its next value, and reports whether there is one.
func enter(d *jsontext.Decoder, token string) bool {
	for key := range keys(d) {
		if key == token {
			return true
		}
	}
	return false
}

// next returns the span of the decoder's next value.
func (t *Text) next(d *jsontext.Decoder) span {
	value, _ := d.ReadValue()
	end := t.start + int(d.InputOffset())
	return span{end - len(value), end}
}
