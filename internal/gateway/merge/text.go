package merge

import (
	"bytes"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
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
	frame    uint64    // the sum of the frame's places
	headings []heading // of lines
	like     *Text     // see Following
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
	// key stands for its text, less the layout, and for the headings or the member that it lies under.
	key          uint64
	nth, repeats int32 // see place; the first with a key counts the others
	frame, stamp bool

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
			t.format = jsonValue
		case t.Kind != Numbers:
			t.format = lines
			t.parseLines()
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
	e := Entry{Key: s.key, Frame: s.frame}
	if t.ID != nil && !s.stamp {
		e.IDs = t.idsIn(t.textOf(s))
	}
	if s.member != 0 {
		e.IDs = append([]uint64{s.member}, e.IDs...)
	}
	return e
}

// mentions are the ids in the text with some hash.
type mentions struct {
	hash uint64
	ids  []uint64
}

// idsIn returns the ids that a text mentions. It remembers them, since each merge looks at all the entries that others have lately changed.
func (d *Declaration) idsIn(text []byte) []uint64 {
	hash := xxh3.Hash(text)
	slot := &d.mentioned[hash%uint64(len(d.mentioned))]
	found := slot.Load()
	if found == nil || found.hash != hash {
		found = &mentions{hash: hash}
		for _, id := range d.ID.FindAll(text, -1) {
			found.ids = append(found.ids, xxh3.Hash(id))
		}
		if found.ids = slices.Clip(found.ids); len(found.ids) <= maxRemembered {
			slot.Store(found)
		}
	}
	return found.ids
}

const maxRemembered = 16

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

func (c Change) same(other Change) bool {
	keys := func(entries []Entry) (all []uint64) {
		for _, e := range entries {
			all = append(all, e.Key)
		}
		slices.Sort(all)
		return all
	}
	return slices.Equal(keys(c.Removed), keys(other.Removed)) && slices.Equal(keys(c.Added), keys(other.Added))
}

// dropped counts what the change removes that is not its session's own, and that it puts nothing in the place of.
// An entry with an id is replaced by one that mentions it, and any other by any entry that has none.
func (c Change) dropped(own []Entry) (n int) {
	excused, spare := map[uint64]bool{}, map[bool]int{} // keys and ids; by whether they are frame
	for _, e := range own {
		if excused[e.Key] = true; len(e.IDs) > 0 {
			excused[e.IDs[0]] = true
		}
	}
	for _, e := range c.Added {
		if len(e.IDs) == 0 {
			spare[e.Frame]++
		}
		for _, id := range e.IDs {
			excused[id] = true
		}
	}
	for _, e := range c.Removed {
		switch {
		case excused[e.Key], len(e.IDs) > 0 && excused[e.IDs[0]]:
		case len(e.IDs) == 0 && spare[e.Frame] > 0:
			spare[e.Frame]--
		default:
			n++
		}
	}
	return n
}

// distance counts the entries in which two texts differ.
func distance(a, b *Text) int {
	n := 0
	for range a.beyond(b) {
		n++
	}
	for range b.beyond(a) {
		n++
	}
	if a.Kind == Numbers {
		theirs := b.integers()
		for key, value := range a.integers() {
			if other, ok := theirs[key]; ok && other != value {
				n++
			}
		}
	}
	return n
}
