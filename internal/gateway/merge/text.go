package merge

import (
	"bytes"
	"slices"
	"sync"
	"unicode/utf8"

	"readgate/internal/gateway/merge/audit"
)

// A Text is one content of a declared shard. It is parsed when that is first needed, and may be shared between goroutines.
type Text struct {
	*Declaration
	content []byte

	parsing  sync.Once
	format   format
	spans    []span // which follow each other from top without a gap
	top      int
	table    []int32   // see index
	frame    uint64    // stands for the whole frame, in its order
	headings []heading // of lines
	isObject bool      // of JSON, whose members have no order
	stamps   []stamp
	fixed    []float64 // the numbers of the frame, under Numbers
	like     *Text     // see Following
	items    int       // its lines, or what measureJSON counts
	tooLarge bool      // so it is unfit

	longIDs  sync.Map // by the start of their span
	weighing sync.Once
	weight   int
	counting sync.Once
	keys     map[uint64]int // see times
	auditing sync.Once
	audited  *audit.Text
}

type format uint8

const (
	unfit format = iota // nothing is merged from or into it
	lines
	jsonValue
)

// A span is the place of an entry, or of a piece of the frame, which is all other text.
type span struct {
	// It begins at lead with what only separates it from the one before: blank lines, or JSON's comma and white space.
	lead, start, end int
	// exact stands for all of it that can have a meaning, and for what it lies under. Only spans that share it are the same.
	exact uint64
	// key leaves out its marker and white space too, so it finds an entry and never shows that one is unchanged.
	// Sessions store keys, and nodes send them to the dealer, so they must stay as in version 9.
	key uint64
	// head is its key, or that of a section's heading, and under stands for the heading, label or member that it lies under.
	head, under  uint64
	nth, repeats int32 // see place; the first of some that are the same counts the others
	frame        bool
	stamp        bool // it has a stamp's value in it
	code         bool // it is frame, in a fenced block

	// The rest is for JSON.
	opens, closes bool   // it ends with an opening bracket, or is a closing one
	member        uint64 // stands for a member's name, which is its id
	digits        int    // where an integer begins, under Numbers
	value         int64
}

const byteOrderMark = "\ufeff"

// Parse returns the text of some content, which must not change afterwards.
func (d *Declaration) Parse(content []byte) *Text { return &Text{Declaration: d, content: content} }

// Following tells a text that has yet to be used of another from which it differs little, so that it is parsed sooner. It returns the first.
func (t *Text) Following(like *Text) *Text {
	t.like = like
	return t
}

// Content returns the text's bytes.
func (t *Text) Content() []byte { return t.content }

func (t *Text) parsed() *Text {
	t.parsing.Do(func() {
		t.top = len(t.content) - len(bytes.TrimPrefix(t.content, []byte(byteOrderMark)))
		switch {
		case !isText(t.content):
		case (t.Kind == Numbers || t.Kind == List) && t.parseJSON():
		case t.Kind != Numbers:
			if t.items = t.countLines(); t.items > maxItems {
				t.tooLarge = true
				break
			}
			t.format = lines
			t.parseLines()
			t.findLineStamps()
			t.digestLines()
		}
		t.index()
		t.like = nil
	})
	return t
}

// isText is false for other charsets, whose bytes a merge could mix with UTF-8.
func isText(content []byte) bool { return utf8.Valid(content) && bytes.IndexByte(content, 0) < 0 }

func (t *Text) sameFormat(other *Text) bool {
	return t.parsed().format != unfit && t.format == other.parsed().format
}

// differs reports whether another text has other bytes.
func (t *Text) differs(other *Text) bool { return !bytes.Equal(t.content, other.content) }

// extends reports whether the text is another's very bytes, with whole lines after them. It needs no parsing.
func (t *Text) extends(other *Text) bool {
	return bytes.HasSuffix(other.content, []byte("\n")) && bytes.HasPrefix(t.content, other.content) && isText(t.content) && !t.stamped(t.content[len(other.content):])
}

func (t *Text) stamped(text []byte) bool {
	return t.Stamp != "" && bytes.Contains(text, []byte(t.Stamp))
}

func (t *Text) textOf(s *span) []byte { return t.content[s.start:s.end] }
func (t *Text) leadOf(s *span) []byte { return t.content[s.lead:s.start] }

// An Entry stands for an entry of a text, or a piece of its frame. A session can keep it without the text.
type Entry struct {
	Key   uint64
	IDs   []uint64
	Frame bool
}

func (t *Text) entryOf(s *span) Entry {
	return Entry{Key: s.key, IDs: t.idsOf(s), Frame: s.frame}
}

// A Change is the entries by which two texts differ. Their order is no part of it, and nor are the values under Numbers.
type Change struct{ Removed, Added []Entry }

// Between returns the change from one text to another. A nil text is a shard that does not exist.
func Between(from, to *Text) (c Change) {
	for s := range from.beyond(to) {
		c.Removed = append(c.Removed, from.entryOf(s))
	}
	for s := range to.beyond(from) {
		c.Added = append(c.Added, to.entryOf(s))
	}
	return c
}

// Empty reports whether the two texts have the same entries and frame.
func (c Change) Empty() bool { return len(c.Removed)+len(c.Added) == 0 }

// touches reports whether the change is to the frame, or else to an entry.
func (c Change) touches(frame bool) bool {
	return slices.ContainsFunc(slices.Concat(c.Removed, c.Added), func(e Entry) bool { return e.Frame == frame })
}

// changes counts the entries that only one of two texts has.
func changes(a, b *Text) (n int) {
	for range a.beyond(b) {
		n++
	}
	for range b.beyond(a) {
		n++
	}
	return n
}

// distance counts those too that have moved, and the integers that differ.
func distance(a, b *Text) int {
	n := changes(a, b)
	if a.Kind == Numbers {
		theirs := b.integers()
		for key, value := range a.integers() {
			if other, ok := theirs[key]; ok && other != value {
				n++
			}
		}
	} else if n <= maxChanged {
		n += diffOf(a, b).moves
	}
	return n
}

// forAudit returns the text as package audit reads it, which is told only where its stamps are.
func (t *Text) forAudit() *audit.Text {
	t.auditing.Do(func() {
		var stamps []audit.Stamp
		for _, s := range t.parsed().stamps {
			stamps = append(stamps, audit.Stamp{Label: s.label, From: s.from, To: s.to})
		}
		t.audited = audit.Read(auditedAs[t.Kind], t.content, stamps)
	})
	return t.audited
}

var auditedAs = map[Kind]audit.Kind{Log: audit.Log, List: audit.List, Sections: audit.Sections, Numbers: audit.Numbers}
