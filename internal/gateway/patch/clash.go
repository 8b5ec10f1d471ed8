package patch

import (
	"errors"

	"github.com/go-json-experiment/json/jsontext"
)

// Clashes reports whether the patch throws away a change that its author has not seen. It takes three texts that Apply would take: the one that the author read,
// a newer one, and the result of patching that. A comparison that is over a limit counts as a clash.
func (p *Patch) Clashes(read, newer, patched []byte) bool {
	var c comparison
	for i, text := range [][]byte{read, newer, patched} {
		start, end := valueIn(text)
		c[i].root.text = text[start:end]
	}
	for _, o := range p.operations {
		if o.Op != "test" && c.clashesAt(*o.Path) {
			return true
		}
	}
	return p.merge != nil && c.mergeClashes("", &value{text: p.merge})
}

// A comparison has the document as it was read, as it was before the patch, and as it is after it.
type comparison [3]document

// clashesAt reports whether a value has changed since it was read, and the patch has changed it again.
func (c *comparison) clashesAt(pointer jsontext.Pointer) bool {
	var found [3]*member
	for i := range c {
		at, err := c[i].find(pointer, false)
		if errors.Is(err, ErrTooLarge) {
			return true
		}
		found[i] = at.member
	}
	differ := func(a, b *member) bool {
		if a == nil || b == nil {
			return a != b
		}
		same, err := c[1].equal(&a.value, &b.value)
		return !same || err != nil
	}
	return differ(found[0], found[1]) && differ(found[1], found[2])
}

// mergeClashes looks at each value that a merge replaces or removes. An object that it merges into keeps its other members.
func (c *comparison) mergeClashes(pointer jsontext.Pointer, patch *value) bool {
	if at, err := c[1].find(pointer, false); err != nil || at.kind() != '{' || patch.kind() != '{' {
		return c.clashesAt(pointer)
	} else if c[1].open(patch) != nil {
		return true
	}
	for _, m := range patch.members {
		if c.mergeClashes(pointer.AppendToken(string(m.name)), &m.value) {
			return true
		}
	}
	return false
}
