package merge

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/goccy/go-json/jsontext"
	"github.com/zeebo/xxh3"
)

// idsOf returns the ids that a span mentions, each once, and its own first. That of a member of JSON is its name.
func (t *Text) idsOf(s *span) (ids []uint64) {
	if t.ID != nil && (!s.stamp || !s.frame && t.Kind != Log) {
		ids = t.idsInSpan(s)
	}
	if s.member != 0 {
		return append([]uint64{s.member}, ids...)
	}
	return ids
}

// longEntryBytes is the length from which a text keeps an entry's ids. One merge asks for them several times, and they may be a million.
const longEntryBytes = 4 << 10

func (t *Text) idsInSpan(s *span) []uint64 {
	if s.end-s.start < longEntryBytes {
		return t.idsIn(t.textOf(s))
	}
	ids, found := t.longIDs.Load(s.start)
	if !found {
		ids, _ = t.longIDs.LoadOrStore(s.start, t.idsIn(t.textOf(s)))
	}
	return ids.([]uint64)
}

// ownID returns 0 if a span has none.
func (t *Text) ownID(s *span) uint64 {
	if ids := t.idsOf(s); len(ids) > 0 {
		return ids[0]
	}
	return 0
}

// mentioned are the ids in the text with some hash.
type mentioned struct {
	hash uint64
	ids  []uint64
}

const maxRemembered = 16

// idsIn is findIDs, and remembers them, since each merge looks at all the entries that others have lately changed.
func (d *Declaration) idsIn(text []byte) []uint64 {
	hash := xxh3.Hash(text)
	slot := &d.mentioned[hash%uint64(len(d.mentioned))]
	found := slot.Load()
	if found == nil || found.hash != hash {
		if found = (&mentioned{hash, d.findIDs(text)}); len(found.ids) <= maxRemembered {
			slot.Store(found)
		}
	}
	return found.ids
}

var idLabel = regexp.MustCompile(`(?i)(?:^|[^\w-])id["'*]*\s*[:=][\s"'*]*\w*$`)

// findIDs returns the ids in an entry, however that is spaced, quoted or escaped. Its own is the first, unless that is some field's value and another is labelled "id".
// Version 9 knows an id only by its very bytes, so those are returned too.
func (d *Declaration) findIDs(text []byte) []uint64 {
	var own, ids, spelled []uint64
	for i, spelling := range spellings(text) {
		for _, at := range d.ID.FindAllIndex(spelling, -1) {
			match := spelling[at[0]:at[1]]
			if ids = append(ids, d.idOf(match)); i == 0 {
				spelled = append(spelled, xxh3.Hash(match))
			}
			if own == nil && (len(ids) == 1 && !bytes.ContainsAny(spelling[:at[0]], ":=") || idLabel.Match(spelling[max(0, at[0]-12):at[1]])) {
				own = []uint64{d.idOf(match)}
			}
		}
	}
	seen := map[uint64]bool{}
	return slices.Clone(slices.DeleteFunc(slices.Concat(own, ids, spelled), func(id uint64) (again bool) {
		again, seen[id] = seen[id], true
		return again
	}))
}

func (d *Declaration) idOf(match []byte) uint64 {
	if strings.Contains(d.ID.String(), "(?i") {
		match = bytes.ToUpper(match)
	}
	return xxh3.Hash(slices.DeleteFunc(bytes.Clone(match), func(c byte) bool { return strings.IndexByte(" \t\r\n\"'", c) >= 0 }))
}

// spellings returns an entry, and the same as the tools that lay out JSON or tables write it. A pattern may fit only one of them.
func spellings(text []byte) [][]byte {
	all := [][]byte{text}
	switch text[0] {
	case '|':
		bare := appendUnpadded(nil, trim(text))
		all = append(all, bare, trim(bytes.ReplaceAll(bare, []byte("|"), []byte(" | "))))
	case '{', '[', '"':
		if text[0] == '"' && !jsontext.Value(text).IsValid() { // a member
			text = slices.Concat([]byte("{"), text, []byte("}"))
		}
		for _, spaced := range []bool{false, true} {
			if respelled, err := jsontext.AppendFormat(nil, text, jsontext.SpaceAfterColon(spaced), jsontext.SpaceAfterComma(spaced)); err == nil {
				all = append(all, respelled)
			}
		}
	}
	return slices.CompactFunc(all, bytes.Equal)
}
