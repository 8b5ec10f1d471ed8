package part

import (
	"bytes"
	"errors"
	"io"
	"iter"
	"strconv"
	"strings"

	"github.com/goccy/go-json/jsontext"

	"readgate"
)

// readJSON has read go through the text's one value. It reports whether there is just that, and no object in it has a key twice.
// The same pass finds that out, so read must bear with a decoder that fails.
func (t *Text) readJSON(read func(*jsontext.Decoder)) bool {
	if t.notJSON {
		return false
	}
	// It reads the buffer in place, and need not look for repeated keys again.
	d := jsontext.NewDecoder(bytes.NewBuffer(t.content[t.start:]), jsontext.AllowDuplicateNames(t.isJSON))
	read(d)
	whole := d.InputOffset() > 0 && d.StackDepth() == 0
	_, err := d.ReadToken()
	t.isJSON = whole && errors.Is(err, io.EOF)
	t.notJSON = !t.isJSON
	return t.isJSON
}

// validJSON is readJSON for a caller that wants nothing from the text.
func (t *Text) validJSON() bool {
	return t.isJSON || t.readJSON(func(d *jsontext.Decoder) { _, _ = d.ReadValue() })
}

// keys enters the decoder's next value, and yields each key or index in it, with the decoder before that member's value.
// The caller reads all of that value, or none.
func keys(d *jsontext.Decoder) iter.Seq[string] {
	return func(yield func(string) bool) {
		open, _ := d.ReadToken()
		kind := open.Kind()
		for i := 0; (kind == '{' || kind == '[') && d.PeekKind() != '}' && d.PeekKind() != ']'; i++ {
			var key string
			if kind == '{' {
				name, _ := d.ReadToken()
				key = name.String()
			} else {
				key = strconv.Itoa(i)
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
	count := 0
	valid := t.readJSON(func(d *jsontext.Decoder) {
		if ok = d.PeekKind() == '{' || d.PeekKind() == '['; !ok {
			_, _ = d.ReadValue()
			return
		}
		for key := range keys(d) {
			if count++; count <= MaxMembers {
				outline.Text = append(append(outline.Text, jsontext.Pointer("").AppendToken(key)...), '\n')
			}
		}
		_, _ = d.ReadToken() // its end
	})
	if count > MaxMembers {
		outline = Answer{Status: TooManyMembers}
	}
	return outline, ok && valid
}

func (t *Text) value(pointer jsontext.Pointer) Answer {
	if _, known := t.spans[pointer]; !known && !t.findValues(pointer) {
		return Answer{Status: NotJSON}
	}
	if s := t.spans[pointer]; s.to > 0 {
		return t.show(s)
	}
	return t.show()
}

// values has where the JSON values are that have been looked for, or passed on the way. An absent one's span is empty.
type values struct {
	spans map[jsontext.Pointer]span
	bytes int // about the memory that those take
	// passed is set once a text is walked again. More questions are then likely, so a walk notes all the members that it passes.
	passed bool
}

func (v *values) note(pointer jsontext.Pointer, s span) {
	const entryBytes = 48
	if _, known := v.spans[pointer]; !known {
		v.bytes += entryBytes + len(pointer)
	}
	v.spans[jsontext.Pointer(strings.Clone(string(pointer)))] = s // it may outlive its request
}

// findValues looks for a pointer and for the expected ones. It reports false if the text is no JSON.
func (t *Text) findValues(pointer jsontext.Pointer) bool {
	const slackBytes = 64 << 10
	if t.spans == nil || t.bytes > 2*len(t.content)+slackBytes {
		t.values = values{spans: map[jsontext.Pointer]span{}}
	} else {
		t.passed = true
	}
	outer := pointer.Parent()
	for outer != "" && t.spans[outer].to == 0 {
		outer = outer.Parent()
	}
	wanted := []jsontext.Pointer{pointer}
	for _, question := range t.expected {
		kind, text := question.Split()
		if _, known := t.spans[jsontext.Pointer(text)]; kind == readgate.Pointer && !known && outer.Contains(jsontext.Pointer(text)) {
			wanted = append(wanted, jsontext.Pointer(text))
		}
	}
	for _, pointer := range wanted {
		t.note(pointer, span{})
	}
	if s := t.spans[outer]; outer != "" {
		t.walk(jsontext.NewDecoder(bytes.NewBuffer(t.content[s.from:s.to]), jsontext.AllowDuplicateNames(true)), s.from, wanted, len(outer))
	} else if !t.readJSON(func(d *jsontext.Decoder) { t.walk(d, t.start, wanted, 0) }) {
		t.values = values{}
	}
	return t.isJSON
}

// walk reads the next value of a decoder that began at some place in the text, and notes where some pointers end.
// Their first bytes, up to an offset, lead to that value.
func (t *Text) walk(d *jsontext.Decoder, began int, pointers []jsontext.Pointer, offset int) {
	rest := t.content[began+int(d.InputOffset()):]
	from := len(t.content) - len(bytes.TrimLeft(rest, ":, \t\r\n"))
	byKey := map[string][]jsontext.Pointer{}
	for _, pointer := range pointers {
		if len(pointer) > offset {
			token, _, _ := strings.Cut(string(pointer[offset+1:]), "/")
			key := pointer[offset : offset+1+len(token)].LastToken()
			byKey[key] = append(byKey[key], pointer)
		}
	}
	if kind := d.PeekKind(); len(byKey) > 0 && (kind == '{' || kind == '[') {
		for key := range keys(d) {
			if next := byKey[key]; next != nil {
				step, _, _ := strings.Cut(string(next[0][offset+1:]), "/")
				t.walk(d, began, next, offset+1+len(step))
			} else if t.passed && t.bytes+offset < len(t.content) {
				member := pointers[0][:offset].AppendToken(key)
				t.walk(d, began, []jsontext.Pointer{member}, len(member))
			}
		}
		_, _ = d.ReadToken() // its end
	} else {
		_, _ = d.ReadValue()
	}
	t.note(pointers[0][:offset], span{from, began + int(d.InputOffset())})
}
