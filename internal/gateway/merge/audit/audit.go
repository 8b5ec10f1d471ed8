// Package audit checks the result of a merge before it is stored: that it is the current text with exactly the PUT's changes.
//
// It shares no code with the merge, and knows nothing of keys, ids or plans. It reads each of the four texts
// as a row of facts, and counts and compares those. It never pairs one fact with another that differs from it.
package audit

import (
	"bytes"
	"slices"
)

// A Kind is a kind of document.
type Kind uint8

// The kinds are those of docs/merges.md.
const (
	Log Kind = iota
	List
	Sections
	Numbers
)

// A Stamp is where a text has a value whose last writer wins.
type Stamp struct {
	Label    string
	From, To int
}

// A Text may be shared between goroutines.
type Text struct {
	kind Kind
	// facts stand for its lines or entries, each with what it lies under.
	facts   []uint64
	parents []uint64 // of each, in a log
	sorts   []sort   // likewise
	breaks  int      // how many of its lines a blank one follows
	value   any      // in place of those, for Numbers
	stamps  map[string]string
}

// Read returns the text of some content. Its stamps are in order.
func Read(kind Kind, content []byte, stamps []Stamp) *Text {
	t := &Text{kind: kind, stamps: map[string]string{}}
	for _, s := range slices.Backward(stamps) {
		t.stamps[s.Label] = string(content[s.From:s.To])
		content = slices.Concat(content[:s.From], []byte("0"), content[s.To:])
	}
	content = bytes.TrimPrefix(content, []byte("\ufeff"))
	isJSON := false
	switch kind {
	case Numbers:
		t.value = decode(content)
		return t
	case List:
		t.facts, isJSON = jsonFacts(content)
	}
	if !isJSON {
		t.readLines(content)
	}
	return t
}

// Merged reports whether a result is the current text with the change from a base to a sent text, and with no other.
func Merged(base, sent, current, result *Text) bool {
	for label, value := range sent.stamps {
		if value == base.stamps[label] {
			value = current.stamps[label]
		}
		if result.stamps[label] != value {
			return false
		}
	}
	if base.kind == Numbers {
		return added(base.value, sent.value, current.value, result.value)
	} else if base.kind == Log && (!keepsParents(base, sent, current) || result.breaks < current.breaks+sent.breaks-base.breaks) {
		return false
	}
	s := squareOf([4][]uint64{base.facts, sent.facts, current.facts, result.facts})
	return s.addsUp() && s.keepsMoves() && s.keepsPlaces(mine) && s.keepsPlaces(theirs) && s.keepsSides() && s.keepsRepeats()
}
