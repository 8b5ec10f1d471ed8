package patch

import (
	"slices"

	"github.com/goccy/go-json/jsontext"
)

// Clashes reports whether the patch throws away a change that its author has not seen. It takes three texts that Apply would take: the one that the author read,
// a newer one, and the result of patching that. A comparison that is over a limit counts as a clash.
func (p *Patch) Clashes(read, newer, patched []byte) bool {
	var c comparison
	for i, text := range [][]byte{read, newer, patched} {
		start, end := valueIn(text)
		c[i].root.text = text[start:end]
	}
	if p.merge != nil {
		return c.mergeClashes("", &value{text: p.merge}) || c.overLimit()
	}
	return c.operationsClash(p.operations) || c.overLimit()
}

// A comparison has the document as it was read, as it was before the patch, and as it is after it.
type comparison [3]document

// operationsClash makes each operation on both the document that was read and the newer one. A move or a copy thus
// takes their differences along, and a later operation meets them under their new paths.
func (c *comparison) operationsClash(operations []operation) bool {
	var untraced []jsontext.Pointer // where values went by operations that fit only the newer document
	for _, o := range operations {
		if o.Op == "test" {
			continue
		}
		if slices.ContainsFunc(untraced, func(p jsontext.Pointer) bool { return overlap(p, *o.Path) || overlap(p, *o.From) }) {
			return true
		}
		before := c.at(1, *o.Path)
		changed := c.differ(c.at(0, *o.Path), before)
		if changed && before != nil {
			before = &member{value: value{text: before.appendTo(nil)}} // the operation works in place
		}
		if c[1].apply(&o) != nil || changed && c.differ(before, c.at(1, *o.Path)) || c.overLimit() {
			return true
		}
		// An operation that only repeats a change leaves the difference, for later ones to meet.
		if !changed && c[0].apply(&o) != nil && *o.From != *o.Path && c.at(1, *o.Path) != nil {
			untraced = append(untraced, *o.Path)
		}
	}
	return false
}

func overlap(a, b jsontext.Pointer) bool { return a.Contains(b) || b.Contains(a) }

// clashesAt reports whether a value has changed since it was read, and the patch has changed it again.
func (c *comparison) clashesAt(pointer jsontext.Pointer) bool {
	newer := c.at(1, pointer)
	return c.differ(c.at(0, pointer), newer) && c.differ(newer, c.at(2, pointer))
}

// at returns a member of one of the documents. It returns nil if there is none, or the comparison is over a limit.
func (c *comparison) at(document int, pointer jsontext.Pointer) *member {
	at, _ := c[document].find(pointer, false)
	return at.member
}

func (c *comparison) overLimit() bool {
	return slices.ContainsFunc(c[:], func(d document) bool { return d.opened > maxOpened || d.passed > maxPassed })
}

func (c *comparison) differ(a, b *member) bool {
	if a == nil || b == nil {
		return a != b
	}
	same, err := c[1].equal(&a.value, &b.value)
	return !same || err != nil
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
