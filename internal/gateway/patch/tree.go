package patch

// A document is a tree of slices of its text. Only the objects and arrays on a patch's paths are taken apart.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/goccy/go-json/jsontext"
)

// maxOpened bounds the members of all the objects and arrays that one patch takes apart. Each takes about 200 bytes.
const maxOpened = 250_000

// maxPassed bounds the work of a patch, in bytes of text that it goes through. Each level and each operation may go through the same text again.
// That much takes under a second. A look at a member counts as bytesPerLook.
const maxPassed, bytesPerLook = 64 << 20, 4

var (
	errTooMuchWork = fmt.Errorf("%w of work, with so many operations or levels in so large a value", ErrTooLarge)
	errTooDeep     = fmt.Errorf("%w of 10000 levels in the result", ErrTooLarge) // which is the decoder's
)

const space = " \t\r\n"

type document struct {
	keepsLists bool // see Patch.Guessed
	root       member
	style
	cost
	// isFresh is set for an object that a merge patch adds. It is laid out once it is whole.
	isFresh bool
}

// A cost is what a patch has used so far.
type cost struct {
	opened int // members
	added  int // bytes
	passed int // bytes
}

func (c *cost) pass(bytes int) error {
	if c.passed += bytes; c.passed > maxPassed {
		return errTooMuchWork
	}
	return nil
}

// A value is its text, until it is opened. Then the members stand for all but its brackets.
type value struct {
	text    []byte // nil for one that is yet to be set
	isOpen  bool
	members []*member
	closing []byte // the white space after the last member
}

// A member of an object or an array is written as before, label, value, after.
type member struct {
	before, after []byte // white space
	label         []byte // the name as it is written, with its colon and the space around that
	name          []byte
	value
}

func (v *value) kind() jsontext.Kind { return jsontext.Value(v.text).Kind() }

func (v *value) nests() bool { return v.kind() == '{' || v.kind() == '[' }

func (v *value) appendTo(out []byte) []byte {
	if !v.isOpen {
		return append(out, v.text...)
	}
	out = append(out, v.text[0])
	for i, m := range v.members {
		if i > 0 {
			out = append(out, ',')
		}
		out = append(m.appendTo(append(append(out, m.before...), m.label...)), m.after...)
	}
	return append(append(out, v.closing...), v.text[len(v.text)-1])
}

// open takes an object or an array apart, unless that has been done.
func (d *document) open(v *value) error {
	if v.isOpen || !v.nests() {
		return nil
	} else if err := d.pass(len(v.text)); err != nil {
		return err
	}
	dec := decoderOf(v.text)
	next := func() (from, to int) {
		text, _ := dec.ReadValue()
		return int(dec.InputOffset()) - len(text), int(dec.InputOffset())
	}
	_, _ = dec.ReadToken()
	end := 1
	for dec.PeekKind() != '}' && dec.PeekKind() != ']' {
		if d.opened++; d.opened > maxOpened {
			return fmt.Errorf("%w of %d members in the objects and arrays on its paths", ErrTooLarge, maxOpened)
		}
		from, to := next()
		m := &member{before: v.text[end:from]}
		if len(v.members) > 0 {
			v.members[len(v.members)-1].after, m.before, _ = bytes.Cut(m.before, []byte(","))
		}
		if labelFrom := from; v.kind() == '{' {
			m.name = unquote(v.text[from:to])
			from, to = next()
			m.label = v.text[labelFrom:from]
		}
		if from == to { // the text was valid, but earlier operations have put one deep value into another
			return errTooDeep
		}
		m.text, end, v.members = v.text[from:to], to, append(v.members, m)
	}
	v.isOpen, v.closing = true, v.text[end:len(v.text)-1]
	return nil
}

// decoderOf reads valid JSON in place.
func decoderOf(text []byte) *jsontext.Decoder {
	return jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
}

func unquote(quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	text, _ := jsontext.AppendUnquote(nil, quoted) // it is valid
	return text
}

// A place is where a member is, or where a new one would go.
type place struct {
	*member        // nil if there is none yet
	parent  *value // nil for the root
	index   int
	key     []byte
	// outer is the indentation of the line on which the parent starts.
	outer []byte
}

func (d *document) top() place { return place{member: &d.root} }

func (p place) inner(index int, key []byte) place {
	in := place{parent: &p.value, index: index, key: key, outer: p.indent()}
	if index < len(p.members) {
		in.member = p.members[index]
	}
	return in
}

// find follows a pointer. Its last step may lead to no member only if one is to be added.
func (d *document) find(pointer jsontext.Pointer, toAdd bool) (place, error) {
	at, passed := d.top(), jsontext.Pointer("")
	absent := func() (place, error) { return place{}, fmt.Errorf("there is nothing at %.200q", passed) }
	for step := range pointer.Tokens() {
		if at.member == nil {
			return absent()
		} else if !at.nests() {
			return place{}, fmt.Errorf("the value at %.200q is no object or array", passed)
		} else if err := d.open(&at.value); err != nil {
			return place{}, err
		}
		index, looks := len(at.members), 0
		if at.kind() == '{' {
			if i := slices.IndexFunc(at.members, func(m *member) bool { return string(m.name) == step }); i >= 0 {
				index = i
			}
			looks = index
		} else if step != "-" {
			if index = indexOf(step); index < 0 || index > len(at.members) {
				return place{}, fmt.Errorf("the array at %.200q has %d items, counted from 0", passed, len(at.members))
			}
		}
		if err := d.pass(looks*bytesPerLook + len(at.before)); err != nil {
			return place{}, err
		}
		at, passed = at.inner(index, []byte(step)), passed.AppendToken(step)
	}
	if at.member == nil && !toAdd {
		return absent()
	}
	return at, nil
}

// indexOf returns the array index that a step of a pointer is, or a negative number.
func indexOf(step string) int {
	if index, err := strconv.Atoi(step); err == nil && strconv.Itoa(index) == step {
		return index
	}
	return -1
}

func (d *document) remove(p place) error {
	if p.parent == nil {
		return errors.New("it would leave no document")
	}
	p.parent.drop(func(m *member) bool { return m == p.member })
	return d.pass(len(p.parent.members) * bytesPerLook)
}

// equal compares as a test does. Integers must have the same digits, however many; other numbers are compared as floats.
func (d *document) equal(a, b *value) (bool, error) {
	switch {
	case a.kind() != b.kind():
		return false, nil
	case !a.nests() && d.pass(len(a.text)) != nil:
		return false, errTooMuchWork
	case a.kind() == '"':
		return bytes.Equal(unquote(a.text), unquote(b.text)), nil
	case a.kind() == '0':
		x, errX := strconv.ParseFloat(string(a.text), 64)
		y, errY := strconv.ParseFloat(string(b.text), 64)
		integers := !bytes.ContainsAny(a.text, ".eE") && !bytes.ContainsAny(b.text, ".eE")
		return bytes.Equal(a.text, b.text) || errX == nil && errY == nil && x == y && (!integers || x == 0), nil
	}
	if err := cmp.Or(d.open(a), d.open(b)); err != nil || len(a.members) != len(b.members) {
		return false, err
	}
	byName := func(m, n *member) int { return bytes.Compare(m.name, n.name) } // an array's items have none, and keep their order
	theirs := slices.SortedStableFunc(slices.Values(b.members), byName)
	for i, m := range slices.SortedStableFunc(slices.Values(a.members), byName) {
		if same, err := d.equal(&m.value, &theirs[i].value); !same || byName(m, theirs[i]) != 0 {
			return false, err
		}
	}
	return true, nil
}
