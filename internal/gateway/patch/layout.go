package patch

// This file decides the white space of what a patch adds and removes.

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/goccy/go-json/jsontext"

	"readgate"
)

// maxAdded bounds the text that a patch makes. Each copy could double a document, and indentation can be far longer than its value.
const maxAdded = 2 * readgate.MaxShardBytes

var errTooMuchAdded = fmt.Errorf("%w of %d bytes added, moved and copied", ErrTooLarge, maxAdded)

// A style is how a document is laid out, going by its start.
type style struct {
	lineBreak, unit []byte // nil if it is on one line; unit is one level of indentation
	spaced          bool   // after colons and commas
}

func styleOf(text []byte) (s style) {
	if first, rest, several := bytes.Cut(text, []byte("\n")); several {
		s.lineBreak = text[len(bytes.TrimSuffix(first, []byte("\r"))) : len(first)+1]
		rest = bytes.TrimLeft(rest, "\r\n")
		s.unit = rest[:len(rest)-len(bytes.TrimLeft(rest, " \t"))]
	}
	_, rest, ok := bytes.Cut(text, []byte(`":`))
	if !ok {
		_, rest, _ = bytes.Cut(text, []byte(","))
	}
	s.spaced = len(rest) > len(bytes.TrimLeft(rest, space))
	return s
}

func breaksLine(text []byte) bool { return bytes.IndexByte(text, '\n') >= 0 }

// indent returns that of the line on which the member starts.
func (p place) indent() []byte {
	if i := bytes.LastIndexAny(p.before, "\r\n"); i >= 0 {
		return p.before[i+1:]
	}
	return p.outer
}

// makeRoom returns the place for an added value: a new member, unless an object has one of that name.
func (d *document) makeRoom(at place) place {
	v := at.parent
	if v == nil || v.kind() == '{' && at.member != nil {
		return at
	}
	var gap []byte
	if d.spaced {
		gap = []byte(" ")
	}
	m := &member{before: gap}
	if v.kind() == '{' {
		quoted, _ := jsontext.AppendQuote(nil, at.key) // it comes from valid JSON
		m.name, m.label = at.key, slices.Concat(quoted, []byte(":"), gap)
	}
	switch n := len(v.members); {
	case n == 0 && d.lineBreak != nil:
		m.before, v.closing = slices.Concat(d.lineBreak, at.outer, d.unit), slices.Concat(d.lineBreak, at.outer)
	case n == 0:
		m.before = v.closing
	case breaksLine(v.members[n-1].before):
		m.before = slices.Concat(d.lineBreak, place{member: v.members[n-1]}.indent())
	case n > 1:
		m.before = v.members[n-1].before
	}
	d.added += len(m.before) + len(m.label) + len(",")
	if at.index == 0 && len(v.members) > 0 {
		m.before, v.members[0].before = v.members[0].before, m.before
	}
	at.member, v.members = m, slices.Insert(v.members, at.index, m)
	return at
}

// drop removes some members. The space after the opening bracket stays, unless nothing is left.
func (v *value) drop(unwanted func(*member) bool) {
	if !slices.ContainsFunc(v.members, unwanted) {
		return
	}
	opening := v.members[0].before
	if v.members = slices.DeleteFunc(v.members, unwanted); len(v.members) == 0 {
		v.closing = nil
	} else {
		v.members[0].before = opening
	}
}

// wantsLines reports whether a value at the place should have a line for each member. It goes by the value that is there, or else by an item beside it.
func (d *document) wantsLines(at place) bool {
	model := &at.value
	if v := at.parent; model.text == nil && v.kind() == '[' && len(v.members) > 1 {
		if model = &v.members[1].value; at.index > 0 {
			model = &v.members[at.index-1].value
		}
	}
	if model.nests() && len(model.text) > len("{}") {
		return breaksLine(model.text)
	}
	return breaksLine(at.before)
}

// set gives the member a value from the patch.
func (d *document) set(at place, text []byte) error {
	if err := d.pass(len(at.text) + len(at.before) + len(at.outer) + len(d.unit)); err != nil {
		return err
	}
	options := []jsontext.Options{
		jsontext.PreserveRawStrings(true), jsontext.AllowDuplicateNames(true), jsontext.SpaceAfterColon(d.spaced), jsontext.SpaceAfterComma(d.spaced),
	}
	switch v := (value{text: text}); {
	case !v.nests():
		return d.setText(at, text)
	case !at.isOpen && sameTokens(at.text, text): // a merge patch often repeats what it does not change
		return nil
	case d.wantsLines(at):
		options = append(options, jsontext.SpaceAfterComma(false), jsontext.WithIndentPrefix(string(at.indent())), jsontext.WithIndent(string(d.unit)))
	}
	var out bytes.Buffer
	dec, enc := decoderOf(text), jsontext.NewEncoder(&out, options...)
	for token, err := dec.ReadToken(); err == nil; token, err = dec.ReadToken() { // one at a time, so that it can stop
		if enc.WriteToken(token) != nil || d.added+int(enc.OutputOffset()) > maxAdded {
			return errTooMuchAdded
		}
	}
	return d.setText(at, bytes.ReplaceAll(bytes.Trim(out.Bytes(), space), []byte("\n"), d.lineBreak))
}

// setAsItWas gives the member a value from elsewhere in the document, where it had some indentation.
func (d *document) setAsItWas(at place, text, indent []byte) error {
	lineBreak := []byte("\n")
	if bytes.Count(text, lineBreak)*len(at.indent()) > maxAdded {
		return errTooMuchAdded
	}
	return d.setText(at, bytes.ReplaceAll(text, slices.Concat(lineBreak, indent), slices.Concat(lineBreak, at.indent())))
}

func (d *document) setText(at place, text []byte) error {
	if d.added += len(text); d.added > maxAdded {
		return errTooMuchAdded
	}
	at.value = value{text: text}
	return nil
}

// sameTokens reports whether two values differ in nothing but white space and the escapes in their strings.
func sameTokens(a, b []byte) bool {
	for first, second := decoderOf(a), decoderOf(b); ; {
		x, errX := first.ReadToken()
		y, errY := second.ReadToken()
		if errX != nil || errY != nil {
			return errX != nil && errY != nil
		} else if x.Kind() != y.Kind() || x.String() != y.String() {
			return false
		}
	}
}
