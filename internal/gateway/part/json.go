package part

import (
	"bytes"
	"iter"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// decoder returns nil unless the text is one JSON value, in which no object has a key twice.
func (t *Text) decoder() *jsontext.Decoder {
	source := t.content[t.start:]
	if !jsontext.Value(source).IsValid() {
		return nil
	}
	return jsontext.NewDecoder(bytes.NewBuffer(source)) // which it reads in place
}

// keys enters the decoder's next value, and yields each key or index in it, with the decoder before that member's value.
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
			if !yield(key) || d.SkipValue() != nil {
				return
			}
		}
	}
}

// members returns the pointer of each top-level member, if the text is a JSON object or array.
func (t *Text) members() (outline []byte, ok bool) {
	d := t.decoder()
	if d == nil || d.PeekKind() != '{' && d.PeekKind() != '[' {
		return nil, false
	}
	for key := range keys(d) {
		outline = append(append(outline, jsontext.Pointer("").AppendToken(key)...), '\n')
	}
	return outline, true
}

func (t *Text) value(pointer jsontext.Pointer) Answer {
	d := t.decoder()
	if d == nil {
		return Answer{Status: NotJSON}
	}
	for token := range pointer.Tokens() {
		if !enter(d, token) {
			return t.show()
		}
	}
	return t.show(t.next(d))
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
